package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// RunDeletes deletes the remembered objects in a closed loop for the configured duration, and starts over after the last one.
func (g *Generator) RunDeletes(ctx context.Context) *Result {
	recorder, objects := newRecorder(g.config, 0, time.Now()), g.workload.listObjects()
	var deleteCount atomic.Int64
	var clients sync.WaitGroup
	for range g.config.Concurrency {
		clients.Go(func() {
			for start := time.Now(); start.Before(recorder.end) && ctx.Err() == nil; start = time.Now() {
				deleted := objects[int(deleteCount.Add(1))%len(objects)]
				recorder.recordOutcome(Delete, start, 0, outcome{err: g.deleteObject(g.router, deleted)})
			}
		})
	}
	clients.Wait()
	return recorder.result
}
