package named

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	maxPendingBindings  = 1 << 16
	resolverWorkerCount = 16
	resolverRetryDelay  = time.Second
)

type pendingBinding struct {
	id    objectid.ID
	write *names.PendingWriteError
}

// Resolver cancels the writes whose outcome a request has not learned, and discards the objects of those without effect.
// Its queue is in memory.
type Resolver struct {
	table         *names.Client
	discardObject func(context.Context, objectid.ID)
	logger        *slog.Logger

	mutex  sync.Mutex
	queue  []pendingBinding
	queued wakeup.Signal
}

// NewResolver returns a resolver, which needs Run.
func NewResolver(table *names.Client, discardObject func(context.Context, objectid.ID), logger *slog.Logger) *Resolver {
	return &Resolver{table: table, discardObject: discardObject, logger: logger, queued: wakeup.NewSignal()}
}

// AddBinding takes an object and the failed write that would bind it. It does not block.
func (r *Resolver) AddBinding(id objectid.ID, write *names.PendingWriteError) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queue) >= maxPendingBindings {
		r.logger.Warn("too many writes of names are pending; the object may stay without a name", "needle", id.Needle.String())
		return
	}
	r.queue = append(r.queue, pendingBinding{id, write})
	r.queued.Notify()
}

func (r *Resolver) takeBatch() (batch []pendingBinding) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := min(len(r.queue), resolverWorkerCount)
	batch, r.queue = r.queue[:count:count], r.queue[count:]
	return batch
}

// Run resolves until ctx ends.
func (r *Resolver) Run(ctx context.Context) {
	for ctx.Err() == nil {
		batch := r.takeBatch()
		if len(batch) == 0 {
			r.queued.WaitIndefinitely(ctx)
		}
		var workers sync.WaitGroup
		for _, binding := range batch {
			workers.Go(func() { r.resolveBinding(ctx, binding) })
		}
		workers.Wait()
	}
}

func (r *Resolver) resolveBinding(ctx context.Context, binding pendingBinding) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, resolverRetryDelay) {
		switch hasEffect, err := r.table.CancelWrite(ctx, binding.write); {
		case errors.Is(err, names.ErrReceiptLost):
			r.logger.Warn("the outcome of a write of a name is lost; the object may stay without a name", "needle", binding.id.Needle.String())
			return
		case err == nil:
			if !hasEffect {
				r.discardObject(ctx, binding.id)
			}
			return
		}
	}
}
