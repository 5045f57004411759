package directory

import (
	"github.com/mipic/haystore/internal/protocol"
)

// sendResyncGauges sends only the gauge that an alert names, unless a resync is in progress.
func (s gaugeSink) sendResyncGauges(status *protocol.ResyncStatus) {
	secondsUntilFull := 1e12
	if status != nil && status.DaysUntilFull != nil {
		secondsUntilFull = *status.DaysUntilFull * 24 * 60 * 60
	}
	s.sendGauge("resync_time_until_full_seconds", "Time until uploads and the resync have filled this site, or 1e12 without a forecast.", secondsUntilFull)
	if status == nil {
		return
	}
	for _, group := range status.BytesByAge {
		s.sendGauge("resync_single_site_bytes", "Bytes that only the other site has, by age.", float64(group.ByteCount), "age", group.Age)
	}
	s.sendGauge("resync_bytes_per_second", "Rate at which the resync uses the link.", float64(status.BitsPerSecond)/8)
	s.sendGauge("resync_budget_bytes_per_second", "The link budget of the resync.", float64(status.BudgetBitsPerSecond)/8)
	s.sendGauge("resync_lacking_bytes", "Capacity to add so that this site can hold all volumes.", float64(status.LackingBytes))
	if status.RemainingSeconds != nil {
		s.sendGauge("resync_remaining_seconds", "Time until the resync ends at its current rate.", *status.RemainingSeconds)
	}
}
