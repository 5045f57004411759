package namedobjects

import (
	"context"
	"errors"
	"log/slog"
	"slices"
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

// pendingBinding is also a record of queueFile.
type pendingBinding struct {
	ID    objectid.ID
	Write names.PendingWrite
}

// Resolver cancels the writes whose outcome a request has not learned, and discards the objects of those without effect.
type Resolver struct {
	table         *names.Client
	discardObject func(context.Context, objectid.ID)
	logger        *slog.Logger
	// file is nil without LoadQueue.
	file *queueFile

	mutex           sync.Mutex
	queue           []pendingBinding
	queued, changed wakeup.Signal
}

// NewResolver returns a resolver, which needs Run.
func NewResolver(table *names.Client, discardObject func(context.Context, objectid.ID), logger *slog.Logger) *Resolver {
	return &Resolver{table: table, discardObject: discardObject, logger: logger, queued: wakeup.NewSignal(), changed: wakeup.NewSignal()}
}

// AddBinding takes an object and the failed write that would bind it. It does not block.
func (r *Resolver) AddBinding(id objectid.ID, write *names.PendingWriteError) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queue) >= maxPendingBindings {
		r.logger.Warn("too many writes of names are pending; the object may stay without a name", "needle", id.Needle.String())
		return
	}
	r.queue = append(r.queue, pendingBinding{id, write.Write})
	r.queued.Notify()
	r.changed.Notify()
}

func (r *Resolver) copyQueue(maxCount int) []pendingBinding {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.queue[:min(len(r.queue), maxCount)])
}

func (r *Resolver) removeBindings(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = r.queue[count:]
	r.changed.Notify()
}

// Run resolves until ctx ends.
func (r *Resolver) Run(ctx context.Context) {
	var mirror sync.WaitGroup
	defer mirror.Wait()
	if r.file != nil {
		mirror.Go(func() { r.mirrorQueue(ctx) })
	}
	for ctx.Err() == nil {
		batch := r.copyQueue(resolverWorkerCount)
		if len(batch) == 0 {
			r.queued.WaitIndefinitely(ctx)
		}
		var workers sync.WaitGroup
		for _, binding := range batch {
			workers.Go(func() { r.resolveBinding(ctx, binding) })
		}
		if workers.Wait(); ctx.Err() == nil {
			r.removeBindings(len(batch))
		}
	}
}

func (r *Resolver) resolveBinding(ctx context.Context, binding pendingBinding) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, resolverRetryDelay) {
		switch hasEffect, err := r.table.CancelWrite(ctx, binding.Write); {
		case errors.Is(err, names.ErrReceiptLost):
			r.logger.Warn("the outcome of a write of a name is lost; the object may stay without a name", "needle", binding.ID.Needle.String())
			return
		case err == nil:
			if !hasEffect {
				r.discardObject(ctx, binding.ID)
			}
			return
		}
	}
}
