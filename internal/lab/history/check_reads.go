package history

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The limits in docs/reference/api.md and docs/use/guarantees.md that decide when a gateway may reset a download.
const (
	stallTimeout        = 20 * time.Second // gateway.stall_timeout
	partSize            = 16 << 20         // a larger object is stored in several parts
	segmentSize         = 4 << 20          // a gateway verifies parts in these units, and the first before the header
	minSocketBufferSize = 64 << 10         // a body of this size never blocks a gateway's write
)

// localDeleteWindow is the time after a delete in which a read at the same gateway is required to give 404.
const localDeleteWindow = time.Second

// revealsObject reports whether the status says that the object exists.
func (r Reply) revealsObject() bool {
	switch r.Status {
	case http.StatusOK, http.StatusPartialContent, http.StatusNotModified, http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		return true
	}
	return false
}

func (c *checker) checkRead(event Event) {
	c.checkRefusal(event)
	target, reply := c.objects[event.ID], event.Reply
	switch {
	case target == nil:
		c.report(Protocol, event, "history has no upload with this ID")
		return
	case reply.revealsObject():
		c.checkContent(event, target.upload)
		c.checkUnexpired(event, target.upload)
		c.checkURLUnexpired(event)
		c.checkDeleteVisibility(event, target)
	case reply.Status == http.StatusNotFound:
		if !c.isDeleteSent(event, target) && !target.upload.isExpiredAt(event.End.Add(c.clockSkew)) {
			c.report(ReadCorrectness, event, "not found before any delete was sent")
		}
	case !reply.isRetryable() && !c.isRefusedAfterURLExpiry(event):
		c.report(ReadCorrectness, event, "expected the object, not-found or a retryable error")
	}
	switch {
	case event.IsAudit && !target.deleteEnd.IsZero() && c.isDeleteSent(event, target) && reply.Status != http.StatusNotFound:
		c.report(DeleteFinality, event, "audit expected not-found")
	case event.IsAudit && reply.hasFailed():
		c.report(Durability, event, "audit could not read the object")
	case reply.hasFailed() && c.isAvailabilityPromised(event) && !c.isResetPermitted(event, target):
		c.report(PartitionSafety, event, "read failed although its site was able to serve it")
	}
}

// isDeleteSent reports whether a delete of target may have been sent before read ended.
func (c *checker) isDeleteSent(read Event, target *object) bool {
	return !target.deleteStart.IsZero() && !read.End.Add(c.clockSkew).Before(target.deleteStart)
}

func (c *checker) checkDeleteVisibility(read Event, target *object) {
	if target.deleteEnd.IsZero() {
		return
	}
	age := read.Start.Sub(target.deleteEnd) - c.clockSkew
	// A downstream cache may serve the reply for its max-age.
	if visibility := age + parseAge(maxAgePattern, read.Reply.CacheControl); visibility > DeleteVisibilityLimit {
		c.report(DeleteFinality, read, "visible until %s after its delete was acknowledged", visibility)
	} else if read.URL == target.deleteURL && !read.IsBalanced && age > 0 && age < localDeleteWindow && !c.mayHaveRestarted(read.URL, target.deleteStart, read.End) {
		c.report(Protocol, read, "served by the gateway that acknowledged its delete %s earlier", age)
	}
}

func (c *checker) mayHaveRestarted(url string, start, end time.Time) bool {
	return slices.ContainsFunc(slices.Concat(c.exits, c.intervals), func(fault Event) bool {
		return (fault.URL == url || slices.Contains(fault.ExemptURLs, url)) && !fault.Start.After(end) && !fault.End.Before(start)
	})
}

func (c *checker) isAvailabilityPromised(read Event) bool {
	return slices.ContainsFunc(c.intervals, func(interval Event) bool {
		// A read that hangs beyond the interval counts too, unless its client began to wait near the end.
		hasStarted := read.Start.After(interval.Start) && read.Start.Add(read.BodyDelay+RefusalLimit).Before(interval.End)
		return interval.Kind == Availability && (hasStarted || isWithin(read, interval)) && !slices.Contains(interval.ExemptURLs, read.URL)
	})
}

// isResetPermitted reports whether the gateway was allowed to reset the body of read: its client stalled with more
// than the sockets can buffer, or the object has parts and was deleted before its last segment was read.
func (c *checker) isResetPermitted(read Event, target *object) bool {
	status, selected := computeExpectedRead(read, target.upload)
	if reply := read.Reply; read.Kind == Head || reply.Status != status || reply.BodyBytes >= selected.Length || reply.IsTimeout {
		return false
	}
	if read.BodyDelay >= stallTimeout && selected.Length > minSocketBufferSize {
		return true
	}
	lastSegmentStart := (selected.Offset + selected.Length - 1) / segmentSize * segmentSize
	return c.isDeleteSent(read, target) && target.upload.Content.Size > partSize &&
		selected.Offset < lastSegmentStart && selected.Offset+read.Reply.BodyBytes <= lastSegmentStart
}

// computeExpectedRead returns the one correct answer for a live object, by RFC 9110 and docs/reference/api.md. It covers the
// headers that Load sends.
func computeExpectedRead(read, upload Event) (status int, selected Range) {
	etag, size := upload.Reply.ETag, upload.Content.Size
	headers := read.getRequestHeaders(etag)
	ranges, hasRange := strings.CutPrefix(headers["Range"], "bytes=")
	switch {
	case cmp.Or(headers["If-Match"], etag) != etag:
		return http.StatusPreconditionFailed, Range{}
	case headers["If-None-Match"] == etag:
		return http.StatusNotModified, Range{}
	case !hasRange || read.Kind == Head || cmp.Or(headers["If-Range"], etag) != etag:
		return http.StatusOK, Range{0, size}
	}
	firstText, lastText, _ := strings.Cut(ranges, "-")
	first, _ := strconv.ParseInt(firstText, 10, 64)
	last, _ := strconv.ParseInt(lastText, 10, 64)
	if firstText == "" {
		if size == 0 && last > 0 {
			return http.StatusOK, Range{} // satisfiable by RFC 9110, but no Content-Range can describe it
		}
		first, last = max(size-last, 0), size-1
	} else if lastText == "" {
		last = size - 1
	}
	if first >= size {
		return http.StatusRequestedRangeNotSatisfiable, Range{}
	}
	return http.StatusPartialContent, Range{first, min(last, size-1) - first + 1}
}

// checkContent compares a read with the upload. Of an interrupted body, it compares what arrived.
func (c *checker) checkContent(read, upload Event) {
	reply, content := read.Reply, upload.Content
	status, selected := computeExpectedRead(read, upload)
	if reply.Status != status {
		c.report(ReadCorrectness, read, "expected status %d for size %d", status, content.Size)
		return
	}
	if expected := withExpectedHeaders(reply, upload, selected); reply != expected {
		c.report(ReadCorrectness, read, "headers are %+v, expected %+v", reply, expected)
		return
	}
	if read.Kind == Head || status != http.StatusOK && status != http.StatusPartialContent {
		return
	}
	expectedDigest := upload.Reply.Digest
	if selected.Offset != 0 || reply.BodyBytes != content.Size {
		expectedDigest = content.computeDigest(selected.Offset, reply.BodyBytes)
	}
	if reply.Digest != expectedDigest {
		c.report(ReadCorrectness, read, "the %d bytes received differ from the upload", reply.BodyBytes)
	}
	if reply.BodyBytes > selected.Length || reply.BodyBytes < selected.Length && reply.TransportError == "" {
		c.report(ReadCorrectness, read, "body has %d bytes, expected %d", reply.BodyBytes, selected.Length)
	}
}

// withExpectedHeaders returns reply with the correct value in each header that its status requires.
func withExpectedHeaders(reply Reply, upload Event, selected Range) Reply {
	content := upload.Content
	switch reply.Status {
	case http.StatusRequestedRangeNotSatisfiable:
		reply.ContentRange = fmt.Sprintf("bytes */%d", content.Size)
	case http.StatusNotModified:
		reply.ETag = upload.Reply.ETag
	case http.StatusOK, http.StatusPartialContent:
		reply.ETag, reply.ContentLength, reply.ContentRange = upload.Reply.ETag, selected.Length, ""
		reply.ContentType = cmp.Or(content.GetType(), "application/octet-stream")
		reply.TypeOptions, reply.SecurityPolicy = "nosniff", "sandbox"
		if strings.HasPrefix(reply.ContentType, "video/mp4") { // the only audio or video type that Load sends
			reply.SecurityPolicy = "sandbox allow-same-origin"
		}
		if reply.Status == http.StatusPartialContent {
			reply.ContentRange = fmt.Sprintf("bytes %d-%d/%d", selected.Offset, selected.Offset+selected.Length-1, content.Size)
		}
	}
	return reply
}

var maxAgePattern, sharedMaxAgePattern = regexp.MustCompile(`max-age=(\d+)`), regexp.MustCompile(`s-maxage=(\d+)`)

// parseCacheLifetime includes s-maxage, because an operator purges deleted objects from a CDN, but not expired ones.
func parseCacheLifetime(cacheControl string) time.Duration {
	return max(parseAge(maxAgePattern, cacheControl), parseAge(sharedMaxAgePattern, cacheControl))
}

func parseAge(pattern *regexp.Regexp, cacheControl string) time.Duration {
	match := pattern.FindStringSubmatch(cacheControl)
	if match == nil {
		return 0
	}
	seconds, _ := strconv.ParseInt(match[1], 10, 32) // saturates on overflow
	return time.Duration(seconds) * time.Second
}
