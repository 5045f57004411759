package store

import (
	"encoding/binary"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func (f *fixture) editFile(path string, edit func(contents []byte)) {
	contents, err := vfs.ReadFile(f.memory, path)
	require.NoError(f.t, err)
	edit(contents)
	require.NoError(f.t, vfs.WriteFileAtomically(f.memory, path, contents))
}

func TestShardWithoutMetadataServesAndIsReportedWithItsSalt(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	f.stop()
	for _, suffix := range []string{volume.DataSuffix, volume.IndexSuffix} {
		f.editFile(o.getPath(suffix), func(contents []byte) { clear(contents[:min(len(contents), 4096)]) })
	}
	f.startStore()
	report := f.fetchInventory()[0]
	require.True(t, report.Damaged)
	require.EqualValues(t, testSalt, report.Info.Salt)
	require.EqualValues(t, 3, report.End)
	for sequence := range cluster.Sequence(3) {
		require.NoError(t, f.readNeedle(1, sequence))
	}
}

func TestShardIsReopenedAfterTransientReadErrors(t *testing.T) {
	for name, firstUnreadableOffset := range map[string]int64{"whole file": 0, "last needle": 200_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			o := f.createWriteReplica(1, 3)
			f.setHook(func(operation vfs.Operation) error {
				if operation.Kind == vfs.OpRead && strings.HasSuffix(operation.Path, volume.DataSuffix) && operation.Offset+operation.Length > firstUnreadableOffset {
					return syscall.EIO
				}
				return nil
			})
			f.restartAfterPowerLoss()
			require.Less(t, f.fetchInventory()[0].End, cluster.Sequence(3))
			f.hook.Store(nil)
			f.waitUntil("the full length is reported", func() bool { return f.awaitReport(o.request.WriteReplica.Shard).End == 3 })
			require.NoError(t, f.readNeedle(1, 2))
			f.waitUntil("the shard is mounted once", func() bool { return len(f.ListShards(1)) == 1 })
		})
	}
}

func TestShardOfNewerVersionIsNeitherReportedNorRemoved(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 1)
	f.stop()
	f.editFile(o.getPath(volume.IndexSuffix), func(contents []byte) {
		contents[3] = 0xff
		body := contents[:len(contents)-4]
		binary.LittleEndian.PutUint32(contents[len(body):], needle.UpdateChecksum(0, body))
	})
	f.startStore()
	require.Empty(t, f.fetchInventory())
	files := f.disks[0].listUnopenedFiles()
	require.Len(t, files, 1)
	require.True(t, files[0].IsNewerVersion)
	require.Error(t, f.tryRemoval(metadata.ShardAddress{Disk: f.disks[0].ID, Volume: files[0].Name.Volume, Shard: files[0].Name.Shard}))
	require.Len(t, f.listFiles("/disk/volumes"), 2)
}
