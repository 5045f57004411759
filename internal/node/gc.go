package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// The collector may let garbage grow to minGarbageBytes, or to minGarbagePercent of the live heap if that is more.
const (
	minGarbageBytes   = 32 << 20
	minGarbagePercent = 10
	maxGarbagePercent = 200
)

// runGCTuner keeps the heap from doubling before each collection. A node's heap is mostly caches and indexes,
// which are large and, having no pointers, cheap to mark. An explicit GOGC or GOMEMLIMIT replaces its setting.
func (n *node) runGCTuner(ctx context.Context) {
	_, hasPercent := os.LookupEnv("GOGC")
	_, hasLimit := os.LookupEnv("GOMEMLIMIT")
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for current := (gcSettings{}); ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
		metrics.Read(sample)
		next := planCollection(int64(sample[0].Value.Uint64()), int64(sample[1].Value.Uint64()), int64(n.heapLimit))
		if next.percent != current.percent && !hasPercent {
			debug.SetGCPercent(next.percent)
		}
		if next.limit != current.limit && !hasLimit {
			debug.SetMemoryLimit(next.limit)
		}
		current = next
	}
}

type gcSettings struct {
	percent int
	// limit makes the runtime return free pages to the kernel at once, and not over many seconds.
	limit int64
}

// planCollection raises heapLimit above the memory in use, because below it the collector would run continuously.
func planCollection(liveBytes, stackBytes, heapLimit int64) gcSettings {
	return gcSettings{
		percent: min(max(int(100*minGarbageBytes/max(liveBytes, 1)), minGarbagePercent), maxGarbagePercent),
		limit:   max(heapLimit, liveBytes+liveBytes*minGarbagePercent/100+stackBytes+minGarbageBytes/2),
	}
}
