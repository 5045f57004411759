package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/gateway/resumable"
)

func TestUploadWithoutItsAnnouncedDigestTrailerIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	for _, format := range digestHeaders {
		f.dialGateway().beginUpload("Transfer-Encoding: chunked\r\nTrailer: "+format.name).sendText("5\r\nhello\r\n0\r\n\r\n").
			readResponse().requireError(t, http.StatusBadRequest, "invalid_digest")
	}
	require.Zero(t, f.fakeWriter.appendCount.Load())
}

func TestTusRequestWithADigestIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	for name, value := range map[string]string{"Content-Digest": "crc32c=:AAAAAA==:", "Repr-Digest": "crc32c=:AAAAAA==:", "Digest": "crc32c=AAAAAA=="} {
		var patch fasthttp.RequestCtx
		patch.Request.Header.SetContentType(tusContentType)
		patch.Request.Header.Set(headerUploadOffset, "1")
		patch.Request.Header.Set(name, value)
		require.ErrorContains(t, f.appendToUpload(&patch, &resumable.Upload{}, &frontend.RequestBody{}), "cannot verify a digest")

		f.sendWithToken(http.MethodPost, "/v1/uploads", nil, headerTusResumable, tusVersion, headerUploadLength, "5", name, value).
			requireError(t, http.StatusBadRequest, "invalid_upload")
	}
}
