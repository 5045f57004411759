package resync

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
)

// The shares are of the site's capacity.
const (
	minReserveShare = 1 - space.MaxPlannedShare
	// maxReserveShare leaves space for the newest volumes, however fast uploads arrive.
	maxReserveShare = 0.5
	// A remainder below negligibleShare is copied without a reserve.
	negligibleShare = 0.01
	// minUploadMeasurement is how long a leader measures uploads before it reserves less than maxReserveShare.
	minUploadMeasurement = 10 * time.Minute
)

// estimateStoredBytes returns the space that volumes of sizeBytes take for good.
func (s Site) estimateStoredBytes(sizeBytes float64) float64 {
	if s.MachineCount < planner.MinStripeMachines {
		return sizeBytes * cluster.ReplicasPerSite
	}
	return sizeBytes * cluster.NarrowFragments / cluster.NarrowWidth
}

// getBacklogBytes returns the space of the queued volumes that Site.FreeBytes does not account for yet.
func (c *Controller) getBacklogBytes() float64 {
	return max(c.site.estimateStoredBytes(float64(max(c.totalBytes-c.runningBytes, 0)))-c.wideSavingBytes, 0)
}

// estimateWideSaving returns the space by which wide stripes make the queued volumes smaller than estimateStoredBytes.
func (c *Controller) estimateWideSaving() (savedBytes float64) {
	const savedShare = float64(cluster.NarrowFragments)/cluster.NarrowWidth - float64(cluster.WideFragments)/cluster.WideWidth
	if !c.site.AllowsWideStripes {
		return 0
	}
	for hour, byteCount := range c.bytesByHour {
		if int64(hour+1)*secondsPerHour <= c.site.WideBeforeUnix {
			savedBytes += savedShare * float64(byteCount)
		}
	}
	return savedBytes
}

// getLackingBytes returns the capacity to add, so that the site holds all volumes within space.MaxPlannedShare.
func (c *Controller) getLackingBytes() float64 {
	capacityBytes := float64(c.site.CapacityBytes)
	return max((capacityBytes-float64(c.site.FreeBytes)+c.getBacklogBytes())/space.MaxPlannedShare-capacityBytes, 0)
}

func (c *Controller) getDailyUploadBytes() float64 {
	return c.site.estimateStoredBytes(c.appends.getRate() / cluster.ReplicasPerSite * day.Seconds())
}

// getReserveBytes returns the free space that jobs leave to uploads. A site that can hold all volumes has no such reserve.
func (c *Controller) getReserveBytes() float64 {
	switch capacityBytes := float64(c.site.CapacityBytes); {
	case c.getLackingBytes() == 0 || c.getBacklogBytes() <= negligibleShare*capacityBytes || c.site.getReserveDays() == 0:
		return 0
	case c.appends.getDuration() < minUploadMeasurement:
		return maxReserveShare * capacityBytes
	default:
		return min(max(float64(c.site.getReserveDays())*c.getDailyUploadBytes(), minReserveShare*capacityBytes), maxReserveShare*capacityBytes)
	}
}

// getDaysUntilFull assumes that jobs keep their rate until they reach the reserve. It returns nil without uploads.
func (c *Controller) getDaysUntilFull() *float64 {
	freeBytes, dailyUploadBytes := float64(c.site.FreeBytes), c.getDailyUploadBytes()
	if dailyUploadBytes <= 0 {
		return nil
	}
	copiedBytes := min(max(freeBytes-c.getReserveBytes(), 0), c.getBacklogBytes())
	dailyCopiedBytes := c.site.estimateStoredBytes(c.grants.getRate() * day.Seconds())
	return new(max((freeBytes-copiedBytes)/dailyUploadBytes, freeBytes/(dailyUploadBytes+dailyCopiedBytes)))
}
