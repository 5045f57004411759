package s3

import (
	"bytes"
	"fmt"
	"io"

	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// A request holds memory for its documents only while the gateway works on them. The bytes that wait for a slow client
// are in the spool, or in a bodyBuffer.
const (
	// maxUnchargedBytes is comparable to a connection's buffers. It covers the response to any write of one object.
	maxUnchargedBytes = 16 << 10
	// These cover one item of a listing, from its row to its XML. Only an upload keeps its attributes and tags.
	listedObjectBytes, listedUploadBytes, listedPartBytes = 8 << 10, 36 << 10, 1 << 10
	// decodedElementBytes covers what an element, of at least minElementBytes, adds to a decoded document.
	decodedElementBytes, minElementBytes = 128, len("<a/>")
)

var errBodyMemoryExhausted = fmt.Errorf("the spool is unavailable, and resource s3_body_memory is %w", limiter.ErrOverloaded)

func (r *request) getMemoryPool() *memory.Pool {
	if r.operation.IsWrite() {
		return r.writeMemory
	}
	return r.readMemory
}

func (r *request) getShareKey() shareKey { return shareKey{r.getMemoryPool(), r.credential.Tenant} }

// reserveMemory waits for byteCount bytes, which the request holds until its handler returns. Its first reservation
// must cover any later one, since two requests could otherwise wait for each other.
func (r *request) reserveMemory(byteCount int) (err error) {
	if byteCount <= maxUnchargedBytes || r.documentMemory.GetSize() > 0 {
		return nil
	}
	if r.documentMemory, err = r.getMemoryPool().Acquire(r.ctx, byteCount, memory.BurstTimeout); err != nil {
		return err
	}
	// The tenant's earlier requests may have filled its share during the wait.
	if err = r.shares.checkShare(r.getShareKey()); err != nil {
		r.documentMemory.Release()
	}
	return err
}

// receiveDocument returns a body of at most capacity bytes, and reserves the memory for its decoding.
func (r *request) receiveDocument(body io.Reader, capacity int) ([]byte, error) {
	if capacity <= maxUnchargedBytes {
		return io.ReadAll(body)
	}
	if file, err := r.server.Objects.Spool.CreateFile(capacity + 1); err == nil { // the further byte lets body reach its end
		defer file.Close()
		if err := file.FillFrom(body); err != nil {
			return nil, err
		}
		body, capacity = io.MultiReader(file, body), file.GetSize()
	} else {
		received := bodyBuffer{pool: r.bodyMemory, capacity: capacity}
		defer received.grant.Release()
		if _, err := io.Copy(&received, body); err != nil {
			return nil, err
		}
		body, capacity = bytes.NewReader(received.content), len(received.content)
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

// bodyBuffer replaces a full or hung spool. It is charged as the bytes arrive, so a stalled client holds at most twice
// what it has sent. It never waits, since the holders of the pool would wait for each other.
type bodyBuffer struct {
	pool     *memory.Pool
	capacity int
	content  []byte
	grant    memory.Grant
}

func (b *bodyBuffer) Write(data []byte) (int, error) {
	if size := len(b.content) + len(data); size > cap(b.content) {
		grant, isGranted := b.pool.TryAcquire(max(size, min(2*cap(b.content), b.capacity)), 0)
		if !isGranted {
			return 0, errBodyMemoryExhausted
		}
		b.content = append(make([]byte, 0, grant.GetSize()), b.content...)
		b.grant.Release()
		b.grant = grant
	}
	b.content = append(b.content, data...)
	return len(data), nil
}

// documentBody is an httpserver.Body that moves to the spool if its client is slow while memory is short.
type documentBody struct {
	encoded []byte
	grant   memory.Grant
	spool   *spool.Spool
	// shares counts grant, and failedSpillCount, which is at most 1, under shareKey.
	shares           *responseShares
	shareKey         shareKey
	failedSpillCount int
	// spooled, unless nil, replaces encoded. ReadPieces has returned its bytes before offset, the last of them in block.
	spooled *spool.File
	offset  int
	block   buffer.Ref
}

// newDocumentBody never fails, since the request may have changed data. Its reservation has bounded encoded.
func (r *request) newDocumentBody(encoded []byte) *documentBody {
	body := &documentBody{encoded: encoded, spool: r.server.Objects.Spool, shares: &r.shares, shareKey: r.getShareKey()}
	if len(encoded) > maxUnchargedBytes {
		body.grant = r.getMemoryPool().ForceAcquire(cap(encoded))
		body.shares.addUsage(body.shareKey, body.grant.GetSize(), 0)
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
		b.releaseMemory()
	} else if b.failedSpillCount == 0 {
		b.failedSpillCount = 1
		b.shares.addUsage(b.shareKey, 0, 1)
	}
	return err == nil
}

func (b *documentBody) releaseMemory() {
	if byteCount := b.grant.GetSize(); byteCount > 0 {
		b.shares.addUsage(b.shareKey, -byteCount, -b.failedSpillCount)
		b.grant.Release()
	}
}

func (b *documentBody) Close() {
	b.releaseMemory()
	b.block.Release()
	if b.spooled != nil {
		b.spooled.Close()
	}
}
