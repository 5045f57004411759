// Package native speaks the HTTP API for object IDs, which docs/reference/api.md describes.
package native

import (
	"net/http"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
)

// Gateway is the frontend.API for object IDs.
type Gateway struct {
	*frontend.Server
	fallback     fasthttp.RequestHandler
	cacheControl []byte
}

// New returns the API. fallback serves every path that is none of its endpoints.
func New(server *frontend.Server, fallback http.Handler) *Gateway {
	return &Gateway{
		Server:       server,
		fallback:     fasthttpadaptor.NewFastHTTPHandler(auth.AssignRequestID(fallback)),
		cacheControl: frontend.FormatPublicCacheControl(server.Config.MaxAge.Get(), server.Config.PurgedCacheMaxAge.Get()),
	}
}
