package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestDiskReportsAProblemAfterFailedBuilds(t *testing.T) {
	f := startFixture(t)
	f.failOperations(vfs.OpSync, ".vol"+vfs.PartialSuffix)
	for id := range cluster.VolumeID(sampleCount) {
		build, _ := f.beginReplica(f.ListDisks()[0], id+1, 3, 0)
		_, err := build.Commit()
		require.Error(t, err)
	}
	require.Contains(t, f.getDiskReport().Problem, "jobs keep failing")
}

func TestPartialFileIsReportedUntilItIsRemoved(t *testing.T) {
	f := startFixture(t)
	build, shard := f.beginReplica(f.ListDisks()[0], 1, 3, 0)
	f.failOperations(vfs.OpRemove, vfs.PartialSuffix)
	require.Error(t, build.Abort())
	f.restartOn(f.memory)
	inventory := f.fetchInventory()
	require.Len(t, inventory, 1)
	require.Equal(t, shard.Shard, inventory[0].Info.Shard)
	require.Error(t, f.tryRemoval(shard))

	f.setHook(func(vfs.Operation) error { return nil })
	f.inspectAndRemove(shard)
	require.Empty(t, f.ListDisks()[0].listInventory())
	require.Empty(t, f.listFiles(f.ListDisks()[0].Path+"/"+volumesDirectoryName))
}
