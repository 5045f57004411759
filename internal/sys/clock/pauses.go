package clock

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// PauseCounter counts the periods in which the process has not run. Its exported fields are set before any call.
type PauseCounter struct {
	Clock Clock
	// Threshold is the length above which every pause is counted. One of under a third of it never is.
	Threshold time.Duration

	mutex      sync.Mutex
	checkedAt  *Instant
	pauseCount uint64
}

// Run reads the clock periodically until ctx ends.
func (c *PauseCounter) Run(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, c.Threshold*2/3) {
		c.CountPauses()
	}
}

// CountPauses reads the clock too, because after a pause its caller may be scheduled before Run.
func (c *PauseCounter) CountPauses() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.Clock.Now()
	if c.checkedAt != nil && now.Sub(*c.checkedAt) > c.Threshold {
		c.pauseCount++
	}
	c.checkedAt = &now
	return c.pauseCount
}
