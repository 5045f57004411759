package services

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const transportPath = "/transport"

// copyDisk fills transportPath, and returns the errors of the shards that it lacked.
func (n *testNode) copyDisk(beforeRead func()) (results []error) {
	require.NoError(n.t, vfs.CreateDirectories(n.memory, transportPath))
	require.NoError(n.t, store.DiskCopy{
		FS: n.memory, Source: diskPath, Target: transportPath,
		WaitForPermit: func() error { beforeRead(); return nil },
		ReportShard:   func(_ volume.Name, err error) { results = append(results, err) },
	}.CopyShards())
	return results
}

// detachTransportDisk returns a file system that has the durable contents of transportPath at diskPath.
func (n *testNode) detachTransportDisk() *vfs.Memory {
	source, target := n.memory.CloneAfterPowerLoss(0, 0), vfs.NewMemory()
	for _, directory := range []string{"/", "/volumes/"} {
		require.NoError(n.t, vfs.CreateDirectories(target, diskPath+"/volumes"))
		names, err := source.ListDirectory(transportPath + directory)
		require.NoError(n.t, err)
		for _, name := range names {
			if content, err := vfs.ReadFile(source, transportPath+directory+name); err == nil {
				require.NoError(n.t, vfs.WriteFileAtomically(target, diskPath+directory+name, content))
			}
		}
	}
	return target
}

func TestTransportedShardIsVerifiedOnlyAfterItsRepair(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 50_000)
	source := c.addReplica(siteA)
	c.addReplica(siteA)
	source.corruptNeedle(3)
	require.Equal(t, []error{nil}, source.copyDisk(func() {}))
	require.Empty(t, source.copyDisk(func() {}))

	target := c.startNode(siteB, source.detachTransportDisk())
	require.NoError(t, target.getDisk().SaveVerificationMark())
	target = c.restartNode(target)
	require.True(t, target.getShard().GetReport().IsUnverified, "no directory has asked for an inventory")
	c.caller = target.caller
	c.requireScrub(target, 1, 0)
	require.False(t, target.getShard().GetReport().IsUnverified)
	c.requireNeedles(target.getShard())
	require.NoError(t, target.getDisk().SaveVerificationMark())
	require.False(t, c.restartNode(target).getDisk().IsReused())
}

func TestCopyOmitsAShardWhoseIndexFileChanges(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(3, 1000)
	source := c.addReplica(siteA)
	results := source.copyDisk(func() { source.flipFileByte(source.getPath(volume.IndexSuffix), 30) })
	require.ErrorIs(t, results[0], volume.ErrNotCopyable)
	names, err := source.memory.ListDirectory(transportPath + "/volumes")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestCopyRefusesATargetOfTheSameSite(t *testing.T) {
	source := newTestCluster(t).addNodes(siteA, 1)[0]
	require.ErrorContains(t, store.DiskCopy{FS: source.memory, Source: diskPath, Target: diskPath}.CopyShards(), "belongs to site a")
}
