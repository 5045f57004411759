package objects

import (
	"cmp"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// GetCorrectedTime returns the gateway's time, or that of the sites if they differ by more than protocol.ClockTolerance.
func (c *ExpiryClock) GetCorrectedTime() time.Time {
	now, siteNow := c.local.GetWallTime(), c.estimateClusterTime()
	if now.Sub(siteNow).Abs() > protocol.ClockTolerance {
		return siteNow
	}
	return now
}

// estimateClusterTime continues the last time on which the sites agreed. Without one it takes the later, as tombstones do.
func (c *ExpiryClock) estimateClusterTime() time.Time {
	if sample := cmp.Or(c.agreed.Load(), c.latest.Load()); sample != nil {
		return sample.GetTime().Add(max(sample.peerLead, 0))
	}
	return c.local.GetWallTime()
}
