package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testID = "volume-object"
	second = int64(time.Second)
)

var testContent = content{Seed: 7, Size: 1000, MediaType: "image/jpeg"}

// buildRequest returns a request to gateway "a" that starts at startSeconds and takes 10 ms.
func buildRequest(kind eventKind, startSeconds float64, status int, edits ...func(*event)) event {
	start := int64(startSeconds * 1e9)
	e := event{Kind: kind, Start: start, End: start + second/100, Gateway: "a", ID: testID, Status: status}
	etag := testContent.computeETag()
	switch status {
	case 201:
		e.Response = map[string]string{"ETag": etag, "Location": "/v1/objects/" + testID}
		e.JSON = &responseJSON{ID: testID, Size: testContent.Size, ETag: etag}
	case 200, 206, 304:
		e.Response = map[string]string{
			"ETag": etag, "Content-Length": "1000", "Content-Type": "image/jpeg", "Cache-Control": "max-age=10",
			"X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox",
		}
		e.BodyLength, e.BodyDigest = 1000, testContent.computeRangeDigest(0, 1000)
	case 503:
		e.Response = map[string]string{"Retry-After": "1", "Cache-Control": "no-store"}
		e.JSON = &responseJSON{Code: "unavailable", Message: "no copy answered"}
	}
	if kind == kindUpload {
		e.Content = &testContent
	}
	for _, edit := range edits {
		edit(&e)
	}
	return e
}

func buildWindow(kind eventKind, window windowKind, gateway string, seconds int64) event {
	return event{Kind: kind, Window: window, Gateway: gateway, Start: seconds * second, End: seconds * second}
}

func setHeader(name, value string) func(*event) {
	return func(e *event) { e.Response[name] = value }
}

func setDelay(seconds int64) func(*event) {
	return func(e *event) { e.BodyDelay = time.Duration(seconds * second) }
}

func setBody(offset, length int64, transportError string) func(*event) {
	return func(e *event) {
		e.BodyLength, e.BodyDigest, e.Error = length, testContent.computeRangeDigest(offset, length), transportError
	}
}

func TestCheckerReportsEachKindOfViolation(t *testing.T) {
	intent, deletion := buildRequest(kindDeleteIntent, 10, 0), buildRequest(kindDelete, 10, 204)
	cut := buildWindow(kindWindowOpen, windowCut, "", 10)
	available := buildWindow(kindWindowOpen, windowAvailable, "", 10)
	impaired := buildWindow(kindWindowOpen, windowImpaired, "a", 10)
	forged := func(e *event) { e.IsForged = true }
	slow := func(e *event) { e.End = e.Start + 3*second }
	otherGateway := func(e *event) { e.Gateway = "b" }
	otherID := func(e *event) { e.JSON.ID, e.Response["Location"] = "volume-other", "/v1/objects/volume-other" }
	conditional := func(e *event) { e.Request = map[string]string{"If-None-Match": testContent.computeETag()} }
	ranged := func(e *event) {
		e.Request = map[string]string{"Range": "bytes=-100"}
		e.Response["Content-Range"], e.Response["Content-Length"] = "bytes 900-999/1000", "100"
	}
	read := func(startSeconds float64, status int, edits ...func(*event)) event {
		return buildRequest(kindRead, startSeconds, status, edits...)
	}
	for _, test := range []struct {
		name, rule string
		events     []event
	}{
		{"right answers", "", []event{read(2, 200), read(3, 503), read(4, 0), read(5, 304, conditional)}},
		{"right range", "", []event{read(2, 206, ranged, setBody(900, 100, ""))}},
		{"broken body with a right prefix", "", []event{read(2, 200, setBody(0, 10, "reset"))}},
		{"404 after a refused delete", "", []event{intent, buildRequest(kindDelete, 10, 503), read(11, 404), read(99, 200)}},
		{"served within the deadline", "", []event{intent, deletion, read(10.1, 200, otherGateway), read(59, 200)}},
		{"prompt refusal", "", []event{cut, buildRequest(kindUpload, 11, 503)}},
		{"paused gateway", "", []event{cut, available, impaired, buildRequest(kindUpload, 11, 503, slow), read(15, 0)}},
		{"upload after the heal", "", []event{cut, buildWindow(kindWindowClose, windowCut, "", 12), buildRequest(kindUpload, 11, 201, otherID, slow)}},

		{"repeated ID", "P1 ID issued twice", []event{buildRequest(kindUpload, 2, 201)}},
		{"wrong ETag at upload", "API upload response", []event{buildRequest(kindUpload, 2, 201, otherID, setHeader("ETag", `"0"`))}},
		{"404 of a live object", "P2 not found", []event{read(2, 404)}},
		{"404 before the delete", "P2 not found", []event{intent, read(9, 404)}},
		{"wrong bytes", "P2 wrong data", []event{read(2, 200, setBody(1, 1000, ""))}},
		{"wrong prefix", "P2 wrong data", []event{read(2, 200, setBody(1, 10, "reset"))}},
		{"wrong range", "P2 wrong data", []event{read(2, 206, ranged, setBody(0, 100, ""))}},
		{"short body", "P2 partial data", []event{read(2, 200, setBody(0, 999, ""))}},
		{"wrong media type", "P2 wrong header", []event{read(2, 200, setHeader("Content-Type", "image/png"))}},
		{"no sandbox", "P2 wrong header", []event{read(2, 200, setHeader("Content-Security-Policy", ""))}},
		{"status 500", "API unexpected status", []event{read(2, 500)}},
		{"unconditional 304", "API unexpected status", []event{read(2, 304)}},
		{"forged ID served", "API unexpected status", []event{read(2, 200, forged)}},
		{"forged ID deleted", "API unexpected status", []event{buildRequest(kindDelete, 2, 204, forged)}},
		{"404 for a repeated delete", "API unexpected status", []event{intent, deletion, buildRequest(kindDelete, 11, 404)}},
		{"cacheable error", "API error format", []event{read(2, 503, setHeader("Cache-Control", "max-age=10"))}},
		{"resurrection", "P3 deleted object served", []event{intent, deletion, read(11, 404), read(500, 200)}},
		{"late 304", "P3 deleted object served", []event{intent, deletion, read(71, 304, conditional)}},
		{"cacheable beyond the deadline", "P3 deleted object served", []event{intent, deletion, read(61, 200)}},
		{"served by the deleting gateway", "API delete not visible at its gateway", []event{intent, deletion, read(10.1, 200)}},
		{"upload during a cut", "P4 acknowledged during a cut", []event{cut, buildRequest(kindUpload, 11, 201, otherID)}},
		{"delete during a cut", "P4 acknowledged during a cut", []event{cut, intent, deletion}},
		{"slow refusal", "P4 late refusal", []event{cut, buildRequest(kindUpload, 11, 503, slow)}},
		{"slow refusal in a stall", "P4 late refusal (recording machine stalled)", []event{
			cut, {Kind: kindLoad, End: 11 * second, Load: &loadSample{}}, buildRequest(kindUpload, 11, 503, slow),
		}},
		{"refused read", "P1/P4 read unavailable", []event{available, read(11, 503)}},
		{"reset of a briefly delayed body", "P1/P4 read unavailable", []event{available, read(11, 200, setBody(0, 10, "reset"), setDelay(19))}},
		{"wrong bytes in a stalled body", "P2 wrong data", []event{read(11, 200, setBody(1, 10, "reset"), setDelay(21))}},
		{"reset of a deleted single part", "P1/P4 read unavailable", []event{available, intent, read(11, 200, setBody(0, 10, "reset"))}},
		{"crash", "process exited by itself", []event{{Kind: kindFailure, Name: "process exited by itself"}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			checker := newChecker(io.Discard)
			for _, e := range append([]event{buildRequest(kindUpload, 1, 201), read(1.5, 200)}, test.events...) {
				checker.checkEvent(e)
			}
			if test.rule == "" {
				require.NoError(t, checker.printSummary())
				return
			}
			require.Equal(t, []string{test.rule}, slices.Collect(maps.Keys(checker.violations)))
			require.Error(t, checker.printSummary())
		})
	}
}

func TestResetIsPermittedOnlyAfterAStallOrADeleteBetweenSegments(t *testing.T) {
	const large = partSize + 1
	setRange := func(first, last int64) func(*event) {
		return func(e *event) {
			e.Status, e.Request = 206, map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", first, last)}
		}
	}
	setReceived := func(length int64) func(*event) { return func(e *event) { e.BodyLength = length } }
	setNotFound := func(e *event) { e.Status = 404 }
	setClientTimeout := func(e *event) { e.End = e.Start + int64(requestTimeout) }
	setWrongBytes := func(e *event) { e.BodyDigest = "wrong" }
	for _, test := range []struct {
		name string
		size int64
		// deleteSeconds is when a delete is sent, if not zero. The read starts at 11 s.
		deleteSeconds float64
		edits         []func(*event)
		isPermitted   bool
	}{
		{"stall", minSocketBufferSize + 1, 0, []func(*event){setDelay(20)}, true},
		{"shorter stall", minSocketBufferSize + 1, 0, []func(*event){setDelay(19)}, false},
		{"stall with a body that the sockets buffer", minSocketBufferSize, 0, []func(*event){setDelay(20)}, false},
		{"stall with a range that the sockets buffer", large, 0, []func(*event){setDelay(20), setRange(0, 99)}, false},
		{"stall and then no bytes until the client's timeout", large, 0, []func(*event){setDelay(20), setClientTimeout}, false},

		{"delete", large, 10, nil, true},
		{"no delete", large, 0, nil, false},
		{"delete after the read", large, 12, nil, false},
		{"delete of a single part", partSize, 10, nil, false},
		{"break before the last segment", large + 1, 10, []func(*event){setReceived(partSize)}, true},
		{"break within the last segment", large + 1, 10, []func(*event){setReceived(partSize + 1)}, false},
		{"range of two segments", large, 10, []func(*event){setRange(segmentSize-1, segmentSize)}, true},
		{"range of one segment", large, 10, []func(*event){setRange(segmentSize, 2*segmentSize-1)}, false},
		{"delete and a broken 404", large, 10, []func(*event){setNotFound}, false},
		{"delete and no bytes until the client's timeout", large, 10, []func(*event){setClientTimeout}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			checker := newChecker(io.Discard)
			checker.objects[testID] = &objectState{content: content{Size: test.size}, etag: `"tag"`, deleteStart: int64(test.deleteSeconds * 1e9)}
			checker.windows[windowKey{kind: windowAvailable}] = []interval{{0, math.MaxInt64}}
			checker.checkEvent(buildRequest(kindRead, 11, 200, append([]func(*event){setBody(0, 0, "reset"), setWrongBytes}, test.edits...)...))
			require.Equal(t, test.isPermitted, checker.violations["P1/P4 read unavailable"] == 0)
			if test.isPermitted {
				require.Contains(t, checker.violations, "P2 wrong data", "a permitted reset exempts no wrong byte")
			}
		})
	}
}

func TestRecordWithoutReadsDoesNotPass(t *testing.T) {
	require.ErrorContains(t, newChecker(io.Discard).printSummary(), "no successful read")
}

func TestContentIsTheSameAtAnyOffset(t *testing.T) {
	whole, _ := io.ReadAll(testContent.openRange(0, 100))
	for offset := range int64(20) {
		part, _ := io.ReadAll(testContent.openRange(offset, 37))
		require.Equal(t, whole[offset:offset+37], part)
	}
}

func TestRecordMayBeTornOnlyAfterItsLastSync(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.jsonl")
	intent, _ := json.Marshal(buildRequest(kindDeleteIntent, 1, 0))
	torn := string(intent) + "\n{\"kind\":\x00\x00\n"

	require.NoError(t, os.WriteFile(path, []byte(torn), 0o600))
	events, err := readRecords([]string{path})
	require.NoError(t, err)
	require.Len(t, events, 1)

	require.NoError(t, os.WriteFile(path, []byte(torn+string(intent)), 0o600))
	_, err = readRecords([]string{path})
	require.ErrorContains(t, err, "corrupt before its last sync")
}
