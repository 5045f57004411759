package names

import (
	"context"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// DueRanges queues the ranges whose leaders have garbage or due timers, as heartbeats announce them.
type DueRanges struct {
	signal wakeup.Signal

	mutex     sync.Mutex
	firstKeys []string
}

// NewDueRanges returns an empty queue.
func NewDueRanges() *DueRanges { return &DueRanges{signal: wakeup.NewSignal()} }

// HandleHeartbeat does not block.
func (d *DueRanges) HandleHeartbeat(response protocol.HeartbeatResponse) {
	if response.HasGarbage {
		d.queueRange("")
	}
	for _, firstKey := range response.GarbageRanges {
		d.queueRange(string(firstKey))
	}
}

func (d *DueRanges) queueRange(firstKey string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.Contains(d.firstKeys, firstKey) {
		d.firstKeys = append(d.firstKeys, firstKey)
	}
	d.signal.Notify()
}

func (d *DueRanges) takeFirstKeys() (firstKeys []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	firstKeys, d.firstKeys = d.firstKeys, nil
	return firstKeys
}

// ServeRanges calls serveBatch for each queued range in turn, until ctx ends.
func (d *DueRanges) ServeRanges(ctx context.Context, serveBatch func(firstKey []byte) (hasMore bool)) {
	for d.signal.WaitIndefinitely(ctx); ctx.Err() == nil; d.signal.WaitIndefinitely(ctx) {
		for _, firstKey := range d.takeFirstKeys() {
			if serveBatch([]byte(firstKey)) {
				d.queueRange(firstKey)
			}
		}
	}
}
