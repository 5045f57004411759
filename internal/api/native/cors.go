package native

import (
	"slices"

	"github.com/valyala/fasthttp"
)

// addCORSHeaders applies to the gateway's own endpoints and to the fallback's, which all take tokens, not cookies.
func (g *Gateway) addCORSHeaders(request *fasthttp.RequestCtx) {
	origins, header := g.Config.CORSOrigins, &request.Response.Header
	if len(origins) == 0 {
		return
	}
	origin := "*"
	if !slices.Contains(origins, origin) {
		// Responses to requests without an origin need it too, or a cache would serve them to scripts.
		header.Add(fasthttp.HeaderVary, fasthttp.HeaderOrigin)
		index := slices.Index(origins, string(request.Request.Header.Peek(fasthttp.HeaderOrigin)))
		if index < 0 {
			return
		}
		origin = origins[index]
	}
	header.Set(fasthttp.HeaderAccessControlAllowOrigin, origin)
	header.Set(fasthttp.HeaderAccessControlExposeHeaders, "Accept-Ranges, Content-Range, ETag, Location, Retry-After, X-Request-Id, "+
		"Haystore-Completion, Haystore-Object-Id, Tus-Extension, Tus-Max-Size, Tus-Resumable, Tus-Version, Upload-Expires, Upload-Length, Upload-Metadata, Upload-Offset, *")
}

// servePreflight answers OPTIONS. Browsers ignore it unless addCORSHeaders accepts the origin.
func (g *Gateway) servePreflight(request *fasthttp.RequestCtx, methods string) {
	header := &request.Response.Header
	header.SetStatusCode(fasthttp.StatusNoContent)
	if len(g.Config.CORSOrigins) > 0 {
		header.Set(fasthttp.HeaderAccessControlAllowMethods, methods)
		header.Set(fasthttp.HeaderAccessControlAllowHeaders, "Authorization, Content-Digest, Content-MD5, Content-Type, Digest, If-Match, If-None-Match, If-Range, Range, Repr-Digest, "+
			"Idempotency-Key, Tus-Resumable, Upload-Length, Upload-Metadata, Upload-Offset, X-HTTP-Method-Override, X-Request-Id, *") // the wildcards cover the stored headers
		header.Set(fasthttp.HeaderAccessControlMaxAge, "3600")
	}
}
