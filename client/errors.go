package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Test for these errors with errors.Is.
var (
	// ErrNotFound means that the object is deleted or expired, or that its ID was never issued. It is final, except as
	// docs/use/guarantees.md describes for wrong clocks and old disks.
	ErrNotFound = errors.New("object not found")
	// ErrUnavailable means that every attempt failed. The call may succeed later.
	ErrUnavailable = errors.New("cluster unavailable")
	// ErrUnauthorized means that the token is missing or does not permit the call.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrConflict means that an idempotency key or an upload URL was used for another object.
	ErrConflict = errors.New("idempotency key or upload URL is already used")
	// ErrTooLarge means that the upload exceeds the cluster's size limit.
	ErrTooLarge = errors.New("object too large")
	// ErrChecksum means that bytes changed on the way. Discard what was read.
	ErrChecksum = errors.New("checksum mismatch")
	// ErrInvalidID means that the text is not an object ID.
	ErrInvalidID = errors.New("invalid object ID")
	// ErrInvalidRange means that the range starts outside the object, or is empty.
	ErrInvalidRange = errors.New("invalid range")
)

// codeDigestMismatch refuses an upload whose bytes changed on the way.
const codeDigestMismatch = "digest_mismatch"

var errForeignNotFound = errors.New("is it the base URL of a haystore gateway?")

// errHintNotFound is how the holder of a deleted object answers, but also a gateway of another cluster.
var errHintNotFound = errors.New("a location hint answered 404")

var errorsByStatus = map[int]error{
	http.StatusConflict:                     ErrConflict,
	http.StatusUnprocessableEntity:          ErrConflict,
	http.StatusNotFound:                     ErrNotFound,
	http.StatusUnauthorized:                 ErrUnauthorized,
	http.StatusForbidden:                    ErrUnauthorized,
	http.StatusRequestEntityTooLarge:        ErrTooLarge,
	http.StatusRequestedRangeNotSatisfiable: ErrInvalidRange,
}

// StatusError is an error response from a gateway. Get it with errors.As.
type StatusError struct {
	GatewayURL string
	StatusCode int
	// Code and Message come from the response, and may be empty.
	Code, Message string
	// RetryAfter is how long the gateway asked the client to wait, or 0.
	RetryAfter time.Duration

	// isKeyUnused is set if no attempt has recorded an object under the refused idempotency key.
	isKeyUnused bool
}

func (e *StatusError) Error() string {
	text := fmt.Sprintf("%s answered %d %s", e.GatewayURL, e.StatusCode, http.StatusText(e.StatusCode))
	if e.Message != "" {
		text += ": " + e.Message
	}
	return text
}

// Unwrap returns the package's error for the status, or nil.
func (e *StatusError) Unwrap() error {
	if e.Code == codeDigestMismatch {
		return ErrChecksum
	}
	return errorsByStatus[e.StatusCode]
}

// readFailure returns a StatusError only if the response is the cluster's. A location hint can lead to any server, and a
// proxy or a wrong path can answer 404 too. Their errors are retryable.
func readFailure(gateway gateway, method string, response *http.Response) error {
	err := readStatusError(gateway.url, response)
	isGatewayNotFound := err.Code == "not_found" ||
		method == http.MethodHead && strings.HasPrefix(response.Header.Get("Content-Type"), "application/json")
	switch {
	case gateway.isHint && err.StatusCode == http.StatusNotFound && isGatewayNotFound:
		return errHintNotFound
	case gateway.isHint && !isRetryable(err):
		return errors.New("location hint " + err.Error())
	case err.StatusCode == http.StatusNotFound && !isGatewayNotFound:
		return fmt.Errorf("%s; %w", err.Error(), errForeignNotFound)
	}
	return err
}

func readStatusError(gatewayURL string, response *http.Response) *StatusError {
	var body struct {
		Code, Message string
		IsKeyUnused   bool `json:"key_unused"`
	}
	encoded, _ := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	_ = json.Unmarshal(encoded, &body) // a proxy's error page is not JSON, and the status is enough
	err := &StatusError{GatewayURL: gatewayURL, StatusCode: response.StatusCode, Code: body.Code, Message: body.Message, isKeyUnused: body.IsKeyUnused}
	if err.Code == "" && response.Header.Get("Haystore-Overloaded") != "" { // a response to HEAD has no body
		err.Code = codeOverloaded
	}
	retryAfter := response.Header.Get("Retry-After")
	if seconds, parseError := strconv.ParseUint(retryAfter, 10, 32); parseError == nil {
		err.RetryAfter = time.Duration(seconds) * time.Second
	} else if instant, parseError := http.ParseTime(retryAfter); parseError == nil {
		err.RetryAfter = max(0, time.Until(instant))
	}
	return err
}

// finalError marks a failure that another attempt cannot fix.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

func isRetryable(err error) bool {
	if _, isFinal := errors.AsType[finalError](err); isFinal {
		return false
	}
	status, isStatus := errors.AsType[*StatusError](err)
	return !isStatus || status.StatusCode >= http.StatusInternalServerError || status.Code == codeDigestMismatch ||
		status.StatusCode == http.StatusTooManyRequests || status.StatusCode == http.StatusRequestTimeout
}
