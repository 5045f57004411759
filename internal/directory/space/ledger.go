package space

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// maxReportDelay is the assumed time from the creation of a heartbeat to its receipt. A slower one may hide a job that
// began and ended meanwhile. The store then still protects its reserve.
const maxReportDelay = protocol.HeartbeatInterval / 10

// Ledger holds the space that jobs have been granted, until the disks' reports include it. It has no entry for other disks.
type Ledger map[cluster.DiskID][]grant

type grant struct {
	byteCount int64
	// endedAt is zero while the job runs.
	endedAt time.Time
}

// AddGrant records that a job starts to build a shard of byteCount bytes on disk.
func (l Ledger) AddGrant(disk cluster.DiskID, byteCount int64) {
	l[disk] = append(l[disk], grant{byteCount: byteCount})
}

// EndGrant follows AddGrant with the same arguments, once the job has completed or failed.
func (l Ledger) EndGrant(disk cluster.DiskID, byteCount int64, now time.Time) {
	l[disk][slices.Index(l[disk], grant{byteCount: byteCount})].endedAt = now
}

// RemoveEndedGrants removes those that a report of disk includes, if it is received at now.
func (l Ledger) RemoveEndedGrants(disk cluster.DiskID, now time.Time) {
	if grants := slices.DeleteFunc(l[disk], func(g grant) bool { return !g.endedAt.IsZero() && now.Sub(g.endedAt) >= maxReportDelay }); len(grants) > 0 {
		l[disk] = grants
	} else {
		delete(l, disk)
	}
}

// GetAccount joins a disk's latest report with its grants and the size of its closed shards.
func (l Ledger) GetAccount(report protocol.DiskReport, storedBytes int64) Disk {
	account := Disk{StoredBytes: storedBytes, OpenBytes: report.OpenBytes, FreeBytes: max(report.FreeBytes, 0), ReserveBytes: report.ReserveBytes, TotalBytes: report.CapacityBytes}
	var grantedBytes int64
	for _, g := range l[report.Disk] {
		if grantedBytes += g.byteCount; g.endedAt.IsZero() {
			account.StoredBytes += g.byteCount
		}
	}
	account.PendingBytes = max(grantedBytes-report.BuildBytes, 0)
	return account
}
