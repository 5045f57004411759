package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/quota"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/units"
)

// maxImageBytes separates images from clips and parts, which give way to them.
const maxImageBytes = 1 << 20

var (
	errMemoryExhausted = &rpc.Error{Code: rpc.CodeOverloaded, Message: "memory budget is exhausted"}
	errAppendsBacklog  = &rpc.Error{Code: rpc.CodeOverloaded, Message: "appends are queueing"}
)

// memoryBudget bounds the object bytes that requests hold.
type memoryBudget struct{ quota.Quota }

func newMemoryBudget(name string, capacity units.Bytes, registerer prometheus.Registerer) *memoryBudget {
	budget := &memoryBudget{quota.Quota{Limit: int64(capacity)}}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_reserved_bytes", Help: "Object bytes that requests in progress hold.",
		ConstLabels: prometheus.Labels{"budget": name},
	}, func() float64 { return float64(budget.GetUsed()) })
	return budget
}

// getLimit keeps a quarter for images, so that slow transfers of large objects cannot shut them out.
func (b *memoryBudget) getLimit(size int) int64 {
	if size > maxImageBytes {
		return b.Limit / 4 * 3
	}
	return b.Limit
}

func (b *memoryBudget) hasRoom(size int) bool { return b.GetUsed()+int64(size) <= b.getLimit(size) }

func (b *memoryBudget) tryReserve(size int) bool { return b.TryAcquireWithin(size, b.getLimit(size)) }

const (
	// maxAppendDelay is well above a healthy append, hedge included.
	maxAppendDelay = time.Second
	// minAppendBytes keeps the disks and the link busy while uploads are being refused.
	minAppendBytes = 32 << 20
)

// appendQueue refuses uploads while those before them are queueing. The memory budget alone would let the queue
// grow to many seconds on slow disks, by when its clients have timed out.
type appendQueue struct {
	pendingBytes atomic.Int64
	// isSlow describes the image append that ended last, at endedAt.
	isSlow  atomic.Bool
	endedAt atomic.Int64
}

func (q *appendQueue) isCongested(now stopwatch) bool {
	return q.isSlow.Load() && q.pendingBytes.Load() > minAppendBytes && now.getTimeSince(stopwatch(q.endedAt.Load())) < maxAppendDelay
}

func (q *appendQueue) beginAppend(size int) { q.pendingBytes.Add(int64(size)) }

// endAppend takes the replicas' latency. The wait for a cold gateway's first volume is no sign of a queue.
func (q *appendQueue) endAppend(size int, latency time.Duration, now stopwatch) {
	q.pendingBytes.Add(-int64(size))
	if size <= maxImageBytes {
		q.isSlow.Store(latency > maxAppendDelay)
		q.endedAt.Store(int64(now))
	}
}
