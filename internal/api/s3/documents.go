package s3

import (
	"io"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

// Documents are the bodies that are not objects, and are held in memory whole.
const (
	// documentPoolBytes bounds those of all requests, and separately those of all responses.
	documentPoolBytes = 32 << 20
	// maxUnchargedBytes is comparable to a connection's buffers. It covers the response to any write of one object.
	maxUnchargedBytes = 16 << 10
)

var errDocumentMemory = errcode.Errorf(errcode.Busy, "XML bodies in progress exceed %d bytes", documentPoolBytes)

// reservation is a share of a pool. The zero value holds nothing.
type reservation struct {
	pool      *semaphore.Weighted
	byteCount int64
}

func reserveMemory(pool *semaphore.Weighted, byteCount int64) (reservation, error) {
	switch {
	case byteCount <= maxUnchargedBytes:
		return reservation{}, nil
	case !pool.TryAcquire(byteCount):
		return reservation{}, errDocumentMemory
	}
	return reservation{pool, byteCount}, nil
}

// Close releases the memory.
func (r reservation) Close() {
	if r.pool != nil {
		r.pool.Release(r.byteCount)
	}
}

// readDocument returns the verified body. It may be called once, and its memory is charged until the handler returns.
func (r *request) readDocument(limit int64) ([]byte, error) {
	body, err := r.openPayload(limit)
	if err != nil {
		return nil, err
	}
	body.checkFinalSize = func(int64) error { return r.checkCredential() }
	if body.size >= 0 {
		limit = body.size
	}
	if r.documentMemory, err = reserveMemory(r.requestMemory, limit); err != nil {
		return nil, err
	}
	return io.ReadAll(body)
}

// documentBody is an httpserver.Body of one piece.
type documentBody struct {
	reservation
	encoded []byte
}

func (b documentBody) ReadPieces() ([][]byte, error) { return [][]byte{b.encoded}, nil }
func (documentBody) SpillToSpool(int) bool           { return false }

func sendDocument(http *fasthttp.RequestCtx, status int, mediaType string, body documentBody) {
	frontend.SetDocumentHeader(http, status, mediaType)
	httpserver.SetBody(http, body, int64(len(body.encoded)))
}

func (r *request) respondDocument(mediaType string, encoded []byte) error {
	reserved, err := reserveMemory(r.responseMemory, int64(len(encoded)))
	if err == nil {
		sendDocument(r.http, fasthttp.StatusOK, mediaType, documentBody{reserved, encoded})
	}
	return err
}
