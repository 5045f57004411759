package objects

import (
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// GetCorrectedTime returns the gateway's time, or the site's if they differ by more than protocol.ClockTolerance.
func (c *ExpiryClock) GetCorrectedTime() time.Time {
	now, siteNow := c.local.GetWallTime(), c.estimateTime()
	if now.Sub(siteNow).Abs() > protocol.ClockTolerance {
		return siteNow
	}
	return now
}
