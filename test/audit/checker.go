package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"time"
)

const (
	deleteDeadline      = 60 * time.Second
	refusalDeadline     = 2 * time.Second
	stallTimeout        = 20 * time.Second // gateway.stall_timeout, after which a gateway may reset a download
	partSize            = 16 << 20         // a larger object is stored and read in several parts
	segmentSize         = 4 << 20          // the unit in which a gateway reads parts; it verifies the first before the header
	minSocketBufferSize = 64 << 10         // a body of this size never blocks a gateway's write
	maxPrintCount       = 10               // violations printed for each rule and minute
	minStallDuration    = time.Second
)

var idPattern = regexp.MustCompile(`^[A-Za-z0-9_]+-[A-Za-z0-9_-]+$`)

// objectState is what the record so far says about one acknowledged upload. Zero times mean "not yet".
type objectState struct {
	content       content
	etag          string
	deleteStart   int64
	deleteAck     int64
	deleteGateway string
}

type interval struct{ start, end int64 }

type windowKey struct {
	kind    windowKind
	gateway string
}

// checker compares events, given in the order of their end, with the promises. It needs no other input.
type checker struct {
	output      io.Writer
	objects     map[string]*objectState
	windows     map[windowKey][]interval
	load        []event
	uploads     map[int64][]event // by size
	losses      []event           // crashes and data losses
	counts      map[string]int
	maxima      map[string]time.Duration
	violations  map[string]int
	printCounts map[string]int
}

func newChecker(output io.Writer) *checker {
	return &checker{
		output: output, objects: map[string]*objectState{}, windows: map[windowKey][]interval{},
		counts: map[string]int{}, maxima: map[string]time.Duration{}, violations: map[string]int{},
		printCounts: map[string]int{}, uploads: map[int64][]event{},
	}
}

func (c *checker) checkEvent(e event) {
	key := windowKey{e.Window, e.Gateway}
	switch e.Kind {
	case kindUpload:
		c.countResponse(e)
		c.checkUpload(e)
	case kindRead:
		c.countResponse(e)
		c.checkRead(e)
	case kindDelete:
		c.countResponse(e)
		c.checkDelete(e)
	case kindDeleteIntent:
		if object := c.objects[e.ID]; object != nil {
			object.deleteStart = cmp.Or(object.deleteStart, e.Start)
		}
	case kindWindowOpen:
		c.windows[key] = append(c.windows[key], interval{e.Start, math.MaxInt64})
	case kindWindowClose:
		c.windows[key][len(c.windows[key])-1].end = e.End
	case kindFault:
		c.counts["fault "+e.Name]++
	case kindCrash, kindDataLoss:
		c.losses = append(c.losses, e)
	case kindLoad:
		c.load = append(c.load, e)
	case kindFailure:
		c.reportViolation(e.Name, e, "%s", e.Detail)
	}
}

func (c *checker) countResponse(e event) {
	outcome := fmt.Sprint(e.Status)
	switch {
	case e.Status == 0:
		outcome = "no response"
	case e.Error != "":
		outcome += " with a broken body"
	case e.JSON != nil && e.JSON.Code != "":
		outcome += " " + e.JSON.Code
	}
	c.counts[fmt.Sprintf("%s %s", e.Kind, outcome)]++
}

func (c *checker) checkUpload(e event) {
	c.uploads[e.Content.Size] = append(c.uploads[e.Content.Size], event{Start: e.Start, End: e.End, Gateway: e.Gateway, Error: e.Error})
	c.checkWriteDuringCut(e, http.StatusCreated)
	if e.Status != http.StatusCreated {
		c.checkRetryable(e)
		return
	}
	if e.Error != "" {
		return
	}
	etag := e.Content.computeETag()
	if e.JSON == nil || !idPattern.MatchString(e.JSON.ID) || len(e.JSON.ID) > 64 || e.JSON.Size != e.Content.Size ||
		e.JSON.ETag != etag || e.Response["ETag"] != etag || e.Response["Location"] != "/v1/objects/"+e.JSON.ID {
		c.reportViolation("API upload response", e, "expected a valid ID, its Location, the size and ETag %s", etag)
	}
	if e.JSON == nil {
		return
	}
	if c.objects[e.JSON.ID] != nil {
		c.reportViolation("P1 ID issued twice", e, "an earlier upload has this ID")
		return
	}
	c.objects[e.JSON.ID] = &objectState{content: *e.Content, etag: etag}
}

func (c *checker) checkDelete(e event) {
	if e.IsForged {
		c.checkForgedID(e)
		return
	}
	c.checkWriteDuringCut(e, http.StatusNoContent)
	if e.Status != http.StatusNoContent {
		c.checkRetryable(e)
	} else if object := c.objects[e.ID]; object != nil && object.deleteAck == 0 {
		object.deleteAck, object.deleteGateway = e.End, e.Gateway
	}
}

func (c *checker) checkForgedID(e event) {
	if e.Status != http.StatusNotFound {
		c.checkRetryable(e)
	}
}

// checkRetryable accepts a broken connection, or 503 or 429 in the documented form.
func (c *checker) checkRetryable(e event) {
	switch {
	case e.Status == 0:
	case e.Status != http.StatusServiceUnavailable && e.Status != http.StatusTooManyRequests:
		c.reportViolation("API unexpected status", e, "status %d is neither the right answer nor retryable", e.Status)
	case e.Response["Retry-After"] == "" || e.Response["Cache-Control"] != "no-store":
		c.reportViolation("API error format", e, "expected Retry-After and Cache-Control: no-store")
	case e.Method != http.MethodHead && e.Error == "" && (e.JSON == nil || e.JSON.Code == "" || e.JSON.Message == ""):
		c.reportViolation("API error format", e, "expected JSON with code and message")
	}
}

// checkWriteDuringCut applies P4 to an upload or delete.
func (c *checker) checkWriteDuringCut(e event, successStatus int) {
	for _, cut := range c.windows[windowKey{kind: windowCut}] {
		if e.Start >= cut.start && e.End <= cut.end && e.Status == successStatus {
			c.reportViolation("P4 acknowledged during a cut", e, "the request began and ended within a cut")
		}
		overlap := time.Duration(min(e.End, cut.end) - max(e.Start, cut.start))
		if overlap <= 0 || c.isImpaired(e) {
			continue
		}
		c.counts["checked: writes during a cut"]++
		c.updateMaximum("wait of a write during a cut", overlap)
		if overlap > refusalDeadline {
			c.reportViolation("P4 late refusal", e, "unanswered for %s of a cut", overlap)
		}
	}
}

func (c *checker) isImpaired(e event) bool {
	return slices.ContainsFunc(c.windows[windowKey{windowImpaired, e.Gateway}], func(window interval) bool {
		return e.Start <= window.end && e.End >= window.start
	})
}

func (c *checker) isAvailabilityPromised(e event) bool {
	return !c.isImpaired(e) && slices.ContainsFunc(c.windows[windowKey{kind: windowAvailable}], func(window interval) bool {
		return e.Start >= window.start && e.End <= window.end
	})
}

// findWorstLoad gives the load from start to end, which separates a missed deadline from starvation. A sample that is
// still outstanding at end counts as a delayed wakeup.
func (c *checker) findWorstLoad(start, end int64) (worst loadSample) {
	if len(c.load) > 0 {
		worst.WakeupDelay = max(time.Duration(end-c.load[len(c.load)-1].End)-loadSamplePeriod, 0)
	}
	for _, sample := range slices.Backward(c.load) {
		if worst = worst.mergeWorst(*sample.Load); sample.End < start {
			break
		}
	}
	return worst
}

func (c *checker) updateMaximum(name string, value time.Duration) {
	c.maxima[name] = max(c.maxima[name], value)
}

// reportViolation counts violations on a stalled machine separately. They fail the audit like any other.
func (c *checker) reportViolation(rule string, e event, format string, arguments ...any) {
	load := c.findWorstLoad(e.Start, e.End)
	if load.WakeupDelay > minStallDuration {
		rule += " (recording machine stalled)"
	}
	c.violations[rule]++
	end := time.Unix(0, e.End)
	printKey := end.Format("15:04 ") + rule
	if c.printCounts[printKey]++; c.printCounts[printKey] <= maxPrintCount {
		line, _ := json.Marshal(e)
		fmt.Fprintf(c.output, "%s VIOLATION %s: %s; %s\n  %s\n", end.Format("15:04:05.000"), rule,
			fmt.Sprintf(format, arguments...), load, line)
	}
}

// printSummary returns an error if there is a violation, or if the record has no successful read.
func (c *checker) printSummary() error {
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Fprintf(c.output, "%9d  %s\n", c.counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(c.maxima)) {
		fmt.Fprintf(c.output, "longest %s: %s\n", name, c.maxima[name].Round(time.Millisecond))
	}
	fmt.Fprintf(c.output, "worst %s\n", c.findWorstLoad(0, 0))
	if len(c.violations) > 0 {
		return fmt.Errorf("violations: %v", c.violations)
	}
	if c.counts["read 200"] == 0 {
		return fmt.Errorf("the record has %d objects and no successful read", len(c.objects))
	}
	fmt.Fprintln(c.output, "no violation")
	return nil
}
