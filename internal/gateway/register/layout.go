package register

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// ErrNoLayout means that a node cannot tell the holders of a register yet.
var ErrNoLayout = errors.New("the node has not loaded the list of the registers' holders yet")

// GetLayout returns the latest layout that the table knows, or nil. It is read-only.
func (t *Table) GetLayout() *metadata.RegisterLayout {
	if p := t.placement.Load(); p != nil {
		return p.RegisterLayout
	}
	return nil
}

// SetLayout adopts layout, unless it is nil or not newer than the table's.
func (t *Table) SetLayout(layout *metadata.RegisterLayout) {
	if layout == nil {
		return
	}
	record := appendLayout(nil, layout) // takes milliseconds in a large site, for which no vote should wait
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if layout.GetRevision() > t.GetLayout().GetRevision() {
		t.advanceEpochLocked(layout.GetEpoch())
		t.storePlacementLocked(layout)
		t.log.addRecords(record)
	}
}

// LocateHolders serves protocol.LocateRegister from the layout.
func (t *Table) LocateHolders(_ context.Context, key protocol.RegisterKey) (protocol.RegisterHolders, error) {
	if p := t.placement.Load(); p != nil {
		return p.locateHolders(key), nil
	}
	return protocol.RegisterHolders{}, ErrNoLayout
}

// LayoutFollower keeps a table's layout current, and transfers its values after each change.
type LayoutFollower struct {
	// IsStopping, if set, reports a graceful stop, beside which the directory must approve no restart.
	IsStopping func() bool
	Table      *Table
	Node       cluster.Node
	Directory  *rpc.DirectoryClient
	Logger     *slog.Logger

	clusterVersion   atomic.Uint32
	transferredEpoch atomic.Uint64
}

// HandleHeartbeat takes the committed cluster version.
func (f *LayoutFollower) HandleHeartbeat(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	if f.Table.GetLayout() == nil {
		f.Table.layoutExpectedAt.Store(new(time.Now()))
	}
	if response.ClusterVersion == cluster.Version2 {
		f.Table.recordVersion2()
	}
	if response.ClusterVersion > f.GetClusterVersion() {
		f.clusterVersion.Store(uint32(response.ClusterVersion))
		f.Table.layoutOutdated.Notify()
	}
}

// GetClusterVersion returns the highest that a heartbeat's response has had.
func (f *LayoutFollower) GetClusterVersion() cluster.Version {
	return cluster.Version(f.clusterVersion.Load())
}

// Run follows the directory until ctx ends.
func (f *LayoutFollower) Run(ctx context.Context) {
	var transfers sync.WaitGroup
	defer transfers.Wait()
	t, polled := f.Table, wakeup.NewSignal()
	t.awaitRollbackCheck(ctx) // the transfer of an old copy must not count
	transfers.Go(func() {
		for ; ctx.Err() == nil; polled.WaitIndefinitely(ctx) {
			f.transferIfDue(ctx)
		}
	})
	transfers.Go(func() {
		t.fetchMissedLayouts(ctx, func(ctx context.Context, member cluster.Endpoint, knownRevision uint64) (protocol.RegisterLayoutUpdate, error) {
			return rpc.Call(ctx, f.Directory.Client, member, protocol.FetchRegisterLayout, knownRevision)
		})
	})
	startRevision, hasUpdate, hasChangeFailed := uint64(0), false, false
	for isDirectoryBehind := false; ctx.Err() == nil; t.layoutOutdated.Wait(ctx, protocol.HeartbeatInterval) {
		if f.GetClusterVersion() < cluster.OldestWritableVersion {
			continue
		}
		report := t.GetReport()
		report.IsFailing = report.IsFailing || f.IsStopping != nil && f.IsStopping()
		report.StartRevision, report.AcceptsChange = startRevision, f.GetClusterVersion() >= cluster.Version6 && !hasChangeFailed
		if report.Node, report.Process, report.TransferredEpoch = f.Node.Name, f.Node.Process, f.transferredEpoch.Load(); isDirectoryBehind {
			report.Layout = t.GetLayout()
		}
		callCtx, cancel := context.WithTimeout(ctx, CallTimeout)
		update, err := rpc.CallDirectory(callCtx, f.Directory, protocol.SyncRegisterLayout, report)
		cancel()
		if err == nil && !hasUpdate {
			startRevision, hasUpdate = update.Revision, true
		}
		if update.HasVersion2Keys {
			t.version2NoticedAt.Store(new(time.Now()))
		}
		isDirectoryBehind = err == nil && update.Revision < report.Revision
		if hasChangeFailed = false; update.Change != nil {
			update.Layout, err = t.GetLayout().ApplyChange(update.Change)
			hasChangeFailed = err != nil
		}
		if t.SetLayout(update.Layout); hasUpdate { // the directory must learn of a restart no later than of a transfer
			t.RecordStartRevision(startRevision)
			polled.Notify()
		}
	}
}

// GetReport returns the fields of a report that describe the table.
func (t *Table) GetReport() protocol.RegisterReport {
	return protocol.RegisterReport{
		LogID: t.logID.Load(), IsFailing: t.log != nil && t.log.isFailing.Load(), Revision: t.GetLayout().GetRevision(), HasVersion2Keys: t.hasRunVersion2Recently(),
	}
}

func (f *LayoutFollower) transferIfDue(ctx context.Context) {
	if layout := f.Table.GetLayout(); layout == nil || layout.GetEpoch() <= f.transferredEpoch.Load() {
		return
	}
	epoch, err := f.Table.TransferValues(ctx, func(ctx context.Context, holder cluster.Endpoint, transfer protocol.RegisterTransfer) error {
		_, err := rpc.Call(ctx, f.Directory.Client, holder, protocol.TransferRegisters, transfer)
		return err
	})
	if err != nil {
		f.Logger.Debug("cannot transfer the registers yet", "error", err)
		wakeup.Sleep(ctx, writeRetryDelay)
		return
	}
	f.transferredEpoch.Store(epoch)
	f.Table.layoutOutdated.Notify()
}
