package native

import (
	"bytes"
	"encoding/json"
	"errors"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/register"
)

var (
	errUnauthorized        = frontend.NewError(fasthttp.StatusUnauthorized, "unauthorized", "bearer token is missing or unknown")
	errForbidden           = frontend.NewError(fasthttp.StatusForbidden, "forbidden", "the token's scopes do not include this operation")
	errMethodNotAllowed    = frontend.NewError(fasthttp.StatusMethodNotAllowed, "method_not_allowed", "the path does not support the method")
	errPreconditionFailed  = frontend.NewError(fasthttp.StatusPreconditionFailed, "precondition_failed", "the object's ETag does not satisfy If-Match or If-None-Match")
	errRangeNotSatisfiable = frontend.NewError(fasthttp.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable", "Range is malformed or lies outside the object")
)

// RespondError implements frontend.API.
func (g *Gateway) RespondError(request *fasthttp.RequestCtx, op gateway.Operation, err error) {
	if httpserver.GetConn(request).IsResumableUpload && errors.Is(err, frontend.ErrRequestTimeout) {
		err = errTusStalled
	}
	classified := g.classifyError(op, err)
	frontend.AddErrorHeaders(request, classified)
	if classified.Status == fasthttp.StatusUnauthorized {
		httpserver.GetConn(request).AddField(fasthttp.HeaderWWWAuthenticate, []byte("Bearer"))
	}
	// A first attempt with an upload token leaves no trace in the register.
	isKeyUnused := classified == errKeyUnavailable && errors.Is(err, register.ErrUnused) && len(request.Request.Header.Peek(uploadtoken.AttemptHeader)) == 0
	respondJSON(request, classified.Status, struct {
		Code        string `json:"code"`
		Message     string `json:"message"`
		RequestID   string `json:"request_id"`
		IsKeyUnused bool   `json:"key_unused,omitempty"`
	}{classified.Code, classified.Message, string(frontend.AssignRequestID(request)), isKeyUnused})
}

func (g *Gateway) classifyError(op gateway.Operation, err error) *frontend.Error {
	if _, isClassified := errors.AsType[*frontend.Error](err); !isClassified {
		if classified := classifyUploadError(err); classified != nil {
			return classified
		}
	}
	return g.ClassifyError(op, err)
}

// jsonBody is an httpserver.Body of one piece. It is pooled, since an overloaded gateway sends mostly refusals.
type jsonBody struct {
	encoded bytes.Buffer
	pieces  [1][]byte
}

var jsonBodies = sync.Pool{New: func() any { return &jsonBody{} }}

func (b *jsonBody) ReadPieces() ([][]byte, error) {
	return append(b.pieces[:0], b.encoded.Bytes()), nil
}
func (*jsonBody) SpillToSpool(int) bool { return false }
func (b *jsonBody) Close()              { jsonBodies.Put(b) }

func respondJSON(request *fasthttp.RequestCtx, status int, value any) {
	body := jsonBodies.Get().(*jsonBody)
	body.encoded.Reset()
	encoder := json.NewEncoder(&body.encoded)
	encoder.SetEscapeHTML(false) // so that a signed URL can be copied from the output
	_ = encoder.Encode(value)    // the API's types hold only strings and integers
	frontend.SetDocumentHeader(request, status, "application/json")
	httpserver.SetBody(request, body, int64(body.encoded.Len()))
}
