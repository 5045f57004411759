package store

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// FillHeartbeat adds the store's disks and reports. It performs no I/O and waits for none. Heartbeats must not
// overlap.
func (s *Store) FillHeartbeat(request *protocol.HeartbeatRequest) {
	s.diskMutex.RLock()
	disks := s.disks
	request.Node.Disks, request.RefusedDisks = s.node.Disks, s.refusedDisks
	s.diskMutex.RUnlock()
	for _, disk := range disks {
		disk.reporter.beginHeartbeat()
		disk.requestSeals()
		report := disk.getReport()
		if report.OldestPending > suspectLatency {
			disk.requestProbe() // a disk that only serves reads has no other syncs to report
		}
		request.Disks = append(request.Disks, report)
	}
	request.Cursor = s.leases.GetMark()
	request.Warnings = append(request.Warnings, divideSharedSpace(disks, request.Disks)...)
	request.HotVolumes = s.readRates.takeHotVolumes(s.clock.Now())
}

// HandleHeartbeat passes the directory's reply to each disk's goroutines. It does not block.
func (s *Store) HandleHeartbeat(request protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	s.isAtPeak.Store(response.IsAtPeak)
	s.hasVersion6.Store(response.ClusterVersion >= cluster.Version6)
	for _, disk := range s.ListDisks() {
		disk.setContested(slices.Contains(response.ClonedDisks, disk.ID))
		disk.reporter.setInventoryNeeded(slices.Contains(response.InventoryNeeded, disk.ID))
	}
}

// IsSiteAtPeak returns the latest protocol.HeartbeatResponse.IsAtPeak.
func (s *Store) IsSiteAtPeak() bool { return s.isAtPeak.Load() }

func (d *Disk) setContested(isContested bool) {
	if wasContested := d.isClone.Swap(isContested); isContested && !wasContested {
		d.logger.Error("another disk has this disk's ID, so both serve reads and neither takes writes; "+
			"either may hold a last copy, so keep both until \"haystore admin audit\" succeeds without one", "id", cmp.Or(d.claimedID, d.ID))
	}
}
