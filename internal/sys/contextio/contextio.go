// Package contextio lets a context interrupt a reader that has no deadline.
package contextio

import (
	"context"
	"io"
)

const maxReadSize = 256 << 10

type reader struct {
	ctx    context.Context
	source io.Reader
	// buffer takes the reads of source, since an abandoned one must not write to the caller's memory.
	buffer []byte
}

// NewReader returns a reader that fails as soon as ctx ends. A Read of source that is blocked then stays in its
// goroutine until source is closed.
func NewReader(ctx context.Context, source io.Reader) io.Reader {
	return &reader{ctx: ctx, source: source}
}

func (r *reader) Read(destination []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	size := min(len(destination), maxReadSize)
	if len(r.buffer) < size {
		r.buffer = make([]byte, size)
	}
	var count int
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		count, err = r.source.Read(r.buffer[:size])
	}()
	select {
	case <-done:
		return copy(destination, r.buffer[:count]), err
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}
