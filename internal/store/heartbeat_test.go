package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestReportsAreRetriedUntilCommitted(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	o := f.createWriteReplica(1, 2)
	f.directories[0].runLocked(func() { f.directories[0].rejectReports = 2 })
	require.EqualValues(t, 2, o.closeAndAwaitReport().End)

	f.ListShards(1)[0].MarkDamaged(errors.New("test"))
	f.waitUntil("the damage is reported", func() bool { return f.awaitReport(o.request.WriteReplica.Shard).Damaged })
}

func TestStaleReplyDoesNotRepeatTheInventory(t *testing.T) {
	f := newFixture(t, "/disk")
	stalled := f.stallOperations(vfs.OpListDirectory, "/volumes")
	f.startStore()
	needed := protocol.HeartbeatResponse{InventoryNeeded: f.node.Disks}
	f.exchangeHeartbeat(needed)

	var delayed protocol.HeartbeatRequest
	f.FillHeartbeat(&delayed)
	stalled.resume()
	reporter := &f.disks[0].reporter
	f.waitUntil("the inventory is committed", func() bool {
		reporter.mutex.Lock()
		defer reporter.mutex.Unlock()
		return !reporter.needsInventory
	})
	f.HandleHeartbeat(delayed, needed)
	f.createWriteReplica(1, 0).closeAndAwaitReport()
	reports := f.directories[0].listReports()
	require.Len(t, reports, 2)
	require.False(t, reports[1].Inventory)
}

func TestUnfinishedBuildIsRemovedAtMount(t *testing.T) {
	f := startFixture(t)
	build, _ := f.beginReplica(f.disks[0], 1, 3, 0)
	require.NoError(t, build.Finish())
	require.Empty(t, f.ListShards(1))
	crashed := f.memory.CloneAfterPowerLoss(1, 1)
	require.NoError(t, build.Abort())
	f.restartOn(crashed)
	require.Empty(t, f.fetchInventory())
	require.Empty(t, f.listFiles("/disk/volumes"))
}

// A rebuilt directory does not know the job, so nothing else would ever account for its output.
func TestShardBuiltAfterASecondInventoryIsReported(t *testing.T) {
	f := newFixture(t, "/disk")
	f.startStore()
	reporter := &f.disks[0].reporter
	for range 2 {
		f.exchangeHeartbeat(protocol.HeartbeatResponse{InventoryNeeded: f.node.Disks})
		f.waitUntil("the inventory is committed", func() bool {
			reporter.mutex.Lock()
			defer reporter.mutex.Unlock()
			return !reporter.needsInventory
		})
	}
	require.NotZero(t, f.awaitReport(f.commitReplica().Shard).End)
}
