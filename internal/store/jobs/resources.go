package jobs

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/store/source"
)

// MinMemory admits a job that encodes a whole stripe of the largest needles. A wide one then reads them in pieces.
const MinMemory = 99 << 20

// getMaxMemory returns the most that one job or purge may take from pool.
func getMaxMemory(pool *memory.Pool) int64 { return max(pool.GetMaxCapacity(), MinMemory) }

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
	estimateOutputBytes := func(depth int) (byteCount int64) {
		for _, target := range planned.job.Targets {
			byteCount += min(int64(depth+1)*source.WindowBytes, getAreaBytes(planned.getIndexes(planned.getInfo(target))))
		}
		return byteCount
	}
	estimateBytes := func(depth int) int {
		return int(sources.EstimateWindowMemory(planned.indexes) + estimateOutputBytes(depth))
	}
	if grant, isGranted := pool.TryAcquireSpare(ctx, estimateBytes(outputDepth)); isGranted {
		return grant, outputDepth, nil
	}
	sources.UseLowMemory()
	sources.FitMemory(planned.indexes, getMaxMemory(pool)-estimateOutputBytes(1))
	grant, err := pool.Acquire(ctx, estimateBytes(1), 0)
	return grant, 1, err
}
