package bench

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// ErrWrongAnswer marks an answer that breaks a promise, as opposed to a failed request.
var ErrWrongAnswer = errors.New("wrong answer")

var (
	errInFlightLimit = errors.New("in-flight limit")
	errNoServer      = errors.New("no eligible server")
)

func isDisconnect(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// GetErrorKind maps an error to one of a bounded set of names.
func GetErrorKind(err error) string {
	if status, ok := errors.AsType[StatusError](err); ok {
		return status.Error()
	}
	if networkError, ok := errors.AsType[net.Error](err); ok && networkError.Timeout() {
		return "timeout"
	}
	for _, known := range []error{errInFlightLimit, errNoServer, syscall.ECONNREFUSED, syscall.EMFILE, syscall.EADDRNOTAVAIL} {
		if errors.Is(err, known) {
			return known.Error()
		}
	}
	if isDisconnect(err) {
		return "connection closed"
	}
	return "other"
}
