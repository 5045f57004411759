package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/quota"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/units"
)

// maxImageBytes separates images from clips and parts, which give way to them.
const maxImageBytes = writer.MaxImageBytes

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
