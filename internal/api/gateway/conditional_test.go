package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/gateway/objects"
)

var rangeCases = []struct {
	ranges   string
	size     int64
	status   int
	selected objects.Range
}{
	{"bytes=0-0", 10, 206, objects.Range{Start: 0, End: 1}},
	{"bytes=2-", 10, 206, objects.Range{Start: 2, End: 10}},
	{"Bytes=2-99999999999999999999999", 10, 206, objects.Range{Start: 2, End: 10}},
	{"bytes=-3", 10, 206, objects.Range{Start: 7, End: 10}},
	{"bytes=-30", 10, 206, objects.Range{Start: 0, End: 10}},
	{"bytes=, 20-30 ,1-2", 10, 206, objects.Range{Start: 1, End: 3}},
	{"bytes=0-1,4-5", 10, 200, objects.Range{Start: 0, End: 10}},
	{"items=0-1", 10, 200, objects.Range{Start: 0, End: 10}},
	{"bytes=-1", 0, 200, objects.Range{}},
	{"bytes=0-", 0, 416, objects.Range{}},
	{"bytes=10-", 10, 416, objects.Range{}},
	{"bytes=99999999999999999999999-", 10, 416, objects.Range{}},
	{"bytes=-0", 10, 416, objects.Range{}},
	{"bytes=5-4", 10, 416, objects.Range{}},
	{"bytes=", 10, 416, objects.Range{}},
	{"bytes=-", 10, 416, objects.Range{}},
	{"bytes=5", 10, 416, objects.Range{}},
	{"bytes=+1-2", 10, 416, objects.Range{}},
	{"bytes=0-1,x", 10, 416, objects.Range{}},
}

func TestSelectRange(t *testing.T) {
	for _, test := range rangeCases {
		status, selected := selectRange([]byte(test.ranges), test.size)
		require.Equal(t, test.status, status, "%q of %d bytes", test.ranges, test.size)
		require.Equal(t, test.selected, selected, "%q of %d bytes", test.ranges, test.size)
	}
}

// FuzzSelectRange compares with net/http wherever both choose a single range.
func FuzzSelectRange(f *testing.F) {
	for _, test := range rangeCases {
		f.Add(test.ranges, uint8(test.size))
	}
	f.Fuzz(func(t *testing.T, ranges string, size uint8) {
		status, selected := selectRange([]byte(ranges), int64(size))
		if status != http.StatusPartialContent {
			return
		}
		require.True(t, 0 <= selected.Start && selected.Start < selected.End && selected.End <= int64(size))
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Range", ranges)
		http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(make([]byte, size)))
		if expected := recorder.Header().Get("Content-Range"); recorder.Code == status && expected != "" {
			require.Equal(t, expected, string(appendContentRange(nil, selected, int64(size))))
		}
	})
}

func FuzzParseDigests(f *testing.F) {
	f.Add([]byte("sha-256=:LPJNul+wow4m6DsqxbninhsWHlwfp0JecwQzYpOLmCQ=:, crc32c=:AAAAAA==:;a=1, x"))
	f.Fuzz(func(t *testing.T, field []byte) {
		for _, format := range digestHeaders {
			var header fasthttp.RequestHeader
			header.SetBytesV(format.name, field)
			digests, err := parseDigests(&header)
			require.NotEqual(t, err == nil, len(digests) == 0, "a field is either checked or refused")
		}
	})
}

func FuzzMatchPath(f *testing.F) {
	f.Add([]byte("/v1/objects/abc.jpg/locations"))
	f.Add([]byte("/v1/objects/locations"))
	f.Fuzz(func(t *testing.T, path []byte) {
		matches := map[string]bool{}
		for index := range endpoints {
			if idText, isMatch := endpoints[index].matchPath(path); isMatch {
				require.False(t, bytes.ContainsAny(idText, "./"))
				matches[endpoints[index].path] = true
			}
		}
		require.LessOrEqual(t, len(matches), 1)
	})
}
