package native

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/format/storedheaders"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

const earlyDate = "Sat, 01 Jan 2000 00:00:00 GMT"

// sampleHeaders has alternating names and values, with the most metadata that is allowed.
var sampleHeaders = []string{
	"Content-Type", "image/jpeg", "Content-Disposition", "attachment; filename=\"caf\xe9: 1.jpg\"", "Content-Encoding", "br",
	"x-amz-meta-a", "1", "haystore-meta-b", strings.Repeat("v", storedheaders.MaxMetadataBytes-3),
}

func (r response) requireSampleHeaders(t *testing.T) {
	t.Helper()
	for index := 0; index < len(sampleHeaders); index += 2 {
		require.Equal(t, []string{sampleHeaders[index+1]}, r.header.Values(sampleHeaders[index]), "status %d", r.status)
	}
}

func TestReadsReturnTheStoredHeadersAndLastModified(t *testing.T) {
	f := newIdempotencyFixture(t)
	for _, size := range []int{0, 1000, 3 << 20, manifest.PartSize + 1} {
		content, startedAt := needletest.GenerateContent(1, size), time.Now().Truncate(time.Second)
		for _, body := range []io.Reader{bytes.NewReader(content), newChunkedBody(content)} {
			stored := f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath, body, sampleHeaders...), content)
			f.requireContent(stored)
			f.sendRequest(http.MethodHead, stored.path, nil).requireSampleHeaders(t)
			f.getObject(stored, "Range", "bytes=-9").requireSampleHeaders(t)
			if size == 0 {
				continue
			}
			for _, received := range []response{f.getObject(stored), f.getObject(stored, "Range", "bytes=0-9")} {
				received.requireSampleHeaders(t)
				modifiedAt, err := http.ParseTime(received.header.Get("Last-Modified"))
				require.NoError(t, err, "status %d for %d bytes", received.status, size)
				require.WithinRange(t, modifiedAt, startedAt, time.Now())
			}
		}
	}
}

func TestResumableUploadStoresTheHeadersOfItsCreation(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.sendTusCreation(signedurl.UploadsPath, 4, append([]string{"Upload-Metadata", "filetype aW1hZ2UvanBlZw=="}, sampleHeaders...)...).header.Get("Location")
	f.startPatch(location, 0, "ab").readResponse()
	id := f.startPatch(location, 2, "cd").readResponse().header.Get(headerObjectID)
	f.sendRequest(http.MethodGet, objectsPath+"/"+id, nil).requireSampleHeaders(t)
}

func TestConditionsOnTheUploadTime(t *testing.T) {
	f := newIdempotencyFixture(t)
	stored := f.uploadObject(1000, "Content-Type", "image/png")
	modified, earlier := f.getObject(stored).header.Get("Last-Modified"), earlyDate
	for _, test := range []struct {
		expectedStatus int
		headers        []string
	}{
		{304, []string{"If-Modified-Since", modified}},
		{200, []string{"If-Modified-Since", earlier}},
		{200, []string{"If-Modified-Since", "yesterday"}},
		{200, []string{"If-Modified-Since", modified, "If-None-Match", `"other"`}},
		{200, []string{"If-Unmodified-Since", modified}},
		{412, []string{"If-Unmodified-Since", earlier}},
		{200, []string{"If-Unmodified-Since", earlier, "If-Match", stored.etag}},
		{206, []string{"If-Range", modified, "Range", "bytes=1-2"}},
		{200, []string{"If-Range", earlier, "Range", "bytes=1-2"}},
	} {
		require.Equal(t, test.expectedStatus, f.getObject(stored, test.headers...).status, test.headers)
	}
	require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, stored.path, nil).status)
	f.getObject(stored, "If-Modified-Since", modified).requireError(t, http.StatusNotFound, "not_found")
}

// restartWithoutHeartbeat leaves the gateway without a cluster version and a site time.
func (f *fixture) restartWithoutHeartbeat() {
	options := f.Options
	f.stopGateway()
	options.Registerer = nil
	f.startGateway(options)
	waittest.WaitUntil(f.t, "the gateway knows its site", f.Routes.IsReady)
}

func (f *fixture) sendHeartbeatResponse(version cluster.Version) {
	f.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: version})
}

func TestStoredHeadersAreNeverDroppedAndNoUploadPrecedesTheUpgrade(t *testing.T) {
	f := newIdempotencyFixture(t)
	content := []byte("photo")
	sendUpload := func(headers ...string) response {
		return f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(content), headers...)
	}
	f.restartWithoutHeartbeat()
	f.getObject(f.parseCreated(sendUpload(sampleHeaders...), content)).requireSampleHeaders(t)
	plain := f.parseCreated(sendUpload(), content)
	require.NotEmpty(t, f.getObject(plain).header.Get("Last-Modified"))
	f.getObject(plain, "If-Unmodified-Since", earlyDate).requireError(t, http.StatusPreconditionFailed, "precondition_failed")

	f.sendHeartbeatResponse(cluster.Version4)
	require.Contains(t, sendUpload().getField(t, "message"), "cluster version 5")

	for _, version := range []cluster.Version{cluster.Version5, cluster.Version3, 0} { // a rebuilt directory reports the lower ones
		f.sendHeartbeatResponse(version)
		f.getObject(f.parseCreated(sendUpload(sampleHeaders...), content)).requireSampleHeaders(t)
	}
}

func TestInvalidStoredHeadersAreRefused(t *testing.T) {
	f := newIdempotencyFixture(t)
	sendUpload := func(headers ...string) response {
		return f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("photo"), headers...)
	}
	form := []string{"Content-Type", "Multipart/Form-Data; boundary=x"}
	largeMetadata := []string{"Haystore-Meta-A", strings.Repeat("v", storedheaders.MaxMetadataBytes)}
	largeName := []string{"Content-Disposition", strings.Repeat("v", storedheaders.MaxLength)}
	keyed := []string{"Idempotency-Key", localKey, "Content-Disposition", "inline"}
	refused := sendUpload(form...)
	refused.requireError(t, http.StatusUnsupportedMediaType, "unsupported_media_type")
	require.Contains(t, refused.getField(t, "message"), "--data-binary @FILE")
	sendUpload(largeMetadata...).requireError(t, http.StatusBadRequest, "invalid_metadata")
	var manyFields []string
	for index := range 65 {
		manyFields = append(manyFields, fmt.Sprint("Haystore-Meta-", index), "value")
	}
	sendUpload(manyFields...).requireError(t, http.StatusBadRequest, "invalid_metadata")
	sendUpload(largeName...).requireError(t, http.StatusBadRequest, "invalid_metadata")
	require.Equal(t, f.parseCreated(sendUpload(keyed...), []byte("photo")).id, f.parseCreated(sendUpload(keyed...), []byte("photo")).id)
	sendUpload(keyed[:2]...).requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
}

func TestOtherFailuresDoNotNameTheStoredHeaders(t *testing.T) {
	require.Nil(t, classifyUploadError(errcode.Errorf(errcode.Unavailable, "no volume can take the upload")))
}
