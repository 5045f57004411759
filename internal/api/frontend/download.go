package frontend

import (
	"bytes"
	"fmt"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/tenants"
	"github.com/mipic/haystore/internal/sys/clock"
)

// Preloader is a download that can verify its later segments before the response's header.
type Preloader interface {
	PreloadSegments(timeout time.Duration, mayLeaveEarly bool) error
}

// PreloadContent precedes SendContent for a request that began at startedAt, so that unreadable content gets a status
// instead of a reset.
func (s *Server) PreloadContent(content Preloader, startedAt clock.Instant, status int, selected objects.Range, size int64) error {
	mayLeaveEarly := status == fasthttp.StatusPartialContent && selected.End == size // a player asks for the rest of a clip
	return content.PreloadSegments(s.PreloadTimeout-s.Clock.Now().Sub(startedAt), mayLeaveEarly)
}

// SendContent makes content, which has the selected bytes of an object of size bytes, the body of a response whose status
// and Content-Type are set.
func (s *Server) SendContent(request *fasthttp.RequestCtx, content httpserver.Body, selected objects.Range, size int64) {
	conn, header := httpserver.GetConn(request), &request.Response.Header
	conn.AddField(fasthttp.HeaderAcceptRanges, []byte("bytes"))
	conn.AddField(fasthttp.HeaderXContentTypeOptions, []byte("nosniff"))
	conn.AddField(fasthttp.HeaderContentSecurityPolicy, selectSecurityPolicy(header.ContentType()))
	if header.StatusCode() == fasthttp.StatusPartialContent {
		var scratch [64]byte
		conn.AddField(fasthttp.HeaderContentRange, AppendContentRange(scratch[:0], selected, size))
	}
	conn.CountBodyBytes(s.traffic.getByteCounter(request, gateway.OperationRead))
	if conn.AccessKey != "" {
		content = revocableBody{content, s.Tenants, conn.AccessKey}
	}
	httpserver.SetBody(request, content, selected.End-selected.Start)
}

// revocableBody ends a download once accessKey is revoked.
type revocableBody struct {
	httpserver.Body
	tenants   *tenants.Registry
	accessKey string
}

func (b revocableBody) ReadPieces() ([][]byte, error) {
	if err := b.tenants.CheckKey(b.accessKey); err != nil {
		return nil, err
	}
	return b.Body.ReadPieces()
}

var (
	documentPolicy = []byte("sandbox")
	playerPolicy   = []byte("sandbox allow-same-origin")
)

// selectSecurityPolicy keeps stored HTML or SVG from running as a page of the gateway's origin. Neither policy allows
// scripts. Audio and video keep their origin, because Chromium's player cannot load a clip that is opened in a tab
// without one. A list of types or a "+xml" suffix could make a browser render a document instead.
func selectSecurityPolicy(mediaType []byte) []byte {
	isPlayable := bytes.HasPrefix(mediaType, []byte("video/")) || bytes.HasPrefix(mediaType, []byte("audio/"))
	// Browsers split the field at commas, and take the last piece that is a type. "codecs=vp8,opus" has no second one.
	if isPlayable && bytes.Count(mediaType, []byte("/")) == 1 && !bytes.Contains(mediaType, []byte("+")) {
		return playerPolicy
	}
	return documentPolicy
}

// FormatCacheControl forbids stale responses, which a cache that reaches no gateway could serve after a delete.
func FormatCacheControl(maxAge time.Duration) []byte {
	return fmt.Appendf(nil, "must-revalidate, max-age=%d", maxAge/time.Second)
}

// FormatPublicCacheControl is for reads that need no signature.
func FormatPublicCacheControl(maxAge, sharedMaxAge time.Duration) []byte {
	if sharedMaxAge == 0 {
		return FormatCacheControl(maxAge)
	}
	return fmt.Appendf(FormatCacheControl(maxAge), ", s-maxage=%d", sharedMaxAge/time.Second)
}

// FormatPrivateCacheControl keeps a response out of shared caches, whose key may omit the token and the signature.
func FormatPrivateCacheControl(maxAge time.Duration) []byte {
	return append([]byte("private, "), FormatCacheControl(maxAge)...)
}
