package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/latency/limiter"
)

// statusClientGone appears only in logs and metrics, as in nginx's.
const statusClientGone = 499

// apiError is a failure as the client sees it.
type apiError struct {
	status  int
	code    string
	message string
}

func (e *apiError) Error() string { return e.message }

var (
	errUnauthorized        = &apiError{fasthttp.StatusUnauthorized, "unauthorized", "bearer token is missing or unknown"}
	errForbidden           = &apiError{fasthttp.StatusForbidden, "forbidden", "the token's scopes do not include this operation"}
	errNotFound            = &apiError{fasthttp.StatusNotFound, "not_found", "the object is deleted or expired, or its ID was never issued"}
	errMethodNotAllowed    = &apiError{fasthttp.StatusMethodNotAllowed, "method_not_allowed", "the path does not support the method"}
	errRequestTimeout      = &apiError{fasthttp.StatusRequestTimeout, "request_timeout", "the request arrived too slowly"}
	errPreconditionFailed  = &apiError{fasthttp.StatusPreconditionFailed, "precondition_failed", "the object's ETag does not satisfy If-Match or If-None-Match"}
	errRangeNotSatisfiable = &apiError{fasthttp.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable", "Range is malformed or lies outside the object"}
	errThrottled           = &apiError{fasthttp.StatusTooManyRequests, "throttled", "too many deletes are in progress"}
	errHeadersTooLarge     = &apiError{fasthttp.StatusRequestHeaderFieldsTooLarge, "headers_too_large", fmt.Sprintf("request line and headers exceed %d bytes, or %d fields or query arguments", httpserver.MaxHeaderBytes, httpserver.MaxFieldCount)}
	errClientGone          = &apiError{statusClientGone, "client_gone", objects.ErrAbandoned.Error()}
	errRegistersFull       = &apiError{fasthttp.StatusServiceUnavailable, "overloaded", "the nodes that record keys, signed paths and resumable uploads are overloaded, or those fill their share of memory_limit"}
	errOverloaded          = &apiError{fasthttp.StatusServiceUnavailable, "overloaded", "the gateway has too many requests in progress"}
	errLinkDown            = &apiError{fasthttp.StatusServiceUnavailable, "link_down", "the other site is unreachable, so changes cannot be made durable"}
	errUnavailable         = &apiError{fasthttp.StatusServiceUnavailable, "unavailable", "the machines that the request needs did not answer"}
)

func newBadRequest(code, format string, arguments ...any) error {
	return &apiError{fasthttp.StatusBadRequest, code, fmt.Sprintf(format, arguments...)}
}

// classifyInputError explains a failure to read or parse a request. It never quotes the request.
func classifyInputError(conn *httpserver.Conn, cause error) error {
	if err := conn.GetUploadError(); errors.Is(err, httpserver.ErrTooSlow) {
		return errRequestTimeout
	} else if err != nil {
		return err
	}
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](cause); isTooLarge || errors.Is(cause, httpserver.ErrTooManyFields) {
		return errHeadersTooLarge
	}
	if errors.Is(cause, httpserver.ErrTooManyConnections) {
		return errOverloaded
	}
	if errors.Is(cause, httpserver.ErrAmbiguousFraming) {
		return newBadRequest("malformed_request", "%v", cause)
	}
	if netErr, isNetErr := errors.AsType[net.Error](cause); isNetErr && netErr.Timeout() {
		return errRequestTimeout
	}
	return newBadRequest("malformed_request", "the request is malformed or truncated")
}

// classifyError makes every internal failure retryable, unless it is evidence of a tombstone.
func classifyError(op operation, err error) *apiError {
	if classified, isClassified := errors.AsType[*apiError](err); isClassified {
		return classified
	}
	if classified := classifyUploadError(err); classified != nil {
		return classified
	}
	switch code := errcode.GetCode(err); {
	case code == errcode.Deleted && op != operationUpload:
		return errNotFound
	case errors.Is(err, objects.ErrAbandoned):
		return errClientGone
	case errors.Is(err, objects.ErrClockUnconfirmed):
		return errClockUnconfirmed
	case errors.Is(err, objects.ErrExpiredDuringUpload):
		return errExpiredDuringUpload
	case errors.Is(err, limiter.ErrOverloaded):
		return errOverloaded
	case code == errcode.LinkDown:
		return errLinkDown
	case code == errcode.Overloaded && op == operationDelete:
		return errThrottled
	case code == errcode.Overloaded && errors.Is(err, register.ErrNoQuorum):
		return errRegistersFull
	case code == errcode.Overloaded, code == errcode.Busy:
		return errOverloaded
	}
	return errUnavailable
}

func (g *Gateway) respondError(request *fasthttp.RequestCtx, op operation, err error) {
	classified := classifyError(op, err)
	conn := httpserver.GetConn(request)
	switch classified.status {
	case fasthttp.StatusUnauthorized:
		conn.AddField(fasthttp.HeaderWWWAuthenticate, []byte("Bearer"))
	case fasthttp.StatusTooManyRequests, fasthttp.StatusServiceUnavailable:
		conn.AddField(fasthttp.HeaderRetryAfter, []byte("1"))
	}
	conn.ExpectUnreadInput() // with ambiguous framing, a body may follow a parsed length of zero
	respondJSON(request, classified.status, struct {
		Code        string `json:"code"`
		Message     string `json:"message"`
		RequestID   string `json:"request_id"`
		IsKeyUnused bool   `json:"key_unused,omitempty"`
	}{classified.code, classified.message, string(assignRequestID(request)), classified == errKeyUnavailable && errors.Is(err, register.ErrUnused)})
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
func (*jsonBody) TakeBack([][]byte) bool { return false }
func (b *jsonBody) Close()               { jsonBodies.Put(b) }

func respondJSON(request *fasthttp.RequestCtx, status int, value any) {
	body := jsonBodies.Get().(*jsonBody)
	body.encoded.Reset()
	encoder := json.NewEncoder(&body.encoded)
	encoder.SetEscapeHTML(false) // so that a signed URL can be copied from the output
	_ = encoder.Encode(value)    // the API's types hold only strings and integers
	request.SetStatusCode(status)
	request.SetContentType("application/json")
	conn := httpserver.GetConn(request)
	conn.AddField(fasthttp.HeaderCacheControl, []byte("no-store"))
	conn.AddField(fasthttp.HeaderXContentTypeOptions, []byte("nosniff"))
	httpserver.SetBody(request, body, int64(body.encoded.Len()))
}

// logBrokenDownload records a failure that came after the response's header.
func (g *Gateway) logBrokenDownload(err error) {
	if g.logLimiter.Allow() {
		g.options.Logger.Warn("resetting the connection of a download", "error", err)
	}
}
