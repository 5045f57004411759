package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"
)

// The time limits in the promises.
const (
	DeleteVisibilityLimit = 60 * time.Second
	RefusalLimit          = 2 * time.Second
)

// Promise names what a violation breaks.
type Promise string

// The promises of docs/use/guarantees.md.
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
	clockSkew time.Duration
	objects   map[string]*object
	// groups has the uploads and repeats by Event.getGroupName.
	groups     map[string][]Event
	intervals  []Event
	exits      []Event
	violations []Violation
}

// Check returns the violations in a history whose events may be in any order. clockSkew bounds the difference
// between the clocks of the recording machines; an event that is correct for some such difference passes.
func Check(events []Event, clockSkew time.Duration) []Violation {
	objects, duplicates := indexObjects(events)
	c := checker{clockSkew: clockSkew, objects: objects, groups: map[string][]Event{}}
	for _, event := range duplicates {
		c.report(ReadCorrectness, event, "ID was issued for two different uploads")
	}
	for _, event := range events {
		if event.Kind == Partition || event.Kind == Availability {
			event.Start, event.End = event.Start.Add(clockSkew), event.End.Add(-clockSkew)
			c.intervals = append(c.intervals, event)
		} else if event.Kind.isExit() {
			c.exits = append(c.exits, event)
		} else if name := event.getGroupName(); name != "" && (event.Kind == Upload || event.Kind == Repeat || event.Kind == Ignored) {
			c.groups[name] = append(c.groups[name], event)
		}
	}
	for _, event := range events {
		switch event.Kind {
		case Upload, Delete:
			c.checkWrite(event)
		case Repeat, Ignored:
			c.checkRepeat(event)
		case Get, Head:
			c.checkRead(event)
		case Sign:
			c.checkSigning(event)
		case Forbidden:
			c.checkForbiddenRequest(event)
		case ForgedGet, ForgedDelete:
			c.checkForgedRequest(event)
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

// hasFailed includes a broken connection, which is all that a client sees of a dead gateway.
func (r Reply) hasFailed() bool { return r.isRefusal() || r.TransportError != "" }

// isRetryable excludes a permanent error whose body was interrupted.
func (r Reply) isRetryable() bool {
	return r.isRefusal() || r.TransportError != "" && r.Status < http.StatusMultipleChoices
}

func (c *checker) checkRefusal(event Event) {
	var body struct{ Code, Message string }
	switch reply := event.Reply; {
	case !reply.isRefusal() || event.IsBalanced && reply.RetryAfter != "":
	case reply.RetryAfter == "" || reply.CacheControl != "no-store":
		c.report(Protocol, event, "retryable error lacks Retry-After or Cache-Control: no-store")
	case event.Kind == Head || reply.TransportError != "":
	case json.Unmarshal([]byte(reply.Message), &body) != nil || body.Code == "" || body.Message == "":
		c.report(Protocol, event, "retryable error is not JSON with code and message")
	}
}

func (c *checker) checkForgedRequest(event Event) {
	c.checkRefusal(event)
	if reply := event.Reply; reply.Status != 0 && reply.Status != http.StatusNotFound && !reply.isRefusal() {
		c.report(ReadCorrectness, event, "expected not-found for an ID that was never issued")
	}
}

const maxIDLength = 64

var idPattern = regexp.MustCompile(`^\w+-[\w-]+$`)

func (c *checker) checkUploadReply(upload Event) {
	reply, size := upload.Reply, upload.Content.Size
	if upload.ID == "" || reply.Status != http.StatusCreated {
		return
	}
	if !idPattern.MatchString(upload.ID) || len(upload.ID) > maxIDLength {
		c.report(Protocol, upload, "ID is not URL-safe VOLUME-REST of at most %d characters", maxIDLength)
	}
	var body struct {
		Size int64
		ETag string
	}
	etag := fmt.Sprintf(`"%08x-%x"`, reply.Checksum, size)
	if json.Unmarshal([]byte(reply.Message), &body) != nil || body.Size != size || body.ETag != etag || reply.ETag != etag || reply.Location != "/v1/objects/"+upload.ID {
		c.report(Protocol, upload, "expected size %d, ETag %s and its Location; headers have %s and %q", size, etag, reply.ETag, reply.Location)
	}
}

func (c *checker) checkWrite(event Event) {
	c.checkUploadReply(event)
	c.checkExpiry(event)
	c.checkSingleObject(event)
	c.checkRefusal(event)
	if event.Reply != (Reply{}) && !event.IsAcknowledged() && !c.isUploadErrorPermitted(event) {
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

// HasSuccessfulRead reports whether any object was read back. A history without one passes Check but proves nothing.
func HasSuccessfulRead(events []Event) bool {
	return slices.ContainsFunc(events, func(event Event) bool {
		return event.Kind == Get && event.Reply.Status == http.StatusOK && !event.Reply.hasFailed()
	})
}
