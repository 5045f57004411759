package native

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (f *fixture) sendTusCreation(path string, length int, headers ...string) response {
	return f.sendWithToken(http.MethodPost, path, nil, append(headers, headerTusResumable, tusVersion, headerUploadLength, fmt.Sprint(length))...)
}

func (f *fixture) sendTusRequest(method, location string) response {
	return f.sendRequest(method, location, nil, headerTusResumable, tusVersion)
}

// beginPatch sends the request's head on a new connection. Each of extraLines ends with CRLF.
func (f *fixture) beginPatch(location string, offset, length int, extraLines string) *rawClient {
	return f.dialGateway().sendText("PATCH %s HTTP/1.1\r\nHost: test\r\nTus-Resumable: 1.0.0\r\nContent-Type: %s\r\nUpload-Offset: %d\r\nContent-Length: %d\r\n%s\r\n",
		location, tusContentType, offset, length, extraLines)
}

func (f *fixture) startPatch(location string, offset int, body string) *rawClient {
	return f.beginPatch(location, offset, len(body), "").sendText("%s", body)
}

func (r response) requireOffset(t testing.TB, offset int) {
	t.Helper()
	require.Equal(t, fmt.Sprint(offset), r.header.Get(headerUploadOffset), "status %d: %s", r.status, r.body)
}

func (f *fixture) waitForAppendCount(count int64) {
	waittest.WaitUntil(f.t, fmt.Sprint(count, " appends have begun"), func() bool { return f.fakeWriter.appendCount.Load() >= count })
}

// requireOnlyObject asserts that completed names an object with content, and that all other needles get tombstones.
func (f *fixture) requireOnlyObject(completed response, content string) {
	f.t.Helper()
	completed.requireOffset(f.t, len(content))
	waittest.WaitUntil(f.t, "one needle is live", func() bool { return f.applyCommittedTombstones() == 1 })
	f.requireContent(object{path: objectsPath + "/" + completed.header.Get(headerObjectID), content: []byte(content)})
}

func TestTusRepeatToASignedPathReturnsTheFirstID(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	first := f.sendLastPatch(f.createTusUpload(path))
	require.Equal(t, first.header.Get(headerObjectID), f.sendLastPatch(f.createTusUpload(path)).header.Get(headerObjectID))
	f.startPatch(f.createTusUpload(path), 0, "34").readResponse().requireError(t, http.StatusConflict, "upload_url_used")
	f.sendTusCreation(path, 3).requireError(t, http.StatusConflict, "upload_url_used")
	f.requireOnlyObject(first, "12")
}

func TestTusStallBeforeTheBodyIsRetryable(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.restartWithOptions(func(options *gateway.Options) { options.Config.StallTimeout = units.Duration(time.Second) })
	stalled := f.beginPatch(f.createTusUpload(signedurl.UploadsPath), 0, 2, "").readResponse()
	stalled.requireError(t, http.StatusServiceUnavailable, "upload_stalled")
	require.Equal(t, tusVersion, stalled.header.Get(headerTusResumable))

	reused := f.startPatch(f.createTusUpload(signedurl.UploadsPath), 0, "12")
	reused.readResponse().requireOffset(t, 2)
	reused.beginUpload("Content-Length: 2").readResponse().requireError(t, http.StatusRequestTimeout, "request_timeout")
}

func TestTusMetadataNeedNotBeUTF8(t *testing.T) {
	f := newIdempotencyFixture(t)
	const mediaType = "image/jpeg; name=caf\xe9"
	created := f.sendTusCreation(signedurl.UploadsPath, 2, headerUploadMetadata, "cl\xe9,filetype "+base64.StdEncoding.EncodeToString([]byte(mediaType)))
	completed := f.sendLastPatch(created.header.Get("Location"))
	completed.requireOffset(t, 2)
	require.Equal(t, mediaType, f.getObject(object{path: objectsPath + "/" + completed.header.Get(headerObjectID)}).header.Get("Content-Type"))
}

func TestTusCreationTakesOnlyAnEmptyChunkedBody(t *testing.T) {
	f := newIdempotencyFixture(t)
	const request = "POST /v1/uploads HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nTus-Resumable: 1.0.0\r\nUpload-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n%s0\r\n\r\n"
	client := f.dialGateway()
	require.Equal(t, http.StatusCreated, client.sendText(request, writeToken, "").readResponse().status)
	client.sendText(request, writeToken, "1\r\nx\r\n").readResponse().requireError(t, http.StatusBadRequest, "invalid_upload")
}

func TestTusConcatenationIsRefusedBeforeItStoresAnything(t *testing.T) {
	newIdempotencyFixture(t).sendTusCreation(signedurl.UploadsPath, 2, "Upload-Concat", "partial").requireError(t, http.StatusBadRequest, "invalid_upload")
}

func TestTusRefusalReplacesContinue(t *testing.T) {
	f := newIdempotencyFixture(t)
	const expectation = "Expect: 100-continue\r\n"
	location := f.createTusUpload(signedurl.UploadsPath)
	f.beginPatch(location, 1, 1, expectation).readResponse().requireError(t, http.StatusConflict, "upload_conflict")
	f.beginPatch(location, 0, 3, expectation).readResponse().requireError(t, http.StatusRequestEntityTooLarge, "too_large")
	f.beginPatch(location+"0", 0, 2, expectation).readResponse().requireError(t, http.StatusNotFound, "not_found")
	f.dialGateway().sendText("POST /v1/uploads HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n%s\r\n", expectation).
		readResponse().requireError(t, http.StatusUnauthorized, "unauthorized")

	client := f.beginPatch(location, 0, 2, expectation)
	require.Equal(t, http.StatusContinue, client.readResponse().status)
	f.requireOnlyObject(client.sendText("12").readResponse(), "12")
}
