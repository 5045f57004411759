package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Once the directory records ranges, each process reports its replicas every second. The answer says which replicas to
// run, leases them, and passes on the marks that the directory and the nodes hold.

const (
	reportTimeout = 2 * time.Second
	// A leader that the directory has not recorded reports again after minRecordDelay, and then at doubling intervals.
	minRecordDelay = 5 * time.Millisecond
)

var (
	errNoLease     = errcode.Errorf(errcode.Unavailable, "this replica of the name table has no lease from the directory")
	errNotRecorded = errcode.Errorf(errcode.Unavailable, "the directory has recorded another group of this range")
)

// reporter is the state of a process's reports.
type reporter struct {
	// hasRanges is set for good once the process follows orders.
	hasRanges *atomic.Bool
	// reportPermit orders the reports. reportSignal starts the next one early.
	reportPermit *semaphore.Weighted
	reportSignal wakeup.Signal
	// orders is never nil.
	orders *atomic.Pointer[receivedOrders]
	// origin is the protocol.TableOrders.Origin of a table server's replicas.
	origin    *atomic.Uint64
	startedAt clock.Instant
}

type receivedOrders struct {
	protocol.TableOrders
	sentAt     clock.Instant
	receivedAt time.Time
	// storedKeys are the replicas on the disk at the time of the report.
	storedKeys []replicaKey
}

type leasedOrder struct {
	protocol.RangeOrder
	leaseEnd clock.Instant
}

func newReporter(startedAt clock.Instant) reporter {
	r := reporter{
		startedAt: startedAt,
		hasRanges: &atomic.Bool{}, reportPermit: semaphore.NewWeighted(1), reportSignal: wakeup.NewSignal(),
		orders: &atomic.Pointer[receivedOrders]{}, origin: &atomic.Uint64{},
	}
	r.orders.Store(&receivedOrders{})
	return r
}

// getReplicaDirectory gives a table server one subdirectory for each directory that it has served. A rebuilt or restored
// one thus starts without the ranges of its predecessor, which stay on the disk.
func (t *Table) getReplicaDirectory() string {
	if t.options.Directory != nil {
		return t.options.ParentDirectory
	}
	return filepath.Join(t.options.ParentDirectory, fmt.Sprintf("directory-%x", t.origin.Load()))
}

// followOrders returns when ctx ends.
func (t *Table) followOrders(ctx context.Context) {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for ; ctx.Err() == nil; t.reportSignal.Wait(ctx, protocol.HeartbeatInterval) {
		if orders, err := t.sendReport(ctx); err == nil {
			t.reconcileReplicas(orders)
		} else if ctx.Err() == nil {
			warnings.Do(func() { t.options.Logger.Warn("cannot report to the directory", "error", err) })
		}
	}
}

// sendReport passes the orders to the running replicas.
func (t *Table) sendReport(ctx context.Context) (*receivedOrders, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if err := t.reportPermit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.reportPermit.Release(1)
	orders := &receivedOrders{sentAt: t.options.Clock.Now()}
	report, err := t.newReport(orders)
	if err == nil {
		orders.TableOrders, err = rpc.CallDirectory(ctx, t.options.Members, protocol.ReportTableReplicas, report)
	}
	if err != nil {
		return nil, err
	}
	if t.options.Directory == nil && orders.Origin != report.Origin { // they have nothing else
		return orders, nil
	}
	orders.receivedAt = time.Now()
	t.options.Client.GetCredentials().RaisePeerGeneration(orders.PeerGeneration)
	if orders.sentAt.Sub(t.startedAt) < 2*protocol.TableSilenceTimeout { // the group that has served may have been on this disk, before a rollback
		for index := range orders.Ranges {
			orders.Ranges[index].IsServing, orders.Ranges[index].IsReleased = false, false
		}
	}
	t.orders.Store(orders)
	for _, order := range orders.Ranges {
		if r := t.replicas.findByFirstKey(order.Record.FirstKey); r != nil {
			r.applyOrder(orders, order)
		}
	}
	t.hasRanges.Store(true)
	return orders, nil
}

// newReport sets orders.storedKeys. A failing disk thus makes the process silent.
func (t *Table) newReport(orders *receivedOrders) (protocol.TableReport, error) {
	report := protocol.TableReport{Server: t.options.Server, Build: cluster.GetBuild(), Origin: cluster.Incarnation(t.origin.Load())}
	report.Server.Name, report.Server.Address = t.getMemberName(), t.options.Endpoint.Address
	report.AvailableBytes = int64(t.options.Config.MaxSize) * 2 // for a file system that cannot tell
	if usage, err := t.options.FS.GetDiskUsage(t.options.ParentDirectory); err == nil {
		report.AvailableBytes = t.getAvailableBytes(usage)
	}
	names, err := t.options.FS.List(t.getReplicaDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return report, err
	}
	running := t.replicas.list()
	for _, r := range running {
		report.Replicas = append(report.Replicas, r.newReport())
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if key, isReplica := parseReplicaName(name); isReplica {
			orders.storedKeys = append(orders.storedKeys, key)
			if !slices.ContainsFunc(running, func(r *replica) bool { return r.key.id == key.id }) {
				report.Replicas = append(report.Replicas, protocol.ReplicaReport{ID: key.id, History: protocol.GroupHistory{Generation: key.generation}})
			}
		}
	}
	return report, nil
}

func (r *replica) newReport() protocol.ReplicaReport {
	report, m := protocol.ReplicaReport{ID: r.key.id, History: protocol.GroupHistory{Generation: r.key.generation}}, r.member.Load()
	if m == nil {
		if failure := r.failure.Load(); failure != nil {
			report.Failure = (*failure).Error()
		}
		return report
	}
	status, meta := m.group.GetStatus(), m.machine.GetMeta()
	report.History, report.IsEmpty = r.newHistory(status), r.isEmpty()
	if !status.IsLeader || status.GroupID == 0 {
		return report
	}
	leading := &protocol.LeaderReport{Bounds: meta.Bounds, Term: status.Term, MembershipVersion: status.MembershipVersion, IsVerified: meta.IsVerified(status.BranchTerm)}
	leading.Status = m.describeGroup()
	if m.checkVerification(meta) == nil {
		leading.Witness.Mark, leading.Witness.SharedVersion = meta.Mark, r.requiredVersion.Load()
	}
	if l := r.getLeader(); l != nil {
		leading.CheckedWrites, leading.Witness.LatestWrite = l.writeMarks.listChecked()
		leading.IsGarbageDue = l.garbage.isAnnouncementDue.Swap(false)
	}
	report.Leader = leading
	return report
}

func (r *replica) applyOrder(orders *receivedOrders, order protocol.RangeOrder) {
	l, m := r.getLeader(), r.member.Load()
	if m != nil && order.ForcesRecovery && !r.isEmpty() {
		m.group.ForceRecovery()
	}
	for _, presented := range order.Witnesses {
		r.presentWitness(presented)
	}
	if l != nil && len(order.Witnesses) > 0 {
		l.firstOrderAt.CompareAndSwap(nil, new(time.Now()))
		contact := orders.LeaderAge
		if len(r.firstKey) == 0 { // the directory passes on the nodes' marks as they arrive
			contact = min(contact, time.Since(*l.firstOrderAt.Load()))
		}
		l.nodeContact.Store(int64(contact))
	}
	r.order.Store(&leasedOrder{RangeOrder: order, leaseEnd: orders.sentAt.Add(order.Lease)})
	r.orderSignal.Notify()
}

// reconcileReplicas removes data only while the recorded group of its range has all acknowledged writes.
func (t *Table) reconcileReplicas(orders *receivedOrders) {
	if t.options.Directory == nil && t.origin.Load() != uint64(orders.Origin) {
		t.changeOrigin(orders.Origin)
		return
	}
	compareKeys := func(left, right protocol.RangeOrder) int {
		return bytes.Compare(left.Record.FirstKey, right.Record.FirstKey)
	}
	for _, order := range slices.SortedFunc(slices.Values(orders.Ranges), compareKeys) { // for expectsFork
		record, id := order.Record, protocol.GetRangeID(order.Record.FirstKey)
		isObsolete := func(key replicaKey) bool {
			return key.generation < record.History.Generation || order.IsReleased
		}
		if r := t.replicas.findByFirstKey(record.FirstKey); r != nil && isObsolete(r.key) {
			r.stopRunning()
		}
		generation, isStored := record.History.Generation, false
		for _, key := range orders.storedKeys {
			switch {
			case key.id != id:
			case !isObsolete(key):
				generation, isStored = max(generation, key.generation), true
			case order.IsServing:
				t.removeData(filepath.Join(t.getReplicaDirectory(), key.formatName()))
			}
		}
		isMember := protocol.HasRangeMember(record.Members, t.getMemberName()) && !order.IsReleased
		if t.replicas.findByFirstKey(record.FirstKey) == nil && (isStored || isMember && (record.IsFounding() || !t.expectsFork(order))) {
			r := t.newReplica(record.FirstKey, generation)
			r.applyOrder(orders, order)
			t.startReplica(r)
		}
	}
}

// expectsFork reports whether another replica still has the range's keys. Its split is far cheaper than a snapshot, and
// after a rollback it may have their only copy.
func (t *Table) expectsFork(order protocol.RangeOrder) bool {
	key := order.Record.FirstKey
	r := t.replicas.findByKey(key)
	if r == nil {
		return false
	}
	m := r.member.Load()
	if m == nil {
		return r.failure.Load() == nil || !order.IsServing
	}
	status, meta := m.group.GetStatus(), m.machine.GetMeta()
	return meta.Mark.Epoch != 0 && meta.Bounds.CanSplitAt(key) && (status.Leader != "" || status.Recovering || !order.IsServing)
}

func (t *Table) changeOrigin(origin cluster.Incarnation) {
	for replicas := t.replicas.list(); len(replicas) > 0; replicas = t.replicas.list() { // one of them may still split
		replicas[0].stopRunning()
	}
	t.origin.Store(uint64(origin))
	t.reportSignal.Notify()
	names, _ := t.options.FS.List(t.options.ParentDirectory) // the next report fails too
	for _, name := range names {
		if path := filepath.Join(t.options.ParentDirectory, name); strings.HasPrefix(name, "directory-") && path != t.getReplicaDirectory() {
			t.options.Logger.Warn("the replicas of another directory of this site stay closed; remove them once the table is healthy", "path", path)
		}
	}
}

func (r *replica) getOrder() *leasedOrder { return r.order.Load() }

func (r *replica) newHistory(status consensus.Status) protocol.GroupHistory {
	return protocol.GroupHistory{Generation: r.key.generation, GroupID: status.GroupID, BranchTerm: status.BranchTerm}
}

func (m *member) getHistory() protocol.GroupHistory { return m.newHistory(m.group.GetStatus()) }

// isRecorded reports whether this is the history that the directory has chosen for the range.
func (m *member) isRecorded() bool {
	history := m.getHistory()
	return !m.hasRanges.Load() || history.GroupID != 0 && history == m.getOrder().Record.History
}

// awaitRecord returns false once term has ended.
func (m *member) awaitRecord(term context.Context) bool {
	for delay := minRecordDelay; term.Err() == nil && !m.isRecorded(); delay = min(2*delay, protocol.HeartbeatInterval) {
		if m.group.GetStatus().GroupID != 0 && delay < protocol.HeartbeatInterval {
			m.reportSignal.Notify()
		}
		m.orderSignal.Wait(term, delay)
	}
	return term.Err() == nil
}

// isWiderThan reports whether the member has yet to split at a protocol.RangeOrder.End.
func (m *member) isWiderThan(end []byte) bool {
	meta := m.machine.GetMeta()
	return len(end) > 0 && meta.Mark.Epoch != 0 && meta.Bounds.CanSplitAt(end)
}

// checkLease fails once another group may have taken over the range in this site, or a part of it.
func (m *member) checkLease() error {
	if order := m.getOrder(); m.hasRanges.Load() && (!m.isRecorded() || m.options.Clock.Now() >= order.leaseEnd || m.isWiderThan(order.End)) {
		return errNoLease
	}
	return nil
}
