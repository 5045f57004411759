package frontend

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		status, selected := SelectRange([]byte(test.ranges), test.size)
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
		status, selected := SelectRange([]byte(ranges), int64(size))
		if status != http.StatusPartialContent {
			return
		}
		require.True(t, 0 <= selected.Start && selected.Start < selected.End && selected.End <= int64(size))
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Range", ranges)
		http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(make([]byte, size)))
		if expected := recorder.Header().Get("Content-Range"); recorder.Code == status && expected != "" {
			require.Equal(t, expected, string(AppendContentRange(nil, selected, int64(size))))
		}
	})
}
