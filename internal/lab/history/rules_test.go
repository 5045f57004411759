package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type ruleScenario struct {
	events []Event
	// expectedReason is a part of the reason of the only violation, or empty for a correct history.
	expectedReason string
}

func requireViolation(t *testing.T, expectedReason string, violations []Violation) {
	t.Helper()
	if expectedReason == "" {
		require.Empty(t, violations)
		return
	}
	require.Len(t, violations, 1)
	require.Contains(t, violations[0].Reason, expectedReason)
}

func runRuleScenarios(t *testing.T, scenarios map[string]ruleScenario) {
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, scenario.expectedReason, Check(append([]Event{newUpload(0, 1)}, scenario.events...), 0))
		})
	}
}

func TestUploadReplyRules(t *testing.T) {
	upload := func(modify func(*Event)) []Event { return []Event{modifyEvent(newOtherUpload(2, 3), modify)} }
	replaceInBody := func(oldText, newText string) []Event {
		return upload(func(e *Event) { e.Reply.Message = strings.Replace(e.Reply.Message, oldText, newText, 1) })
	}
	runRuleScenarios(t, map[string]ruleScenario{
		"correct":                  {upload(func(*Event) {}), ""},
		"file given twice":         {[]Event{newUpload(0, 1)}, ""},
		"same ID for same content": {[]Event{newUpload(2, 3)}, "issued for two"},
		"ID without a volume":      {[]Event{newUploadWithID("object", 2, 3)}, "not URL-safe"},
		"ID with a slash":          {[]Event{newUploadWithID("volume-a/b", 2, 3)}, "not URL-safe"},
		"long ID":                  {[]Event{newUploadWithID("v-"+strings.Repeat("a", 63), 2, 3)}, "not URL-safe"},
		"wrong Location":           {upload(func(e *Event) { e.Reply.Location = "/" }), "its Location"},
		"wrong ETag header":        {upload(func(e *Event) { e.Reply.ETag = `"0"` }), "its Location"},
		"ETag of other content":    {upload(func(e *Event) { e.Reply.Checksum++ }), "its Location"},
		"wrong ETag in the body":   {replaceInBody("-3e8", "-3e9"), "its Location"},
		"wrong size in the body":   {replaceInBody(":1000", ":999"), "its Location"},
	})
}

func TestErrorReplyRules(t *testing.T) {
	reject := func(kind Kind, modify func(*Event)) []Event {
		return []Event{modifyEvent(newEvent(kind, 2, 3, refusal), modify)}
	}
	request := func(kind Kind, reply Reply) []Event { return []Event{newEvent(kind, 2, 3, reply)} }
	runRuleScenarios(t, map[string]ruleScenario{
		"HEAD has no body":       {reject(Head, func(e *Event) { e.Reply.Message = "" }), ""},
		"no JSON":                {reject(Get, func(e *Event) { e.Reply.Message = "busy" }), "code and message"},
		"no code":                {reject(Delete, func(e *Event) { e.Reply.Message = `{"message":"busy"}` }), "code and message"},
		"no Retry-After":         {reject(Get, func(e *Event) { e.Reply.RetryAfter = "" }), "Retry-After"},
		"cacheable":              {reject(Get, func(e *Event) { e.Reply.CacheControl += ", max-age=10" }), "no-store"},
		"unknown ID":             {reject(Get, func(e *Event) { e.ID = "other" }), "no upload with this ID"},
		"broken 500 of a read":   {request(Get, Reply{Status: 500, TransportError: "reset"}), "retryable error"},
		"broken 500 of a delete": {request(Delete, Reply{Status: 500, TransportError: "reset"}), "retryable error"},
		"forged ID not found":    {request(ForgedGet, Reply{Status: 404}), ""},
		"forged ID rejected":     {request(ForgedDelete, refusal), ""},
		"forged ID served":       {request(ForgedGet, Reply{Status: 200, TransportError: "reset"}), "never issued"},
		"forged ID deleted":      {request(ForgedDelete, Reply{Status: 204}), "never issued"},
	})
}

func TestReadReplyRules(t *testing.T) {
	type headers = map[string]string
	read := func(sent headers, modify func(*Reply)) []Event {
		return []Event{modifyEvent(newCorrectRead(5), func(e *Event) { e.Headers = sent; modify(&e.Reply) })}
	}
	whole := func(*Reply) {}
	suffix := func(r *Reply) {
		r.Status, r.ContentRange, r.ContentLength, r.BodyBytes, r.Digest = 206, "bytes 900-999/1000", 100, 100, testContent.computeDigest(900, 100)
	}
	replaceBy := func(reply Reply) func(*Reply) { return func(r *Reply) { *r = reply } }
	runRuleScenarios(t, map[string]ruleScenario{
		"suffix range":          {read(headers{"Range": "bytes=-100"}, suffix), ""},
		"open range":            {read(headers{"Range": "bytes=900-"}, suffix), ""},
		"clamped range":         {read(headers{"Range": "bytes=900-5000", "If-Range": testETag}, suffix), ""},
		"unsatisfiable range":   {read(headers{"Range": "bytes=1000-"}, replaceBy(Reply{Status: 416, ContentRange: "bytes */1000"})), ""},
		"failed If-Match":       {read(headers{"If-Match": `"other"`}, replaceBy(Reply{Status: 412})), ""},
		"wrong range":           {read(headers{"Range": "bytes=0-99"}, suffix), "headers are"},
		"416 without the size":  {read(headers{"Range": "bytes=1000-"}, replaceBy(Reply{Status: 416})), "headers are"},
		"304 without the ETag":  {read(headers{"If-None-Match": testETag}, replaceBy(Reply{Status: 304})), "headers are"},
		"range beyond the end":  {read(headers{"Range": "bytes=1000-"}, whole), "expected status 416"},
		"If-Match ignored":      {read(headers{"If-Match": `"other"`}, whole), "expected status 412"},
		"If-Range ignored":      {read(headers{"Range": "bytes=-100", "If-Range": `"other"`}, suffix), "expected status 200"},
		"unconditional 304":     {read(nil, replaceBy(Reply{Status: 304, ETag: testETag})), "expected status 200"},
		"wrong Content-Length":  {read(nil, func(r *Reply) { r.ContentLength++ }), "headers are"},
		"no nosniff":            {read(nil, func(r *Reply) { r.TypeOptions = "" }), "headers are"},
		"image with its origin": {read(nil, func(r *Reply) { r.SecurityPolicy += " allow-same-origin" }), "headers are"},
		"long broken body": {read(nil, func(r *Reply) {
			r.BodyBytes, r.Digest, r.TransportError = 1001, testContent.computeDigest(0, 1001), "reset"
		}), "body has 1001 bytes"},
	})
}

func TestDeleteVisibilityRules(t *testing.T) {
	deletion := newEvent(Delete, 9, 10, Reply{Status: 204})
	readLate := func(name, value string, reply Reply) []Event {
		return []Event{deletion, modifyEvent(newEvent(Get, 71, 71, reply), func(e *Event) { e.Headers = map[string]string{name: value} })}
	}
	runRuleScenarios(t, map[string]ruleScenario{
		"other gateway":     {[]Event{deletion, modifyEvent(newCorrectRead(10.5), func(e *Event) { e.URL = "other" })}, ""},
		"load balancer":     {[]Event{deletion, modifyEvent(newCorrectRead(10.5), func(e *Event) { e.IsBalanced = true })}, ""},
		"restarted gateway": {[]Event{deletion, newEvent(Crash, 10.1, 10.1, Reply{}), newCorrectRead(10.5)}, ""},
		"deleting gateway":  {[]Event{deletion, newEvent(Crash, 5, 5, Reply{}), newCorrectRead(10.5)}, "acknowledged its delete"},
		"late 304":          {readLate("If-None-Match", testETag, Reply{Status: 304, ETag: testETag}), "visible until"},
		"late 412":          {readLate("If-Match", `"other"`, Reply{Status: 412}), "visible until"},
		"late 416":          {readLate("Range", "bytes=1000-", Reply{Status: 416, ContentRange: "bytes */1000"}), "visible until"},
		"404 for a repeat":  {[]Event{deletion, newEvent(Delete, 11, 12, Reply{Status: 404})}, "expected an acknowledgement"},
	})
}

func TestAuditBeforeADeleteMustFindTheObject(t *testing.T) {
	audit := func(read Event) []Event {
		read.IsAudit = true
		return []Event{read, newEvent(Delete, 9, 10, Reply{Status: 204})}
	}
	runRuleScenarios(t, map[string]ruleScenario{
		"served":                   {audit(newCorrectRead(5)), ""},
		"not found":                {audit(newEvent(Get, 5, 6, Reply{Status: 404})), "before any delete"},
		"unreadable":               {audit(newEvent(Get, 5, 6, refusal)), "could not read"},
		"wrong bytes":              {audit(modifyEvent(newCorrectRead(5), func(e *Event) { e.Reply.Digest++ })), "differ from the upload"},
		"served during the delete": {audit(newCorrectRead(9.5)), "audit expected not-found"},
		"unreadable after it":      {audit(newEvent(Get, 15, 16, refusal)), "audit expected not-found"},
	})
}

func TestResetIsPermittedOnlyAfterAStallOrADeleteBetweenSegments(t *testing.T) {
	const large = partSize + 2
	for name, test := range map[string]struct {
		size, receivedBytes int64
		// deleteSeconds is when a delete is sent, if not zero. The read lasts from 11 s to 12 s.
		deleteSeconds          float64
		delay                  time.Duration
		requested              Range
		isTimeout, isPermitted bool
	}{
		"stall":                         {size: minSocketBufferSize + 1, delay: stallTimeout, isPermitted: true},
		"shorter stall":                 {size: large, delay: stallTimeout - 1},
		"stall with a buffered body":    {size: minSocketBufferSize, delay: stallTimeout},
		"stall with a buffered range":   {size: large, delay: stallTimeout, requested: Range{0, 100}},
		"stall and a timeout":           {size: large, delay: stallTimeout, isTimeout: true},
		"no delete":                     {size: large},
		"delete after the read":         {size: large, deleteSeconds: 13},
		"delete of a single part":       {size: partSize, deleteSeconds: 10},
		"reset before the last segment": {size: large, deleteSeconds: 10, receivedBytes: partSize, isPermitted: true},
		"reset within the last segment": {size: large, deleteSeconds: 10, receivedBytes: partSize + 1},
		"range of two segments":         {size: large, deleteSeconds: 10, requested: Range{segmentSize - 1, 2}, isPermitted: true},
		"range of one segment":          {size: large, deleteSeconds: 10, requested: Range{segmentSize, segmentSize}},
		"delete and a timeout":          {size: large, deleteSeconds: 10, isTimeout: true},
	} {
		t.Run(name, func(t *testing.T) {
			upload := modifyEvent(newUpload(0, 1), func(e *Event) { e.Content.Size = test.size })
			read := modifyEvent(newEvent(Get, 11, 12, Reply{}), func(e *Event) { e.Range, e.BodyDelay = test.requested, test.delay })
			status, selected := computeExpectedRead(read, upload)
			read.Reply = withExpectedHeaders(Reply{Status: status, BodyBytes: test.receivedBytes, TransportError: "reset", IsTimeout: test.isTimeout}, upload, selected)
			events := []Event{upload, read, newEvent(Availability, 0, 100, Reply{})}
			if test.deleteSeconds != 0 {
				events = append(events, newEvent(Delete, test.deleteSeconds, test.deleteSeconds, Reply{}))
			}
			violations := Check(events, 0)
			require.Equal(t, !test.isPermitted, slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == PartitionSafety }))
			require.Contains(t, fmt.Sprint(violations), "differ from the upload", "a permitted reset exempts no wrong byte")
		})
	}
}

func TestHistoryWithoutASuccessfulReadProvesNothing(t *testing.T) {
	require.False(t, HasSuccessfulRead([]Event{newUpload(0, 1), newEvent(Get, 2, 3, refusal)}))
	require.True(t, HasSuccessfulRead([]Event{newUpload(0, 1), newCorrectRead(2)}))
}

func TestRefusalOfALoadBalancerNeedsOnlyRetryAfter(t *testing.T) {
	newRefusal := func(retryAfter string) []Event {
		return []Event{modifyEvent(newEvent(Get, 5, 5, Reply{Status: 503, RetryAfter: retryAfter}), func(e *Event) { e.IsBalanced = true })}
	}
	runRuleScenarios(t, map[string]ruleScenario{
		"with Retry-After":    {newRefusal("1"), ""},
		"without Retry-After": {newRefusal(""), "lacks Retry-After"},
	})
}
