package table

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxReservedBytes of the disk, or a twentieth if that is less, are left to the directory's log.
	maxReservedBytes = 4 << 30
	capacityInterval = 2 * time.Second
)

// measureCapacity leaves both groups of the process the space to stage a snapshot, because a full disk ends the process.
func (m *member) measureCapacity() {
	storedBytes, maxBytes := m.group.GetStoredBytes(), int64(m.options.Config.MaxSize)
	if usage, err := m.options.FS.GetDiskUsage(m.dataDirectory); err == nil {
		maxBytes = min(maxBytes, max(storedBytes+m.getAvailableBytes(usage), 0)/2)
	}
	m.storedBytes.Store(storedBytes)
	m.maxBytes.Store(maxBytes)
}

// getAvailableBytes may be negative.
func (t *Table) getAvailableBytes(usage vfs.DiskUsage) int64 {
	availableBytes := int64(usage.AvailBytes) - min(maxReservedBytes, int64(usage.TotalBytes/20))
	if t.options.Directory != nil {
		availableBytes -= t.options.Directory.GetGroup().GetStoredBytes()
	}
	return availableBytes
}

// runCapacityChecks has its own goroutine, because it blocks on a hung disk.
func (m *member) runCapacityChecks(ctx context.Context) {
	for wakeup.Sleep(ctx, capacityInterval); ctx.Err() == nil; wakeup.Sleep(ctx, capacityInterval) {
		m.measureCapacity()
	}
}

func (m *member) isFull() bool { return m.storedBytes.Load() >= m.maxBytes.Load() }

// isReserveFull bounds the deletion markers, which a full table still takes.
func (m *member) isReserveFull() bool {
	const minReserveBytes = 64 << 20
	maxBytes := m.maxBytes.Load()
	return m.storedBytes.Load() >= maxBytes+max(maxBytes/8, minReserveBytes)
}

// getStatus returns nil until the member has opened or failed.
func (r *replica) getStatus() *protocol.TableStatus {
	m := r.member.Load()
	switch failure := r.failure.Load(); {
	case m == nil && failure != nil:
		return &protocol.TableStatus{Problem: fmt.Sprintf("the name table's member has stopped: %v", *failure)}
	case m == nil:
		return nil
	}
	return new(m.describeGroup())
}

func (m *member) describeGroup() protocol.TableStatus {
	group, meta := m.group.GetStatus(), m.machine.GetMeta()
	status := protocol.TableStatus{Leader: group.Leader, RowCount: meta.RowCount}
	status.StoredBytes, status.MaxBytes = m.storedBytes.Load(), m.maxBytes.Load()
	for _, member := range group.Members {
		status.Members = append(status.Members, protocol.DirectoryMember{
			Name: member.Name, Address: member.Address, Voter: member.Voter, Live: member.Live, Stuck: member.Stuck, AppliedIndex: member.AppliedIndex,
		})
	}
	l := m.getLeader()
	switch err := m.checkHistory(meta); {
	case group.Leader == "" && group.StuckIndex == 0:
		status.Problem = errNoLeader.Error()
	case l != nil && l.awaitsConfirmation.Load():
		status.Problem = protocol.DescribeUnconfirmedDisks(m.options.Endpoint.Site)
	case err != nil:
		status.Problem, status.HasLostNames = err.Error(), errors.Is(err, protocol.ErrNamesLost)
	}
	if l != nil {
		if link := l.sender.GetStatus(); !link.IsUp() {
			status.WriteProblem = "the other site's name table confirms no write: " + link.Problem
		}
	}
	return status
}

// describeRange serves protocol.DescribeTableRange.
func (l *leader) describeRange(ctx context.Context, _ protocol.RangeKey) (protocol.RangeDescription, error) {
	err := l.confirmLeadership(ctx)
	meta := l.machine.GetMeta()
	return protocol.RangeDescription{Bounds: meta.Bounds, IsCounting: meta.NeedsRecount, Status: l.describeGroup()}, err
}

// summarizeReplicas omits those that are still joining their groups.
func (t *Table) summarizeReplicas() (summary protocol.TableStatus) {
	for _, r := range t.replicas.list() {
		status := r.getStatus()
		isOwnVote := func(member protocol.DirectoryMember) bool { return member.Voter && member.Name == t.getMemberName() }
		if status != nil && (!t.hasRanges.Load() || r.member.Load() == nil || slices.ContainsFunc(status.Members, isOwnVote)) {
			summary.AddRange(*status)
		}
	}
	return summary
}

func (t *Table) registerMetrics() {
	addGauge := func(name, help string, read func(protocol.TableStatus) int64) {
		promauto.With(t.options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(read(t.summarizeReplicas()))
		})
	}
	addGauge("haystore_table_rows", "Rows of the name table in this process.", func(status protocol.TableStatus) int64 { return status.RowCount })
	addGauge("haystore_table_stored_bytes", "Size on disk of the fullest range of the name table in this process.", func(status protocol.TableStatus) int64 { return status.StoredBytes })
	addGauge("haystore_table_max_bytes", "Size from which that range refuses new names.", func(status protocol.TableStatus) int64 { return status.MaxBytes })
	addGauge("haystore_table_names_lost", "1 while the name table needs the other site or \"admin accept-name-loss\".", func(status protocol.TableStatus) int64 {
		if status.HasLostNames {
			return 1
		}
		return 0
	})
	addGauge("haystore_table_unavailable", "1 while this member reads no name, or leads and cannot write.", func(status protocol.TableStatus) int64 {
		if status.Problem != "" || status.WriteProblem != "" {
			return 1
		}
		return 0
	})
}
