package bench

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

// deleteVisibilityLimit is how long after its acknowledged delete an object may still be served.
const deleteVisibilityLimit = 60 * time.Second

// maxSingleSegmentSize is the largest object that is verified whole before its headers, so that no delete ends its download.
const maxSingleSegmentSize = 6 << 20

// localRetryDelay follows an attempt that sent nothing. Repeating it at once would load only the generator.
const localRetryDelay = 250 * time.Millisecond

// outcome is what one operation achieved.
type outcome struct {
	err       error
	byteCount int64
	// server received the request, or is nil.
	server *Server
	// isUnrouted marks a read that did not take the configured route.
	isUnrouted bool
	isCold     bool
	isRetried  bool
}

// executeWithRetries starts no retry after end.
func (g *Generator) executeWithRetries(op operation, end time.Time) outcome {
	for retryCount := 0; ; retryCount++ {
		result := g.executeOperation(op)
		if result.err == nil || errors.Is(result.err, ErrWrongAnswer) || retryCount >= g.config.RetryCount || time.Now().After(end) {
			result.isRetried = retryCount > 0
			return result
		}
		if errors.Is(result.err, errNoServer) || errors.Is(result.err, syscall.EMFILE) {
			time.Sleep(localRetryDelay)
		}
	}
}

func (g *Generator) executeOperation(op operation) outcome {
	switch op.class {
	case ImageUpload, ClipUpload:
		servers := gatewayTracker{router: g.router}
		uploaded, err := g.uploadObject(&servers, op.length)
		if err == nil {
			g.workload.addObject(uploaded)
		}
		return outcome{err: err, byteCount: g.config.scaleSize(op.length), server: servers.gateway}
	case Delete:
		servers := gatewayTracker{router: g.router}
		err := g.deleteObject(&servers, op.object)
		return outcome{err: err, server: servers.gateway}
	}
	server, isRouted, err := g.router.pickForRead(op.object.Reference, op.coldSite)
	if err != nil {
		return outcome{err: err}
	}
	byteCount, err := readObject(server, op, g.readHeader)
	if err != nil {
		err = fmt.Errorf("%s of %s%s: %w", op.class, server.URL, op.object.Path, err)
	}
	return outcome{err: err, byteCount: byteCount, server: server, isUnrouted: !isRouted, isCold: op.coldSite != nil}
}

func (g *Generator) uploadObject(servers Servers, size int64) (*object, error) {
	payload := newPayload(size)
	payload.isScaledClip, payload.Size = payload.IsClip(), g.config.scaleSize(size)
	payload.isCompressible = g.config.IsCompressible
	reference, err := g.target.Upload(servers, payload)
	if err != nil {
		return nil, err
	}
	return &object{Reference: reference, payload: payload}, nil
}

func (g *Generator) deleteObject(servers Servers, deleted *object) error {
	deleted.isDeleteStarted.Store(true)
	err := g.target.Delete(servers, deleted.Reference)
	if err == nil {
		deleted.deleteTime.CompareAndSwap(nil, new(time.Now()))
	} else if errors.Is(err, StatusError(http.StatusNotFound)) {
		return fmt.Errorf("%w: status 404 for the delete of %s, which was issued", ErrWrongAnswer, deleted.Path)
	}
	return err
}

// readObject sends a read, verifies the answer and returns the number of object bytes received.
func readObject(server *Server, op operation, header string) (int64, error) {
	request := Request{Method: http.MethodGet, Path: op.object.Path, Header: header}
	body := verifier{payload: op.object.payload, offset: op.offset, end: op.offset + op.length}
	expectedStatus := http.StatusOK
	switch op.class {
	case Head:
		request.Method, body.end = http.MethodHead, 0
	case RangeRead:
		request.Header += fmt.Sprintf("Range: bytes=%d-%d\r\n", body.offset, body.end-1)
		expectedStatus = http.StatusPartialContent
	}
	deleteTime := op.object.deleteTime.Load()
	mustBeAbsent := deleteTime != nil && time.Since(*deleteTime) > deleteVisibilityLimit

	var status int
	var serverError limitedBuffer
	err := server.send(request, func(header *fasthttp.ResponseHeader) (io.Writer, error) {
		if status = header.StatusCode(); status >= http.StatusInternalServerError {
			return &serverError, nil
		} else if status != expectedStatus {
			return io.Discard, nil
		}
		return &body, checkHeader(header, op)
	})
	switch {
	case status == expectedStatus && mustBeAbsent:
		err = fmt.Errorf("%w: served %v after its delete", ErrWrongAnswer, time.Since(*deleteTime).Round(time.Second))
	case status == expectedStatus && err == nil && body.offset != body.end:
		err = fmt.Errorf("%w: complete body ends at offset %d, expected %d", ErrWrongAnswer, body.offset, body.end)
	case status == expectedStatus && isDisconnect(err) && op.object.isDeleteStarted.Load() && op.object.payload.Size > maxSingleSegmentSize:
		err = nil // the delete has overtaken the download
	case status == expectedStatus, status == 0:
	case status == http.StatusNotFound && op.object.isDeleteStarted.Load():
	case status == http.StatusNotFound, status == http.StatusRequestedRangeNotSatisfiable, status/100 == 2:
		err = fmt.Errorf("%w: status %d, expected %d", ErrWrongAnswer, status, expectedStatus)
	default:
		err = fmt.Errorf("%w: %.500q", StatusError(status), serverError)
	}
	return body.offset - op.offset, err
}

func checkHeader(header *fasthttp.ResponseHeader, op operation) error {
	payload := op.object.payload
	if length := int64(header.ContentLength()); length != op.length {
		return fmt.Errorf("%w: Content-Length is %d, expected %d", ErrWrongAnswer, length, op.length)
	}
	if contentType := header.ContentType(); string(contentType) != payload.ContentType {
		return fmt.Errorf("%w: Content-Type is %q, expected %q", ErrWrongAnswer, contentType, payload.ContentType)
	}
	if op.class == RangeRead {
		expected := fmt.Sprintf("bytes %d-%d/%d", op.offset, op.offset+op.length-1, payload.Size)
		if actual := header.Peek("Content-Range"); string(actual) != expected {
			return fmt.Errorf("%w: Content-Range is %q, expected %q", ErrWrongAnswer, actual, expected)
		}
	}
	return nil
}
