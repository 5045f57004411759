package writer

import "time"

// isSiteFull reports whether the volume pool has no volume, and an allocation has just failed with errcode.SiteFull.
// That result counts for maintenanceInterval, by when a waiting upload has caused the next allocation.
func (p *volumePool) isSiteFull(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.volumes) == 0 && now.Sub(p.siteFullAt) < maintenanceInterval
}
