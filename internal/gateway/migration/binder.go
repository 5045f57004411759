package migration

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/gateway/names"
)

// bindDelay is how long a copy's row waits for others. A write of the table costs about as much CPU time as a small upload.
const bindDelay = 25 * time.Millisecond

// binder joins the rows of concurrent copies with distinct names into batches.
type binder struct {
	table  Table
	bucket names.Bucket

	mutex sync.Mutex
	// open is nil until a copy starts the next batch.
	open *bindBatch
}

type bindBatch struct {
	copies []Copy
	// results is set before isDone is closed.
	results []error
	isDone  chan struct{}
}

// bindCopy is Table.BindCopies for one copy. The batch runs under the ctx of its first one.
func (b *binder) bindCopy(ctx context.Context, copied Copy) error {
	b.mutex.Lock()
	if b.open == nil {
		b.open = &bindBatch{isDone: make(chan struct{})}
	}
	batch, index := b.open, len(b.open.copies)
	batch.copies = append(batch.copies, copied)
	b.mutex.Unlock()
	if index == 0 {
		time.Sleep(bindDelay)
		b.mutex.Lock()
		b.open = nil
		b.mutex.Unlock()
		batch.results = b.table.BindCopies(ctx, b.bucket, batch.copies...)
		close(batch.isDone)
	}
	<-batch.isDone
	return batch.results[index]
}
