package s3

import (
	"encoding/xml"
	"errors"
	"fmt"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/s3source"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	codeSlowDown    = "SlowDown"
	codeUnavailable = "ServiceUnavailable"
)

// apiError is a failure with one of S3's codes.
type apiError frontend.Error

func (e *apiError) Error() string { return e.Message }

func newError(status int, code, format string, arguments ...any) *apiError {
	return &apiError{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newBadRequest(code, format string, arguments ...any) error {
	return newError(fasthttp.StatusBadRequest, code, format, arguments...)
}

func newInvalidArgument(format string, arguments ...any) error {
	return newBadRequest("InvalidArgument", format, arguments...)
}

func newInvalidRequest(format string, arguments ...any) error {
	return newBadRequest("InvalidRequest", format, arguments...)
}

func newAccessDenied(format string, arguments ...any) error {
	return newError(fasthttp.StatusForbidden, "AccessDenied", format, arguments...)
}

// newNotImplemented takes the description of a feature.
func newNotImplemented(format string, arguments ...any) error {
	return newError(fasthttp.StatusNotImplemented, "NotImplemented", "%s is not supported", fmt.Sprintf(format, arguments...))
}

var (
	errAccessDenied       = newAccessDenied("the request needs the signature of the bucket's tenant")
	errScopeMissing       = newAccessDenied("the key's scopes do not include this operation")
	errPreconditionFailed = newError(fasthttp.StatusPreconditionFailed, "PreconditionFailed", "a condition of the request is false")
	errInvalidRange       = newError(fasthttp.StatusRequestedRangeNotSatisfiable, "InvalidRange", "the range is malformed or lies outside the object")
	errInvalidPart        = newError(fasthttp.StatusBadRequest, "InvalidPart", "a listed part was not uploaded, or has another ETag or checksum")
)

var tableErrors = map[error]*apiError{
	names.ErrBucketNotFound:     newError(fasthttp.StatusNotFound, "NoSuchBucket", "the bucket does not exist"),
	names.ErrBucketExists:       newError(fasthttp.StatusConflict, "BucketAlreadyExists", "another tenant has a bucket of this name"),
	names.ErrBucketNotEmpty:     newError(fasthttp.StatusConflict, "BucketNotEmpty", "the bucket has objects"),
	names.ErrObjectNotFound:     newError(fasthttp.StatusNotFound, "NoSuchKey", "the key does not exist"),
	names.ErrUploadNotFound:     newError(fasthttp.StatusNotFound, "NoSuchUpload", "the multipart upload does not exist, or was completed or aborted"),
	names.ErrPreconditionFailed: errPreconditionFailed,
	protocol.ErrNamesLost:       newError(fasthttp.StatusServiceUnavailable, codeUnavailable, "%v", protocol.ErrNamesLost),
	names.ErrTableFull:          newError(fasthttp.StatusInsufficientStorage, "InsufficientStorage", "the name table is full"),
}

// classifyError makes every internal failure retryable. Only the table's answer gives a 404.
func (a *API) classifyError(op gateway.Operation, err error) *apiError {
	if classified, isClassified := errors.AsType[*apiError](err); isClassified {
		return classified
	}
	for cause, classified := range tableErrors {
		if errors.Is(err, cause) {
			return classified
		}
	}
	if errors.Is(err, names.ErrInvalidArgument) {
		return newError(fasthttp.StatusBadRequest, "InvalidArgument", "%v", err)
	}
	if _, isSourceErr := errors.AsType[*s3source.Error](err); isSourceErr { // its text may name the source's host
		return newError(fasthttp.StatusServiceUnavailable, codeUnavailable, "the bucket is being migrated, and its source has not answered correctly")
	}
	common := a.server.ClassifyError(op, err)
	status, code := fasthttp.StatusServiceUnavailable, codeUnavailable
	switch common.Code {
	case "overloaded", "throttled":
		status, code = common.Status, codeSlowDown
	case "link_down":
		// The table's groups also withhold a confirmation while the link is up, as when no gateway can write its name log.
		if _, isPending := errors.AsType[*names.PendingWriteError](err); isPending {
			return newError(status, code, `the name table cannot make the change durable in both sites; see "haystore status"`)
		}
	case "forbidden":
		status, code = common.Status, "AccessDenied"
	case "quota_exceeded":
		status, code = common.Status, "QuotaExceeded"
	case "client_gone":
		status = common.Status
	case "request_timeout":
		status, code = fasthttp.StatusBadRequest, "RequestTimeout"
	case "too_large":
		status, code = fasthttp.StatusBadRequest, "EntityTooLarge"
	case "headers_too_large":
		status, code = fasthttp.StatusBadRequest, "RequestHeaderSectionTooLarge"
	case "malformed_request", "partial_body":
		status, code = fasthttp.StatusBadRequest, "InvalidRequest"
	}
	return newError(status, code, "%s", common.Message)
}

func (e *apiError) isRetryable() bool {
	return e.Code == codeSlowDown || e.Code == codeUnavailable
}

// RespondError implements frontend.API.
func (a *API) RespondError(http *fasthttp.RequestCtx, op gateway.Operation, err error) {
	classified := a.classifyError(op, err)
	if classified.isRetryable() {
		frontend.AddErrorHeaders(http, a.server.ClassifyError(op, err))
	}
	encoded := encodeXML(xml.Name{Local: "Error"}, struct {
		Code, Message string
		RequestID     string `xml:"RequestId"`
	}{classified.Code, classified.Message, string(frontend.AssignRequestID(http))})
	sendDocument(http, classified.Status, xmlMediaType, &documentBody{encoded: encoded})
}
