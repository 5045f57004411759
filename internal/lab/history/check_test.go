package history

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testID = "volume-object"

var (
	testETag    = fmt.Sprintf(`"%08x-3e8"`, testContent.computeChecksum())
	origin      = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	testContent = Content{Seed: 4, Size: 1000}
	refusal     = Reply{Status: 503, RetryAfter: "1", CacheControl: "no-store", Message: `{"code":"unavailable","message":"no store answered"}`}
)

func newEvent(kind Kind, startSeconds, endSeconds float64, reply Reply) Event {
	return Event{
		Kind: kind, URL: "gateway", ID: testID, Reply: reply,
		Start: origin.Add(time.Duration(startSeconds * float64(time.Second))),
		End:   origin.Add(time.Duration(endSeconds * float64(time.Second))),
	}
}

func newUploadWithID(id string, startSeconds, endSeconds float64) Event {
	upload := newEvent(Upload, startSeconds, endSeconds, Reply{
		Status: 201, ETag: testETag, Location: "/v1/objects/" + id, Message: fmt.Sprintf(`{"size":1000,"etag":%q}`, testETag),
		Digest: testContent.computeDigest(0, 1000), Checksum: testContent.computeChecksum(),
	})
	upload.ID, upload.Content = id, testContent
	return upload
}

func newUpload(startSeconds, endSeconds float64) Event {
	return newUploadWithID(testID, startSeconds, endSeconds)
}

func newOtherUpload(startSeconds, endSeconds float64) Event {
	return newUploadWithID("volume-other", startSeconds, endSeconds)
}

func newRefusedUpload(startSeconds, endSeconds float64) Event {
	return modifyEvent(newEvent(Upload, startSeconds, endSeconds, refusal), func(e *Event) { e.ID = "" })
}

func newCorrectRead(seconds float64) Event {
	return newEvent(Get, seconds, seconds, Reply{
		Status: 200, ETag: testETag, ContentType: "image/jpeg", ContentLength: 1000, CacheControl: "public, max-age=10",
		TypeOptions: "nosniff", SecurityPolicy: "sandbox", BodyBytes: 1000, Digest: testContent.computeDigest(0, 1000),
	})
}

func modifyEvent(event Event, modify func(*Event)) Event {
	modify(&event)
	return event
}

func TestCheckFindsEachKindOfViolation(t *testing.T) {
	read, notFound := newCorrectRead(5), Reply{Status: http.StatusNotFound}
	rangeRead := modifyEvent(read, func(e *Event) {
		e.Range, e.Reply.Status, e.Reply.ContentRange = Range{21, 100}, 206, "bytes 21-120/1000"
		e.Reply.ContentLength, e.Reply.BodyBytes, e.Reply.Digest = 100, 100, testContent.computeDigest(21, 100)
	})
	shortRead := modifyEvent(read, func(e *Event) { e.Reply.BodyBytes, e.Reply.Digest = 10, testContent.computeDigest(0, 10) })
	brokenRead := modifyEvent(shortRead, func(e *Event) { e.Reply.TransportError = "reset" })
	deletion := newEvent(Delete, 9, 10, Reply{Status: 204})
	partition := newEvent(Partition, 20, 30, Reply{})
	markAsAudit := func(e *Event) { e.IsAudit = true }
	corruptDigest := func(e *Event) { e.Reply.Digest++ }

	for name, scenario := range map[string]struct {
		events   []Event
		expected Promise
	}{
		"correct reads":                {[]Event{read, rangeRead, brokenRead, newEvent(Get, 5, 6, refusal)}, ""},
		"wrong bytes":                  {[]Event{modifyEvent(read, corruptDigest)}, ReadCorrectness},
		"wrong bytes in range":         {[]Event{modifyEvent(rangeRead, corruptDigest)}, ReadCorrectness},
		"wrong bytes before reset":     {[]Event{modifyEvent(brokenRead, corruptDigest)}, ReadCorrectness},
		"short body":                   {[]Event{shortRead}, ReadCorrectness},
		"range ignored":                {[]Event{modifyEvent(read, func(e *Event) { e.Range = Range{0, 5} })}, ReadCorrectness},
		"different ETag":               {[]Event{modifyEvent(read, func(e *Event) { e.Reply.ETag = "" })}, ReadCorrectness},
		"different type":               {[]Event{modifyEvent(read, func(e *Event) { e.Reply.ContentType = "" })}, ReadCorrectness},
		"condition ignored":            {[]Event{modifyEvent(read, func(e *Event) { e.IsConditional = true })}, ReadCorrectness},
		"internal error":               {[]Event{newEvent(Get, 5, 6, Reply{Status: 500})}, ReadCorrectness},
		"ID reissued":                  {[]Event{modifyEvent(newUpload(2, 3), func(e *Event) { e.Content.Seed++ })}, ReadCorrectness},
		"not found":                    {[]Event{newEvent(Head, 5, 6, notFound)}, ReadCorrectness},
		"not found before delete":      {[]Event{newEvent(Get, 5, 6, notFound), deletion}, ReadCorrectness},
		"not found during delete":      {[]Event{newEvent(Get, 5, 9.5, notFound), deletion}, ""},
		"unanswered delete":            {[]Event{newEvent(Delete, 2, 2, Reply{}), newEvent(Get, 3, 4, notFound), newCorrectRead(500)}, ""},
		"visible within limit":         {[]Event{deletion, newCorrectRead(59)}, ""},
		"cacheable beyond limit":       {[]Event{deletion, newCorrectRead(61)}, DeleteFinality},
		"resurrected":                  {[]Event{deletion, newEvent(Get, 11, 12, notFound), newCorrectRead(500)}, DeleteFinality},
		"audit finds deleted object":   {[]Event{deletion, modifyEvent(newCorrectRead(11), markAsAudit)}, DeleteFinality},
		"audit cannot read":            {[]Event{modifyEvent(newEvent(Get, 5, 6, refusal), markAsAudit)}, Durability},
		"delete of issued ID is 404":   {[]Event{newEvent(Delete, 5, 6, notFound)}, Protocol},
		"refusal without Retry-After":  {[]Event{newEvent(Get, 5, 6, Reply{Status: 503})}, Protocol},
		"prompt refusals":              {[]Event{partition, newRefusedUpload(15, 21.9), newRefusedUpload(25, 26.9), newOtherUpload(29, 33)}, ""},
		"upload during partition":      {[]Event{partition, newOtherUpload(21, 22)}, PartitionSafety},
		"delete during partition":      {[]Event{partition, newEvent(Delete, 21, 22, Reply{Status: 204})}, PartitionSafety},
		"late refusal":                 {[]Event{partition, newRefusedUpload(21, 23.1)}, PartitionSafety},
		"late refusal of earlier send": {[]Event{partition, newRefusedUpload(19, 22.1)}, PartitionSafety},
		"upload waits for healing":     {[]Event{partition, newOtherUpload(21, 31)}, PartitionSafety},
		"paused gateway":               {[]Event{modifyEvent(partition, func(e *Event) { e.ExemptURLs = []string{"gateway"} }), newOtherUpload(21, 31)}, ""},
		"read refused":                 {[]Event{newEvent(Availability, 20, 30, Reply{}), newEvent(Get, 29, 29.5, refusal)}, PartitionSafety},
		"read hangs":                   {[]Event{newEvent(Availability, 20, 30, Reply{}), newEvent(Get, 21, 36, Reply{TransportError: "timeout"})}, PartitionSafety},
	} {
		t.Run(name, func(t *testing.T) {
			violations := Check(append([]Event{newUpload(0, 1)}, scenario.events...), 0)
			if scenario.expected == "" {
				require.Empty(t, violations)
			} else {
				require.Len(t, violations, 1)
				require.Equal(t, scenario.expected, violations[0].Promise)
			}
		})
	}
}

func TestClockSkewExcusesOnlyWhatItCanExplain(t *testing.T) {
	events := []Event{newUpload(0, 1), newEvent(Get, 5, 8.5, Reply{Status: 404}), newEvent(Delete, 9, 10, Reply{Status: 204})}
	require.Len(t, Check(events, 400*time.Millisecond), 1)
	require.Empty(t, Check(events, 600*time.Millisecond))
}
