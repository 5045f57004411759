package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/vfs"
	"github.com/mipic/haystore/internal/volume"
)

func TestReportsAreRetriedUntilCommitted(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	o := f.createOriginal(1, 2)
	f.directories[0].runLocked(func() { f.directories[0].rejectReports = 2 })
	require.EqualValues(t, 2, o.closeAndAwaitReport().End)

	f.ListCopies(1)[0].MarkDamaged(errors.New("test"))
	f.waitUntil("the damage is reported", func() bool { return f.awaitReport(o.request.Original.Copy).Damaged })
}

func TestStaleReplyDoesNotRepeatTheInventory(t *testing.T) {
	f := newFixture(t, "/disk")
	stalled := f.stallOperations(vfs.OpListDirectory, "/volumes")
	f.startStore()
	needed := rpc.HeartbeatResponse{InventoryNeeded: f.node.Disks}
	f.exchangeHeartbeat(needed)

	var delayed rpc.HeartbeatRequest
	f.FillHeartbeat(&delayed)
	stalled.resume()
	reporter := &f.disks[0].reporter
	f.waitUntil("the inventory is committed", func() bool {
		reporter.mutex.Lock()
		defer reporter.mutex.Unlock()
		return !reporter.needsInventory
	})
	f.HandleHeartbeat(delayed, needed)
	f.createOriginal(1, 0).closeAndAwaitReport()
	reports := f.directories[0].listReports()
	require.Len(t, reports, 2)
	require.False(t, reports[1].Inventory)
}

func TestRemovalIsAcknowledgedOnlyOnceDurable(t *testing.T) {
	f := startFixture(t)
	o, other := f.createOriginal(1, 2), f.createOriginal(1, 1)
	o.closeAndAwaitReport()
	ordered := rpc.HeartbeatResponse{Remove: []rpc.RemovalOrder{o.getRemovalOrder()}}

	f.failOperations(vfs.OpSyncDirectory, "/volumes")
	f.exchangeHeartbeat(ordered)
	f.waitUntil("the removal fails", func() bool { return f.getCounter("haystore_store_disk_errors_total") > 0 })
	stalled := f.stallOperations(vfs.OpSyncDirectory, "/volumes")
	require.Empty(t, f.exchangeHeartbeat(ordered).Removed)
	f.waitUntilBlocked(stalled, 1)
	require.Empty(t, f.exchangeHeartbeat(rpc.HeartbeatResponse{}).Removed)

	stalled.resume()
	f.waitUntil("the removal completes", func() bool {
		var lost rpc.HeartbeatRequest
		f.FillHeartbeat(&lost)
		return len(lost.Removed) > 0
	})
	require.Equal(t, ordered.Remove, f.exchangeHeartbeat(rpc.HeartbeatResponse{}).Removed)
	require.Empty(t, f.exchangeHeartbeat(rpc.HeartbeatResponse{}).Removed)

	f.restartAfterPowerLoss()
	inventory := f.fetchInventory()
	require.Len(t, inventory, 1)
	require.Equal(t, other.request.Original.Copy, inventory[0].Info.Copy)
}

func TestRemovalOrderPreventsALateCreation(t *testing.T) {
	f := startFixture(t)
	o := f.assignOriginal(1)
	f.removeCopy(o.getRemovalOrder())
	require.Equal(t, rpc.CodeConflict, rpc.GetCode(o.openSink(t.Context())))
	_, err := f.BeginBuild(t.Context(), f.disks[0].ID, cluster.CopyInfo{Volume: 1, Copy: o.request.Original.Copy}, 0, nil)
	require.Equal(t, rpc.CodeConflict, rpc.GetCode(err))
}

func TestRemovalOrderCancelsABuild(t *testing.T) {
	f := startFixture(t)
	build, order := f.beginReplica(f.disks[0], 1, 3, 1)
	f.exchangeHeartbeat(rpc.HeartbeatResponse{Remove: []rpc.RemovalOrder{order}})
	<-build.ctx.Done()
	require.Empty(t, f.exchangeHeartbeat(rpc.HeartbeatResponse{}).Removed)
	_, err := build.Commit()
	require.Equal(t, rpc.CodeConflict, rpc.GetCode(err))
	f.removeCopy(order)
	require.Empty(t, f.listFiles("/disk/volumes"))
}

func TestRemovalOrderDuringACommitLeavesNoFile(t *testing.T) {
	f := startFixture(t)
	build, order := f.beginReplica(f.disks[0], 1, 3, 1)
	stalled := f.stallOperations(vfs.OpRename, volume.DataSuffix)
	committed := make(chan error)
	go func() {
		_, err := build.Commit()
		committed <- err
	}()
	f.waitUntilBlocked(stalled, 1)
	f.exchangeHeartbeat(rpc.HeartbeatResponse{Remove: []rpc.RemovalOrder{order}})
	<-build.ctx.Done()
	require.Empty(t, f.exchangeHeartbeat(rpc.HeartbeatResponse{}).Removed)

	stalled.resume()
	require.NoError(t, <-committed)
	f.removeCopy(order)
	require.Empty(t, f.listFiles("/disk/volumes"))
	require.Empty(t, f.ListCopies(1))
}

func TestUnfinishedBuildIsRemovedAtMount(t *testing.T) {
	f := startFixture(t)
	build, _ := f.beginReplica(f.disks[0], 1, 3, 1)
	require.NoError(t, build.Finish())
	require.Empty(t, f.ListCopies(1))
	crashed := f.memory.CloneAfterPowerLoss(1, 1)
	require.NoError(t, build.Abort())
	f.restartOn(crashed)
	require.Empty(t, f.fetchInventory())
	require.Empty(t, f.listFiles("/disk/volumes"))
}
