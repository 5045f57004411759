package fleet

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// clockPollTimeout bounds the error of a sample.
const clockPollTimeout = protocol.ClockTolerance / 2

// PolledClock follows the time of the other site's leader, so that a member has it when it is elected. Its
// zero value is ready for concurrent use.
type PolledClock struct {
	latest    atomic.Pointer[clockSample]
	hasPolled atomic.Bool
}

// Run polls directory until ctx ends.
func (c *PolledClock) Run(ctx context.Context, directory *rpc.DirectoryClient) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, protocol.HeartbeatInterval) {
		if unixMilli := pollUnixMilli(ctx, directory, protocol.GetSiteTime, clockPollTimeout); unixMilli != 0 {
			c.latest.Store(&clockSample{unixMilli: unixMilli, takenAt: time.Now()})
		}
		c.hasPolled.Store(true)
	}
}

// pollUnixMilli returns zero unless directory gives a time within timeout.
func pollUnixMilli(ctx context.Context, directory *rpc.DirectoryClient, method protocol.Method[protocol.Empty, int64], timeout time.Duration) int64 {
	sentAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	unixMilli, err := rpc.CallDirectory(ctx, directory, method, protocol.Empty{})
	if err != nil || time.Since(sentAt) >= timeout { // a paused process may receive a response after the timeout
		return 0
	}
	return unixMilli
}

// HasPolled reports whether the first call has succeeded or failed.
func (c *PolledClock) HasPolled() bool { return c.hasPolled.Load() }

// GetUnixMilli returns zero if the site has not given a time for clockSampleLifetime.
func (c *PolledClock) GetUnixMilli(now time.Time) int64 {
	if latest := c.latest.Load(); latest != nil && now.Sub(latest.takenAt) <= clockSampleLifetime {
		return latest.getUnixMilli(now)
	}
	return 0
}
