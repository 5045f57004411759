package objects

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/latency/memory"
)

// uploadReserve lets one part be appended while another arrives from a slow client.
const uploadReserve = 2 * memory.MaxRecordBytes

// addMemory adds the pools of one operation to the node's budget.
func (o *Options) addMemory(operation string, limit, reserve int64) memory.SizeClasses {
	pools := o.Memory.AddSizeClasses(memory.Options{Name: operation + "_memory", Limit: limit, Reserve: reserve, Registerer: o.Registerer})
	promauto.With(o.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_reserved_bytes", Help: "Object bytes that requests in progress hold.", ConstLabels: prometheus.Labels{"budget": operation},
	}, func() float64 { return float64(pools.GetUsed()) })
	return pools
}

// AcquireCopyMemory waits for read memory for contentLength bytes that the caller reads without a Download.
func (s *Service) AcquireCopyMemory(ctx context.Context, contentLength int) (memory.Grant, error) {
	return s.readMemory.SelectForContent(contentLength).Acquire(ctx, contentLength, 0)
}
