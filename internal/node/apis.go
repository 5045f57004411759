package node

import (
	"net/http"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/native"
	"github.com/mipic/haystore/internal/api/s3"
)

// newAPISelector assembles the APIs of the gateway's listener. fallback serves the operators' paths.
func (n *node) newAPISelector(fallback http.Handler) func(*fasthttp.RequestCtx) frontend.API {
	return s3.New(n.gateway, native.New(n.gateway, fallback)).SelectAPI
}
