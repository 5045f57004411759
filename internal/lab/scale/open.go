package scale

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// These equal the settings of a real writer, whose two volume pools each open a primary volume and then a spare.
const (
	poolCount            = 2
	allocateTimeout      = 4 * time.Second
	minAllocationBackoff = 50 * time.Millisecond
	maxAllocationBackoff = time.Second
)

// startOpening makes every gateway allocate its volumes at once, as after the restart of either site. It returns the
// events to wait for.
func (s *shard) startOpening(ctx context.Context) map[string]func(*simulatedNode) bool {
	for _, simulated := range s.nodes {
		simulated.primaryCount.Store(0)
		simulated.spareCount.Store(0)
		for range poolCount {
			s.running.Go(func() {
				if simulated.allocateVolume(ctx, false) {
					simulated.primaryCount.Add(1)
				}
				if simulated.allocateVolume(ctx, true) {
					simulated.spareCount.Add(1)
				}
			})
		}
	}
	return map[string]func(*simulatedNode) bool{
		"all gateways take uploads": func(n *simulatedNode) bool { return n.primaryCount.Load() == poolCount },
		"all gateways have spares":  func(n *simulatedNode) bool { return n.spareCount.Load() == poolCount },
	}
}

// allocateVolume retries until ctx ends, and reports whether it succeeded.
func (n *simulatedNode) allocateVolume(ctx context.Context, isSpare bool) bool {
	request := protocol.AllocateVolumeRequest{WriterNode: n.node.Name, WriterProcess: n.node.Process, Spare: isSpare}
	for backoff := minAllocationBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxAllocationBackoff) {
		if _, err := callDirectory(ctx, n, protocol.AllocateVolume, allocateTimeout, request); err == nil {
			return true
		}
		wakeup.Sleep(ctx, backoff)
	}
	return false
}
