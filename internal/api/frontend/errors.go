package frontend

import (
	"errors"
	"fmt"
	"net"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/tenants"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
)

// statusClientGone appears only in logs and metrics, as in nginx's.
const statusClientGone = 499

// Error is a failure as the client sees it.
type Error struct {
	Status        int
	Code, Message string
}

// NewError returns an Error.
func NewError(status int, code, message string) *Error { return &Error{status, code, message} }

func (e *Error) Error() string { return e.Message }

// Failures that every API has.
var (
	errClockUnconfirmed    = &Error{fasthttp.StatusServiceUnavailable, "clock_unconfirmed", objects.ErrClockUnconfirmed.Error()}
	errExpiryInGap         = &Error{fasthttp.StatusServiceUnavailable, "clock_unconfirmed", sitetime.ErrInGap.Error()}
	errExpiredDuringUpload = &Error{fasthttp.StatusBadRequest, "invalid_ttl", objects.ErrExpiredDuringUpload.Error()}
	errRateLimited         = &Error{fasthttp.StatusTooManyRequests, "throttled", gateway.ErrRateLimited.Error()}
	errNotFound            = &Error{fasthttp.StatusNotFound, "not_found", "the object is deleted or expired, or its ID was never issued"}
	ErrRequestTimeout      = &Error{fasthttp.StatusRequestTimeout, "request_timeout", "the request arrived too slowly"}
	errThrottled           = &Error{fasthttp.StatusTooManyRequests, "throttled", "too many deletes are in progress"}
	errHeadersTooLarge     = &Error{fasthttp.StatusRequestHeaderFieldsTooLarge, "headers_too_large", fmt.Sprintf("request line and headers exceed %d bytes, or %d fields or query arguments", httpserver.MaxHeaderBytes, httpserver.MaxFieldCount)}
	errClientGone          = &Error{statusClientGone, "client_gone", objects.ErrAbandoned.Error()}
	errRegistersFull       = &Error{fasthttp.StatusServiceUnavailable, "overloaded", "the nodes that record keys, signed paths and resumable uploads are overloaded, or those fill their share of memory_limit"}
	errOverloaded          = &Error{fasthttp.StatusServiceUnavailable, "overloaded", "the gateway has too many requests in progress"}
	errLinkDown            = &Error{fasthttp.StatusServiceUnavailable, "link_down", "the other site is unreachable, so changes cannot be made durable"}
	errSiteFull            = &Error{fasthttp.StatusServiceUnavailable, "site_full", "a site has no free space for uploads"}
	ErrUnavailable         = &Error{fasthttp.StatusServiceUnavailable, "unavailable", "the machines that the request needs did not answer"}
)

// NewBadRequest returns an Error with status 400.
func NewBadRequest(code, format string, arguments ...any) error {
	return &Error{fasthttp.StatusBadRequest, code, fmt.Sprintf(format, arguments...)}
}

// classifyInputError explains a failure to read or parse a request. It never quotes the request.
func classifyInputError(conn *httpserver.Conn, cause error) error {
	if err := conn.GetUploadError(); errors.Is(err, httpserver.ErrTooSlow) {
		return ErrRequestTimeout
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
		return NewBadRequest("malformed_request", "%v", cause)
	}
	if netErr, isNetErr := errors.AsType[net.Error](cause); isNetErr && netErr.Timeout() {
		return ErrRequestTimeout
	}
	return NewBadRequest("malformed_request", "the request is malformed or truncated")
}

// classifyError makes every internal failure retryable, unless it is evidence of a tombstone.
func classifyError(op gateway.Operation, err error) *Error {
	if classified, isClassified := errors.AsType[*Error](err); isClassified {
		return classified
	}
	switch code := errcode.GetCode(err); {
	case code == errcode.Deleted && op != gateway.OperationUpload, errors.Is(err, routes.ErrNeverIssued):
		return errNotFound
	case errors.Is(err, objects.ErrAbandoned), errors.Is(err, httpserver.ErrClientGone):
		return errClientGone
	case errors.Is(err, trash.ErrNamed):
		return NewError(fasthttp.StatusForbidden, "forbidden", trash.ErrNamed.Error())
	case errors.Is(err, tenants.ErrOtherTenant), errors.Is(err, tenants.ErrUnknownTenant), errors.Is(err, tenants.ErrRevokedKey):
		return NewError(fasthttp.StatusForbidden, "forbidden", err.Error())
	case errors.Is(err, tenants.ErrQuotaExceeded):
		return NewError(fasthttp.StatusForbidden, "quota_exceeded", err.Error())
	case errors.Is(err, tenants.ErrNoLease), errors.Is(err, tenants.ErrLostTenant), errors.Is(err, tenants.ErrLostKey):
		return NewError(ErrUnavailable.Status, ErrUnavailable.Code, err.Error())
	case errors.Is(err, gateway.ErrRateLimited):
		return errRateLimited
	case errors.Is(err, sitetime.ErrInGap):
		return errExpiryInGap
	case errors.Is(err, objects.ErrClockUnconfirmed):
		return errClockUnconfirmed
	case errors.Is(err, objects.ErrExpiredDuringUpload):
		return errExpiredDuringUpload
	case errors.Is(err, limiter.ErrOverloaded):
		return errOverloaded
	case errors.Is(err, errcode.ErrSiteFull):
		return errSiteFull
	case code == errcode.FencePending:
		return NewError(ErrUnavailable.Status, ErrUnavailable.Code, "a replaced site has not confirmed its fence; see \"haystore status\"")
	case code == errcode.LinkDown:
		return errLinkDown
	case code == errcode.Overloaded && op == gateway.OperationDelete:
		return errThrottled
	case code == errcode.Overloaded && errors.Is(err, register.ErrNoQuorum):
		return errRegistersFull
	case code == errcode.Overloaded, code == errcode.Busy:
		return errOverloaded
	}
	return ErrUnavailable
}

func isRetryable(status int) bool {
	return status == fasthttp.StatusTooManyRequests || status == fasthttp.StatusServiceUnavailable
}

// ClassifyError returns the response to err.
func (s *Server) ClassifyError(op gateway.Operation, err error) *Error {
	classified := classifyError(op, err)
	if classified == ErrUnavailable && s.AwaitsDiskConfirmation() {
		return NewError(classified.Status, classified.Code, protocol.DescribeUnconfirmedDisks(s.Node.Endpoint.Site))
	}
	return classified
}

// AddErrorHeaders adds the fields that clients and balancers of any API act on.
func AddErrorHeaders(request *fasthttp.RequestCtx, classified *Error) {
	conn := httpserver.GetConn(request)
	if isRetryable(classified.Status) {
		conn.AddField(fasthttp.HeaderRetryAfter, []byte("1"))
	}
	if classified.Code == errOverloaded.Code {
		conn.AddField(OverloadedHeader, []byte("1"))
	}
}

// isServerFailure excludes 501, with which S3 clients discover what is supported.
func isServerFailure(status int) bool {
	return status == fasthttp.StatusTooManyRequests || status >= fasthttp.StatusInternalServerError && status != fasthttp.StatusNotImplemented
}
