package gateway

import (
	"bytes"
	"fmt"
	"io"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
)

// requestBody reads a request's body, up to a limit. It returns io.EOF only after a complete body, and every
// other error is ready for respondError.
type requestBody struct {
	conn   *httpserver.Conn
	stream io.Reader // nil if the request has no body
	// declaredSize is negative for a chunked body.
	declaredSize, size, limit int64
	// observer, if set, receives the bytes too.
	observer io.Writer
}

func newRequestBody(request *fasthttp.RequestCtx, limit int64) *requestBody {
	body := &requestBody{conn: httpserver.GetConn(request), stream: request.RequestBodyStream(), limit: limit}
	if body.declaredSize = int64(request.Request.Header.ContentLength()); body.declaredSize < -1 {
		body.declaredSize = 0 // neither Content-Length nor Transfer-Encoding
	}
	return body
}

// checkBodyIsWhole refuses the headers with which the bytes that the gateway reads are not the whole object.
func checkBodyIsWhole(header *fasthttp.RequestHeader) error {
	if len(header.PeekAll(fasthttp.HeaderContentRange)) > 0 {
		return newBadRequest("partial_body", "an upload must not have Content-Range, since its body is stored as the whole object")
	}
	// HTTP/1.0 has no other framing for a request, so its body would be read as empty.
	if !header.IsHTTP11() && !hasContentLengthField(header) {
		return newBadRequest("malformed_request", "an HTTP/1.0 upload must have Content-Length")
	}
	return nil
}

// hasContentLengthField reads the raw header, because fasthttp adds a Content-Length of 0 to the parsed one.
func hasContentLengthField(header *fasthttp.RequestHeader) bool {
	for name := range header.AllInOrder() {
		if bytes.EqualFold(name, []byte(fasthttp.HeaderContentLength)) {
			return true
		}
	}
	return false
}

func (b *requestBody) checkLimit() error {
	if max(b.declaredSize, b.size) > b.limit {
		return &apiError{fasthttp.StatusRequestEntityTooLarge, "too_large", fmt.Sprintf("the body exceeds the limit of %d bytes", b.limit)}
	}
	return nil
}

func (b *requestBody) Read(destination []byte) (int, error) {
	if b.stream == nil {
		return 0, io.EOF
	}
	count, err := b.stream.Read(destination)
	b.size += int64(count)
	if err := b.checkLimit(); err != nil {
		return 0, err
	}
	if b.observer != nil {
		_, _ = b.observer.Write(destination[:count]) // hashes never fail
	}
	// fasthttp wraps io.EOF in some framing errors, and returns it bare for a body that is short of its length.
	if err == nil || err == io.EOF && b.size >= b.declaredSize {
		return count, err
	}
	return count, classifyInputError(b.conn, err)
}
