package objects

import (
	"errors"
	"io"
	"net"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/memory"
)

// uploadOverhead is charged besides the content, so that the limiters bound tiny uploads too.
const uploadOverhead = 16 << 10

// receivedNeedle is a record builder with its share of the upload memory.
type receivedNeedle struct {
	builder *needle.RecordBuilder
	memory  memory.Grant
}

// release may be repeated.
func (r *receivedNeedle) release() {
	if r != nil {
		r.builder.Release()
		r.memory.Release()
	}
}

// receiveNeedle reads source up to capacity bytes, and reports whether the body goes on.
//
// A client may be slow, so bytes arrive in memory only while half of it stays free for appends. Otherwise they arrive in
// the spool, and take memory once they are complete.
func (u *Upload) receiveNeedle(source io.Reader, capacity int, mediaType string) (_ *receivedNeedle, hasMore bool, err error) {
	pool := u.service.uploadMemory.SelectForContent(capacity)
	grant, isGranted := pool.TryAcquireSpare(u.ctx, capacity+uploadOverhead)
	if !isGranted {
		maxWait := u.maxWait
		if file, err := u.service.Spool.CreateFile(capacity); err == nil {
			defer file.Close()
			if err := file.FillFrom(source); err != nil {
				return nil, false, err
			}
			// The next byte may be slow too. The second Peek then needs no wait.
			if _, err := u.input.Peek(1); err != nil && !errors.Is(err, io.EOF) {
				return nil, false, err
			}
			source, capacity, maxWait = file, file.GetSize(), 0
		}
		if len(u.stored) > 0 {
			maxWait = 0 // a refusal would waste the stored parts
		}
		stopWatching := u.failOnOutage()
		grant, err = pool.AcquireForClient(u.ctx, capacity+uploadOverhead, maxWait)
		if stopWatching(); err != nil {
			return nil, false, err
		}
	}
	received := &receivedNeedle{builder: needle.NewRecordBuilder(capacity, mediaType), memory: grant}
	if err = u.GetFailure(); err == nil {
		err = received.builder.FillContent(source, capacity)
	}
	if err == nil {
		_, err = u.input.Peek(1)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		received.release()
		return nil, false, err
	}
	return received, err == nil, nil
}

// drainContent returns a reader of the content, which releases r at its end.
func (r *receivedNeedle) drainContent() io.Reader {
	return &contentReader{received: r, pieces: r.builder.ListContent()}
}

type contentReader struct {
	received *receivedNeedle
	pieces   net.Buffers
}

func (c *contentReader) Read(destination []byte) (int, error) {
	count, err := c.pieces.Read(destination)
	if err != nil {
		c.received.release()
	}
	return count, err
}
