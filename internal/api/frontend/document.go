package frontend

import (
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
)

// SetDocumentHeader describes a response that is no object, and that caches must not keep.
func SetDocumentHeader(request *fasthttp.RequestCtx, status int, mediaType string) {
	request.SetStatusCode(status)
	request.SetContentType(mediaType)
	conn := httpserver.GetConn(request)
	conn.AddField(fasthttp.HeaderCacheControl, []byte("no-store"))
	conn.AddField(fasthttp.HeaderXContentTypeOptions, []byte("nosniff"))
}
