package frontend

import (
	"bytes"
	"fmt"
	"io"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
)

// RequestBody reads a request's body, up to a limit. It returns io.EOF only after a complete body, and every
// other error is ready for API.RespondError.
type RequestBody struct {
	Conn   *httpserver.Conn
	stream io.Reader // nil if the request has no body
	// DeclaredSize is negative for a chunked body.
	DeclaredSize, Size, Limit int64
	// Observer, if set, receives the bytes too.
	Observer io.Writer
}

// NewRequestBody returns the body of request, which may have up to limit bytes.
func NewRequestBody(request *fasthttp.RequestCtx, limit int64) *RequestBody {
	body := &RequestBody{Conn: httpserver.GetConn(request), stream: request.RequestBodyStream(), Limit: limit}
	if body.DeclaredSize = int64(request.Request.Header.ContentLength()); body.DeclaredSize < -1 {
		body.DeclaredSize = 0 // neither Content-Length nor Transfer-Encoding
	}
	return body
}

// CheckBodyIsWhole refuses the headers with which the bytes that the gateway reads are not the whole object.
func CheckBodyIsWhole(header *fasthttp.RequestHeader) error {
	if len(header.PeekAll(fasthttp.HeaderContentRange)) > 0 {
		return NewBadRequest("partial_body", "an upload must not have Content-Range, since its body is stored as the whole object")
	}
	// HTTP/1.0 has no other framing for a request, so its body would be read as empty.
	if !header.IsHTTP11() && !hasContentLengthField(header) {
		return NewBadRequest("malformed_request", "an HTTP/1.0 upload must have Content-Length")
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

// CheckLimit refuses a body whose declared or received size exceeds Limit.
func (b *RequestBody) CheckLimit() error {
	if max(b.DeclaredSize, b.Size) > b.Limit {
		return &Error{fasthttp.StatusRequestEntityTooLarge, "too_large", fmt.Sprintf("the body exceeds the limit of %d bytes", b.Limit)}
	}
	return nil
}

func (b *RequestBody) Read(destination []byte) (int, error) {
	if b.stream == nil {
		return 0, io.EOF
	}
	count, err := b.stream.Read(destination)
	b.Size += int64(count)
	if err := b.CheckLimit(); err != nil {
		return 0, err
	}
	if b.Observer != nil {
		_, _ = b.Observer.Write(destination[:count]) // hashes never fail
	}
	// fasthttp wraps io.EOF in some framing errors, and returns it bare for a body that is short of its length.
	if err == nil || err == io.EOF && b.Size >= b.DeclaredSize {
		return count, err
	}
	return count, classifyInputError(b.Conn, err)
}
