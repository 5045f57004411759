package main

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// expectedRead is the one right answer to a read of a live object.
type expectedRead struct {
	status         int
	offset, length int64
}

// computeExpectedRead follows RFC 9110 and the table in docs/api.md, for the headers that the workload sends.
func computeExpectedRead(e event, size int64, etag string) expectedRead {
	whole := expectedRead{http.StatusOK, 0, size}
	ranges, hasRange := strings.CutPrefix(e.Request["Range"], "bytes=")
	switch {
	case cmp.Or(e.Request["If-Match"], etag) != etag:
		return expectedRead{status: http.StatusPreconditionFailed}
	case e.Request["If-None-Match"] == etag:
		return expectedRead{status: http.StatusNotModified}
	case !hasRange || e.Method == http.MethodHead || cmp.Or(e.Request["If-Range"], etag) != etag:
		return whole
	}
	firstText, lastText, _ := strings.Cut(ranges, "-")
	first, _ := strconv.ParseInt(firstText, 10, 64)
	last, _ := strconv.ParseInt(lastText, 10, 64)
	if firstText == "" {
		if size == 0 && last > 0 {
			return whole // satisfiable by RFC 9110, but no Content-Range can describe it
		}
		first, last = max(size-last, 0), size-1
	} else if lastText == "" {
		last = size - 1
	}
	if first >= size {
		return expectedRead{status: http.StatusRequestedRangeNotSatisfiable}
	}
	return expectedRead{http.StatusPartialContent, first, min(last, size-1) - first + 1}
}

// isResetPermitted reports whether docs/guarantees.md allows the gateway to have broken off the body of e: its client
// stalled with more than the sockets can buffer, or the object has parts and was deleted before its last segment was read.
func isResetPermitted(e event, object *objectState, isDeleteSent bool) bool {
	expected := computeExpectedRead(e, object.content.Size, object.etag)
	hasClientTimedOut := time.Duration(e.End-e.Start) >= requestTimeout
	if e.Method == http.MethodHead || e.Status != expected.status || e.BodyLength >= expected.length || hasClientTimedOut {
		return false
	}
	if e.BodyDelay >= stallTimeout && expected.length > minSocketBufferSize {
		return true
	}
	lastSegmentStart := (expected.offset + expected.length - 1) / segmentSize * segmentSize
	return isDeleteSent && object.content.Size > partSize &&
		expected.offset < lastSegmentStart && expected.offset+e.BodyLength <= lastSegmentStart
}

func (c *checker) checkRead(e event) {
	if e.IsForged {
		c.checkForgedID(e)
		return
	}
	object := c.objects[e.ID]
	if object == nil {
		c.reportViolation("record incomplete", e, "no upload has this ID")
		return
	}
	isRefused := e.Status == 0 || e.Status == http.StatusServiceUnavailable || e.Status == http.StatusTooManyRequests
	isDeleteSent := object.deleteStart != 0 && object.deleteStart <= e.End
	if c.isAvailabilityPromised(e) {
		c.counts["checked: reads that had to succeed"]++
		if isRefused || (e.Error != "" && !isResetPermitted(e, object, isDeleteSent)) {
			c.reportViolation("P1/P4 read unavailable", e, "a copy and a directory were reachable")
		}
	}
	if object.deleteAck != 0 && e.Start > object.deleteAck+int64(deleteDeadline) {
		c.counts["checked: reads over 60 s after the delete"]++
	}
	if e.BodyDelay > 0 && e.BodyLength > 0 {
		c.counts["checked: delayed bodies"]++
	}
	switch {
	case isRefused:
		c.checkRetryable(e)
	case e.Status != http.StatusNotFound:
		c.checkDeleteVisibility(e, object)
		c.checkAnswer(e, object)
	case !isDeleteSent:
		c.reportViolation("P2 not found", e, "no delete had been sent")
	}
}

// checkDeleteVisibility applies P3 to an answer that shows the object, including the time for which it may be cached.
func (c *checker) checkDeleteVisibility(e event, object *objectState) {
	if object.deleteAck == 0 || e.Start <= object.deleteAck {
		return
	}
	age := time.Duration(e.Start - object.deleteAck)
	c.updateMaximum("visibility of a deleted object", age)
	_, maxAgeText, _ := strings.Cut(e.Response["Cache-Control"], "max-age=")
	var maxAgeSeconds int
	_, _ = fmt.Sscanf(maxAgeText, "%d", &maxAgeSeconds)
	if age+time.Duration(maxAgeSeconds)*time.Second > deleteDeadline {
		c.reportViolation("P3 deleted object served", e, "%s after the delete, with max-age=%d", age, maxAgeSeconds)
	}
	sinceDelete := event{Gateway: e.Gateway, Start: object.deleteAck, End: e.End}
	if e.Gateway == object.deleteGateway && age < time.Second && !c.isImpaired(sinceDelete) {
		c.reportViolation("API delete not visible at its gateway", e, "%s after the delete", age)
	}
}

func (c *checker) checkAnswer(e event, object *objectState) {
	size := object.content.Size
	expected := computeExpectedRead(e, size, object.etag)
	if e.Status != expected.status {
		c.reportViolation("API unexpected status", e, "expected status %d for size %d", expected.status, size)
		return
	}
	headers := map[string]string{}
	switch e.Status {
	case http.StatusRequestedRangeNotSatisfiable:
		headers["Content-Range"] = fmt.Sprintf("bytes */%d", size)
	case http.StatusNotModified:
		headers["ETag"] = object.etag
	case http.StatusPartialContent:
		headers["Content-Range"] = fmt.Sprintf("bytes %d-%d/%d", expected.offset, expected.offset+expected.length-1, size)
		fallthrough
	case http.StatusOK:
		headers["ETag"] = object.etag
		headers["Content-Length"] = fmt.Sprint(expected.length)
		headers["Content-Type"] = cmp.Or(object.content.MediaType, "application/octet-stream")
		headers["X-Content-Type-Options"] = "nosniff"
		headers["Content-Security-Policy"] = "sandbox"
		if strings.HasPrefix(object.content.MediaType, "video/mp4") { // the workload's only audio or video type
			headers["Content-Security-Policy"] = "sandbox allow-same-origin"
		}
		if e.Method != http.MethodHead {
			c.checkBody(e, object.content, expected)
		}
	}
	for name, value := range headers {
		if e.Response[name] != value {
			c.reportViolation("P2 wrong header", e, "expected %s: %s", name, value)
		}
	}
}

// checkBody accepts a short body only with a transport error, and only if the bytes before the break are right.
func (c *checker) checkBody(e event, body content, expected expectedRead) {
	if e.BodyLength > expected.length || (e.Error == "" && e.BodyLength < expected.length) {
		c.reportViolation("P2 partial data", e, "expected %d bytes", expected.length)
	} else if e.BodyDigest != body.computeRangeDigest(expected.offset, e.BodyLength) {
		c.reportViolation("P2 wrong data", e, "the bytes differ from %+v at offset %d", body, expected.offset)
	}
}
