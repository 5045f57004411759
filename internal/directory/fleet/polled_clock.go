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

// PolledClock follows the SiteClock of a site's leader, so that a member has both sites' times when it is elected. Its
// zero value is ready for concurrent use.
type PolledClock struct {
	latest    atomic.Pointer[clockSample]
	hasPolled atomic.Bool
}

// Run polls directory until ctx ends.
func (c *PolledClock) Run(ctx context.Context, directory *rpc.DirectoryClient) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, protocol.HeartbeatInterval) {
		sentAt := time.Now()
		callCtx, cancel := context.WithTimeout(ctx, clockPollTimeout)
		unixMilli, err := rpc.CallDirectory(callCtx, directory, protocol.GetSiteTime, protocol.Empty{})
		cancel()
		// A paused process may receive a response after the timeout.
		if now := time.Now(); err == nil && unixMilli != 0 && now.Sub(sentAt) < clockPollTimeout {
			c.latest.Store(&clockSample{unixMilli: unixMilli, takenAt: now})
		}
		c.hasPolled.Store(true)
	}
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

// GetCorrection returns what to add to wallTime to get the site's time, however old the last sample is. It is zero
// without a sample, and within protocol.ClockTolerance.
func (c *PolledClock) GetCorrection(wallTime time.Time) time.Duration {
	if latest := c.latest.Load(); latest != nil {
		if correction := time.UnixMilli(latest.getUnixMilli(time.Now())).Sub(wallTime); correction.Abs() > protocol.ClockTolerance {
			return correction
		}
	}
	return 0
}
