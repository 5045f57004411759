package s3

import (
	"io"

	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// A request holds memory for its documents only while the gateway works on them. The bytes that wait for a slow client
// are in the spool.
const (
	// maxUnchargedBytes is comparable to a connection's buffers. It covers the response to any write of one object.
	maxUnchargedBytes = 16 << 10
	// These cover one item of a listing, from its row to its XML. Only an upload keeps its attributes.
	listedObjectBytes, listedUploadBytes, listedPartBytes = 8 << 10, 24 << 10, 1 << 10
	// decodedElementBytes covers what an element, of at least minElementBytes, adds to a decoded document.
	decodedElementBytes, minElementBytes = 128, len("<a/>")
)

func (r *request) getMemoryPool() *memory.Pool {
	if r.operation.IsWrite() {
		return r.writeMemory
	}
	return r.readMemory
}

// reserveMemory waits for byteCount bytes, which the request holds until its handler returns. Its first reservation
// must cover any later one, since two requests could otherwise wait for each other.
func (r *request) reserveMemory(byteCount int) (err error) {
	if byteCount > maxUnchargedBytes && r.documentMemory.GetSize() == 0 {
		r.documentMemory, err = r.getMemoryPool().Acquire(r.ctx, byteCount, memory.BurstTimeout)
	}
	return err
}

// receiveDocument returns a body of at most capacity bytes, and reserves the memory for its decoding.
func (r *request) receiveDocument(body io.Reader, capacity int) ([]byte, error) {
	if capacity <= maxUnchargedBytes {
		return io.ReadAll(body)
	}
	// Without a spool, the body arrives in the reserved memory.
	if file, err := r.server.Objects.Spool.CreateFile(capacity + 1); err == nil { // the further byte lets body reach its end
		defer file.Close()
		if err := file.FillFrom(body); err != nil {
			return nil, err
		}
		body, capacity = io.MultiReader(file, body), file.GetSize()
	}
	byteCount := 4*capacity + decodedElementBytes*min(capacity/minElementBytes, maxElementCount)
	if r.hasParameter("uploadId") {
		byteCount += names.MaxPartNumber * listedPartBytes
	}
	if err := r.reserveMemory(byteCount); err != nil {
		return nil, err
	}
	return io.ReadAll(body)
}

// documentBody is an httpserver.Body that moves to the spool if its client is slow while memory is short.
type documentBody struct {
	encoded []byte
	grant   memory.Grant
	spool   *spool.Spool
	// spooled, unless nil, replaces encoded. ReadPieces has returned its bytes before offset, the last of them in block.
	spooled *spool.File
	offset  int
	block   buffer.Ref
}

// newDocumentBody never fails, since the request may have changed data. Its reservation has bounded encoded.
func (r *request) newDocumentBody(encoded []byte) *documentBody {
	body := &documentBody{encoded: encoded, spool: r.server.Objects.Spool}
	if len(encoded) > maxUnchargedBytes {
		body.grant = r.getMemoryPool().ForceAcquire(cap(encoded))
	}
	return body
}

func (b *documentBody) ReadPieces() (_ [][]byte, err error) {
	if b.spooled == nil {
		return [][]byte{b.encoded}, nil
	}
	b.block.Release()
	b.block, err = b.spooled.ReadBlockAt(b.offset)
	b.offset += len(b.block.Bytes)
	return [][]byte{b.block.Bytes}, err
}

func (b *documentBody) SpillToSpool(unsentLength int) bool {
	if !b.grant.IsContended() {
		return false
	}
	file, err := b.spool.WriteDownloadFile(b.encoded[len(b.encoded)-unsentLength:])
	if err == nil {
		b.spooled, b.encoded = file, nil
		b.grant.Release()
	}
	return err == nil
}

func (b *documentBody) Close() {
	b.grant.Release()
	b.block.Release()
	if b.spooled != nil {
		b.spooled.Close()
	}
}
