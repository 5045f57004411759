package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/mipic/haystore/internal/wakeup"
)

// The collector may let garbage grow to minGarbageBytes, or to minGarbagePercent of the live heap if that is more.
const (
	minGarbageBytes   = 32 << 20
	minGarbagePercent = 10
	maxGarbagePercent = 200
)

// runGCTuner keeps the heap from doubling before each collection. A node's heap is mostly caches and indexes,
// which are large and, having no pointers, cheap to mark. An explicit GOGC turns the tuning off.
func runGCTuner(ctx context.Context) {
	if _, isSet := os.LookupEnv("GOGC"); isSet {
		return
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := 0; ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
		metrics.Read(sample)
		percent := min(max(int(100*minGarbageBytes/max(sample[0].Value.Uint64(), 1)), minGarbagePercent), maxGarbagePercent)
		if percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
