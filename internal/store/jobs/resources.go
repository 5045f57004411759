package jobs

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/store/source"
)

// MinMemory admits a job that encodes a whole narrow stripe of the largest needles.
const MinMemory = 99 << 20

// getMaxMemory is MinMemory for any width.
func getMaxMemory(width int) int64 { return MinMemory * int64(width) / cluster.NarrowWidth }

// jobResources bounds the jobs of one priority class. Their memory has no reserve, since no request waits for a job.
type jobResources struct {
	slots  *semaphore.Weighted
	memory *memory.Pool
	// linkThrottle is set only for resyncs.
	linkThrottle *linkThrottle
}

func newJobResources(name string, options Options) jobResources {
	return jobResources{
		slots:  semaphore.NewWeighted(int64(options.MaxJobs)),
		memory: options.Memory.AddPool(memory.Options{Name: name + "_memory", Limit: memory.Unlimited, Registerer: options.Registerer}),
	}
}

// acquireJobMemory returns the memory of a job, and how many windows may wait for each target. If memory is short, the
// job neither reads nor produces ahead.
func acquireJobMemory(ctx context.Context, pool *memory.Pool, planned *plan, sources *source.Set) (_ memory.Grant, depth int, _ error) {
	estimateBytes := func(depth int) int {
		byteCount := sources.EstimateWindowMemory(planned.indexes)
		for _, target := range planned.job.Targets {
			byteCount += min(int64(depth+1)*source.WindowBytes, getAreaBytes(planned.getIndexes(planned.getInfo(target))))
		}
		return int(byteCount)
	}
	if grant, isGranted := pool.TryAcquireSpare(ctx, estimateBytes(outputDepth)); isGranted {
		return grant, outputDepth, nil
	}
	sources.UseLowMemory()
	grant, err := pool.Acquire(ctx, estimateBytes(1), 0)
	return grant, 1, err
}
