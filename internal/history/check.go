package history

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The time limits in the promises.
const (
	DeleteVisibilityLimit = 60 * time.Second
	RefusalLimit          = 2 * time.Second
)

// Promise names what a violation breaks.
type Promise string

// The promises of docs/guarantees.md.
const (
	Durability      Promise = "P1"
	ReadCorrectness Promise = "P2"
	DeleteFinality  Promise = "P3"
	PartitionSafety Promise = "P4"
	// Protocol covers statuses and headers that the HTTP API rules out.
	Protocol Promise = "API"
)

// Violation is an event that a correct store cannot produce.
type Violation struct {
	Promise Promise
	Reason  string
	Event   Event
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s: %s", v.Promise, v.Reason, v.Event) }

type checker struct {
	clockSkew  time.Duration
	objects    map[string]*object
	intervals  []Event
	violations []Violation
}

// Check returns the violations in a history whose events may be in any order. clockSkew bounds the difference
// between the clocks of the recording machines; an event that is correct for some such difference passes.
func Check(events []Event, clockSkew time.Duration) []Violation {
	objects, duplicates := indexObjects(events)
	c := checker{clockSkew: clockSkew, objects: objects}
	for _, event := range duplicates {
		c.report(ReadCorrectness, event, "ID was issued for two different uploads")
	}
	for _, event := range events {
		if event.Kind == Partition || event.Kind == Availability {
			event.Start, event.End = event.Start.Add(clockSkew), event.End.Add(-clockSkew)
			c.intervals = append(c.intervals, event)
		}
	}
	for _, event := range events {
		switch event.Kind {
		case Upload, Delete:
			c.checkWrite(event)
		case Repeat:
			c.checkRepeat(event)
		case Get, Head:
			c.checkRead(event)
		}
	}
	return c.violations
}

func (c *checker) report(promise Promise, event Event, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, arguments...), event})
}

func (r Reply) isRefusal() bool {
	return r.Status == http.StatusServiceUnavailable || r.Status == http.StatusTooManyRequests
}

// isRetryable includes a broken connection, which is all that a client sees of a dead gateway.
func (r Reply) isRetryable() bool { return r.isRefusal() || r.TransportError != "" }

func (r Reply) isServed() bool {
	return r.Status == http.StatusOK || r.Status == http.StatusPartialContent || r.Status == http.StatusNotModified
}

func (c *checker) checkRefusal(event Event) {
	if reply := event.Reply; reply.isRefusal() && (reply.RetryAfter == "" || !strings.Contains(reply.CacheControl, "no-store")) {
		c.report(Protocol, event, "retryable error lacks Retry-After or Cache-Control: no-store")
	}
}

func (c *checker) checkWrite(event Event) {
	c.checkExpiry(event)
	c.checkRefusal(event)
	if event.Reply != (Reply{}) && !event.IsAcknowledged() && !event.Reply.isRetryable() {
		c.report(Protocol, event, "expected an acknowledgement or a retryable error")
	}
	for _, partition := range c.intervals {
		if partition.Kind != Partition {
			continue
		}
		if event.IsAcknowledged() && isWithin(event, partition) {
			c.report(PartitionSafety, event, "acknowledged without a round trip to the other site")
		}
		// The limit for a request that was in flight counts from the cut.
		limit := partition.Start.Add(RefusalLimit)
		if event.Start.After(partition.Start) {
			limit = event.Start.Add(RefusalLimit)
		}
		if event.End.After(limit) && limit.Before(partition.End) && !slices.Contains(partition.ExemptURLs, event.URL) {
			c.report(PartitionSafety, event, "not refused within %s", RefusalLimit)
		}
	}
}

func isWithin(event, interval Event) bool {
	return event.Start.After(interval.Start) && event.End.Before(interval.End)
}

func (c *checker) checkRead(event Event) {
	c.checkRefusal(event)
	target, reply := c.objects[event.ID], event.Reply
	switch {
	case target == nil:
		c.report(Protocol, event, "history has no upload with this ID")
		return
	case reply.isServed():
		c.checkContent(event, target.upload)
		c.checkUnexpired(event, target.upload)
		// A downstream cache may serve the reply for its max-age.
		staleUntil := event.Start.Add(parseMaxAge(reply.CacheControl) - c.clockSkew)
		if !target.deleteEnd.IsZero() && staleUntil.Sub(target.deleteEnd) > DeleteVisibilityLimit {
			c.report(DeleteFinality, event, "visible until %s after its delete was acknowledged", staleUntil.Sub(target.deleteEnd))
		}
	case reply.Status == http.StatusNotFound:
		if end := event.End.Add(c.clockSkew); (target.deleteStart.IsZero() || end.Before(target.deleteStart)) && !target.upload.isExpiredAt(end) {
			c.report(ReadCorrectness, event, "not found before any delete was sent")
		}
	case !reply.isRetryable():
		c.report(ReadCorrectness, event, "expected the object, not-found or a retryable error")
	}
	switch {
	case event.IsAudit && !target.deleteEnd.IsZero() && !event.End.Add(c.clockSkew).Before(target.deleteStart) && reply.Status != http.StatusNotFound:
		c.report(DeleteFinality, event, "audit expected not-found")
	case event.IsAudit && reply.isRetryable():
		c.report(Durability, event, "audit could not read the object")
	case reply.isRetryable() && c.isAvailabilityPromised(event):
		c.report(PartitionSafety, event, "read failed although its site was able to serve it")
	}
}

func (c *checker) isAvailabilityPromised(read Event) bool {
	return slices.ContainsFunc(c.intervals, func(interval Event) bool {
		// A read that hangs beyond the interval counts too, unless it began near the end.
		hasStarted := read.Start.After(interval.Start) && read.Start.Add(RefusalLimit).Before(interval.End)
		return interval.Kind == Availability && (hasStarted || isWithin(read, interval)) && !slices.Contains(interval.ExemptURLs, read.URL)
	})
}

// checkContent compares a served read with the upload. Of an interrupted body, it compares what arrived.
func (c *checker) checkContent(event, upload Event) {
	reply, content := event.Reply, upload.Content
	expected := Reply{Status: http.StatusOK, ETag: upload.Reply.ETag, ContentType: content.GetType(), ContentLength: content.Size}
	if event.IsConditional {
		if reply.Status != http.StatusNotModified || reply.ETag != expected.ETag {
			c.report(ReadCorrectness, event, "ETag is %s, expected 304 with %s", reply.ETag, expected.ETag)
		}
		return
	}
	if requested := event.Range; requested.Length > 0 {
		expected.Status, expected.ContentLength = http.StatusPartialContent, requested.Length
		expected.ContentRange = fmt.Sprintf("bytes %d-%d/%d", requested.Offset, requested.Offset+requested.Length-1, content.Size)
	}
	headers := Reply{Status: reply.Status, ETag: reply.ETag, ContentType: reply.ContentType, ContentLength: reply.ContentLength, ContentRange: reply.ContentRange}
	if headers != expected {
		c.report(ReadCorrectness, event, "headers are %+v, expected %+v", headers, expected)
		return
	}
	if event.Kind == Head {
		return
	}
	expectedDigest := upload.Reply.Digest
	if event.Range.Offset != 0 || reply.BodyBytes != content.Size {
		expectedDigest = content.computeDigest(event.Range.Offset, reply.BodyBytes)
	}
	if reply.Digest != expectedDigest {
		c.report(ReadCorrectness, event, "the %d bytes received differ from the upload", reply.BodyBytes)
	}
	if reply.BodyBytes != expected.ContentLength && reply.TransportError == "" {
		c.report(ReadCorrectness, event, "body ended without an error after %d of %d bytes", reply.BodyBytes, expected.ContentLength)
	}
}

var maxAgePattern = regexp.MustCompile(`max-age=(\d+)`)

func parseMaxAge(cacheControl string) time.Duration {
	match := maxAgePattern.FindStringSubmatch(cacheControl)
	if match == nil {
		return 0
	}
	seconds, _ := strconv.ParseInt(match[1], 10, 32) // saturates on overflow
	return time.Duration(seconds) * time.Second
}
