package native

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/latency/backlog"
)

var heldLocally = fixtureOptions{holders: []int{0, 1}}

// Failure kinds 28 to 30: POST, GET and HEAD agree, and nothing is sniffed or altered.
func TestObjectsComeBackUnchanged(t *testing.T) {
	mediaTypes := []string{"", "image/jpeg", "text/html", `Video/MP4;  codecs="avc1, é"`, "multipart/mixed; boundary=x", strings.Repeat("t", 255)}
	for name, options := range map[string]fixtureOptions{"direct": heldLocally, "proxied": {}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, options)
			for _, size := range []int{0, 1, needle.ChunkSize, needle.ChunkSize + 1, 150_000} {
				for _, mediaType := range mediaTypes {
					stored := f.uploadObject(size, "Content-Type", mediaType, "Content-Language", "de")
					if mediaType == "" {
						mediaType = "application/octet-stream"
					}
					f.requireContent(stored)
					for _, method := range []string{http.MethodGet, http.MethodHead} {
						received := f.sendRequest(method, stored.path+".tar.gz?width=1", nil)
						require.Equal(t, http.StatusOK, received.status)
						require.Equal(t, method == http.MethodGet && size > 0, received.header.Get("Last-Modified") != "")
						received.header.Del("Last-Modified")
						received.header.Del("Date")
						received.header.Del(backlog.HeaderServerTiming) // present if the request has waited for the CPU
						received.header.Del(auth.RequestIDHeader)
						require.Equal(t, http.Header{
							"Content-Type": {mediaType}, "Content-Length": {strconv.Itoa(size)}, "Etag": {stored.etag},
							"Cache-Control": {"must-revalidate, max-age=10"}, "Accept-Ranges": {"bytes"},
							"X-Content-Type-Options": {"nosniff"}, "Content-Security-Policy": {"sandbox"},
						}, received.header)
					}
				}
			}
		})
	}
}

func TestRangesAndConditions(t *testing.T) {
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(200_000, "Content-Type", "video/x-custom")
	for _, bounds := range [][2]int{{0, 1}, {0, 200_000}, {65_535, 65_537}, {65_536, 131_072}, {199_999, 200_000}} {
		f.requireRange(stored, bounds[0], bounds[1])
	}
	for _, test := range []struct {
		headers []string
		status  int
	}{
		{[]string{"If-None-Match", stored.etag}, 304},
		{[]string{"If-None-Match", `"a", W/` + stored.etag}, 304},
		{[]string{"If-None-Match", `"a"`, "If-None-Match", stored.etag, "Range", "bytes=900000-"}, 304},
		{[]string{"If-None-Match", "*"}, 304},
		{[]string{"If-None-Match", `"a"`}, 200},
		{[]string{"If-Match", stored.etag}, 200},
		{[]string{"If-Match", "*"}, 200},
		{[]string{"If-Match", "W/" + stored.etag, "If-None-Match", "*"}, 412},
		{[]string{"If-Range", stored.etag, "Range", "bytes=-5"}, 206},
		{[]string{"If-Range", "W/" + stored.etag, "Range", "bytes=-5"}, 200},
		{[]string{"If-Range", "Wed, 21 Oct 2015 07:28:00 GMT", "Range", "bytes=900000-"}, 200},
		{[]string{"If-Modified-Since", "Wed, 21 Oct 2099 07:28:00 GMT"}, 304},
	} {
		received := f.getObject(stored, test.headers...)
		require.Equal(t, test.status, received.status, "headers %q", test.headers)
		if test.status != http.StatusPreconditionFailed {
			require.Equal(t, stored.etag, received.header.Get("ETag"))
			require.Equal(t, "must-revalidate, max-age=10", received.header.Get("Cache-Control"))
		}
	}
	beyondEnd := f.getObject(stored, "Range", "bytes=200000-")
	beyondEnd.requireError(t, http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable")
	require.Equal(t, "bytes */200000", beyondEnd.header.Get("Content-Range"))
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodHead, stored.path, nil, "Range", "bytes=0-1").status)
}

func TestDiskReadsPerRequest(t *testing.T) {
	f := newFixture(t, heldLocally)
	clip, custom := f.uploadObject(4<<20, "Content-Type", "video/mp4"), f.uploadObject(4<<20, "Content-Type", "video/x-custom")
	countReads := func(send func()) int64 {
		before := f.stores[0].diskReadCount.Load()
		send()
		return f.stores[0].diskReadCount.Load() - before
	}
	require.EqualValues(t, 1, countReads(func() { f.requireContent(clip) }))
	require.EqualValues(t, 1, countReads(func() { f.requireRange(clip, 100_000, 300_000) }))
	require.EqualValues(t, 0, countReads(func() { f.sendRequest(http.MethodHead, clip.path, nil) }))
	require.EqualValues(t, 0, countReads(func() { f.getObject(custom, "If-None-Match", custom.etag) }))
	require.EqualValues(t, 1, countReads(func() { f.requireContent(custom) }))
	require.EqualValues(t, 1, countReads(func() { f.requireRange(custom, 3_500_000, 3_600_000) }))
	require.EqualValues(t, 2, countReads(func() {
		require.Equal(t, "video/x-custom", f.getObject(custom, "Range", "bytes=0-9").header.Get("Content-Type"))
	}), "a stored media type far from the range has its own read")
}

func TestIDOfANewerFormatIsRetryable(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	volume, rest, _ := strings.Cut(f.uploadObject(10).id.String(), "-")
	version7 := objectsPath + "/" + volume + "-o" + rest[1:]
	for _, path := range []string{version7, version7 + "aaaaaaa"} {
		f.sendRequest(http.MethodGet, path, nil).requireError(t, http.StatusServiceUnavailable, "unavailable")
		f.sendWithToken(http.MethodDelete, path, nil).requireError(t, http.StatusServiceUnavailable, "unavailable")
	}
}

func TestNotFoundNeedsEvidence(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(10)
	forged := stored.id
	forged.Needle.Sequence++
	newKey := cluster.Key{Secret: [32]byte{2}}
	underNewKey := stored.id
	underNewKey.Needle.Volume = cluster.NewVolumeID(newKey.GetIncarnation(), 1)
	underNewKey = objectid.NewSigner(newKey).Sign(underNewKey)
	for _, text := range []string{"", "x", stored.id.String()[1:], strings.ToUpper(stored.id.String()), forged.String(), underNewKey.String()} {
		f.sendRequest(http.MethodGet, objectsPath+"/"+text, nil).requireError(t, http.StatusNotFound, "not_found")
		f.sendWithToken(http.MethodDelete, objectsPath+"/"+text, nil).requireError(t, http.StatusNotFound, "not_found")
	}

	// Once the key exists the ID is authentic, and that no store has the needle proves nothing.
	f.directories[0].stop()
	f.directories[1].withLock(func() { f.directories[1].keys = append(f.directories[1].keys, newKey) })
	f.sendRequest(http.MethodGet, objectsPath+"/"+underNewKey.String(), nil).requireError(t, http.StatusServiceUnavailable, "unavailable")

	f.directories[1].stop()
	forged.Needle.Volume = cluster.NewVolumeID(12345, 1)
	f.sendRequest(http.MethodGet, objectsPath+"/"+forged.String(), nil).requireError(t, http.StatusServiceUnavailable, "unavailable")
}

func TestEveryStatusObeysTombstones(t *testing.T) {
	for name, options := range map[string]fixtureOptions{"direct": heldLocally, "proxied": {}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, options)
			for _, request := range [][]string{
				{"GET", ""}, {"HEAD", ""}, {"GET", "/locations"}, {"GET", "", "If-None-Match", "*"},
				{"GET", "", "If-Match", `"other"`}, {"GET", "", "Range", "bytes=99-"},
			} {
				stored := f.uploadObject(10)
				f.pushTombstone(stored.id.Needle)
				received := f.sendRequest(request[0], stored.path+request[1], nil, request[2:]...)
				require.Equal(t, http.StatusNotFound, received.status, "request %q", request)
				require.Empty(t, received.header.Get("ETag"))
			}
		})
	}
}

func TestPipelinedResponsesKeepTheirOrder(t *testing.T) {
	f := newFixture(t, heldLocally)
	objects := []object{f.uploadObject(1), f.uploadObject(300_000), f.uploadObject(0), f.uploadObject(5)}
	var requests strings.Builder
	for _, stored := range objects {
		fmt.Fprintf(&requests, "GET %s HTTP/1.1\r\nHost: test\r\n\r\n", stored.path)
		fmt.Fprintf(&requests, "GET %s HTTP/1.1\r\nHost: test\r\nIf-None-Match: *\r\n\r\n", stored.path)
		requests.WriteString("GET /v1/objects/x HTTP/1.1\r\nHost: test\r\n\r\n")
	}
	client := f.dialGateway().sendText("%s", requests.String())
	for _, stored := range objects {
		require.True(t, bytes.Equal(stored.content, client.readResponse().body))
		require.Equal(t, http.StatusNotModified, client.readResponse().status)
		client.readResponse().requireError(t, http.StatusNotFound, "not_found")
	}
}

func TestLargeObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	const size = 2*manifest.PartSize + 12_345
	stored := f.uploadObject(size, "Content-Type", "video/x-custom")
	require.True(t, stored.id.IsManifest)
	require.Equal(t, needle.UpdateChecksum(0, stored.content), stored.id.Checksum)
	f.requireContent(stored)
	for _, bounds := range [][2]int{{0, 1}, {manifest.PartSize - 1, manifest.PartSize + 1}, {4<<20 - 7, size - 3}, {size - 1, size}} {
		f.requireRange(stored, bounds[0], bounds[1])
	}
	for _, method := range []string{http.MethodHead, http.MethodGet} {
		require.Equal(t, "video/x-custom", f.sendRequest(method, stored.path, nil, "Range", "bytes=0-0").header.Get("Content-Type"))
	}

	record, _ := f.stores[0].records.Load(stored.id.Needle)
	parts, err := manifest.Decode(record.([]byte)[needle.HeaderSize:][:manifest.GetEncodedLength(size)], size, stored.id.Checksum)
	require.NoError(t, err)
	f.stores[0].flipByte(parts.Parts[1].Needle, 5<<20)
	f.requireContent(stored)

	for _, store := range f.fakeWriter.stores {
		store.flipByte(parts.Parts[1].Needle, 9<<20)
	}
	received, err := f.trySend(http.MethodGet, stored.path, nil)
	require.Error(t, err, "a part without an intact copy must break the connection")
	require.True(t, bytes.HasPrefix(stored.content, received.body))
	f.getObject(stored, "Range", fmt.Sprintf("bytes=%d-", manifest.PartSize+8<<20)).requireError(t, http.StatusServiceUnavailable, "unavailable")

	for range 2 {
		require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, stored.path, nil).status)
	}
	f.directories[0].withLock(func() {
		require.Equal(t, [][]cluster.NeedleKey{
			{stored.id.Needle, parts.Parts[0].Needle, parts.Parts[1].Needle, parts.Parts[2].Needle}, {stored.id.Needle},
		}, f.directories[0].deleteBatches)
	})
}

func TestLocations(t *testing.T) {
	replicated := newFixture(t, fixtureOptions{})
	received := replicated.sendRequest(http.MethodGet, replicated.uploadObject(1).path+"/locations", nil)
	require.JSONEq(t, `{"urls": ["http://a-1", "http://a-2"]}`, string(received.body))

	striped := newFixture(t, fixtureOptions{isStriped: true})
	received = striped.sendRequest(http.MethodGet, striped.uploadObject(1).path+"/locations", nil)
	require.JSONEq(t, `{"urls": ["http://a-1"], "sequence_end": 1000}`, string(received.body))
}

// The client reuses its buffers, so that every allocation counted is the gateway's or the fake store's.
func TestDirectReadAllocatesNothing(t *testing.T) {
	if isRaceBuild {
		t.Skip("sync.Pool drops items under the race detector")
	}
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(150_000, "Content-Type", "image/jpeg")
	request := []byte("GET " + stored.path + ".jpg HTTP/1.1\r\nHost: test\r\nUser-Agent: test\r\nAccept: */*\r\n\r\n")
	client := f.dialGateway()
	received := make([]byte, 2*len(stored.content))
	allocations := testing.AllocsPerRun(5000, func() {
		_, err := client.Write(request)
		for length := 0; err == nil && !bytes.HasSuffix(received[:length], stored.content[149_000:]); {
			var count int
			count, err = client.Read(received[length:])
			length += count
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	require.LessOrEqual(t, allocations, 1.0, "only base32 decoding allocates")
}
