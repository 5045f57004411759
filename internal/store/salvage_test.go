package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// restartAfterSalvage removes the replica's index file, and erases its data file before the first record and erasedBytes of that record.
func (f *fixture) restartAfterSalvage(replica *writeReplica, erasedBytes int) {
	require.NoError(f.t, replica.awaitOutcome())
	replica.closeAndAwaitReport()
	memory := f.memory.CloneAfterPowerLoss(1, 0)
	stored, err := vfs.ReadFile(memory, replica.getPath(volume.DataSuffix))
	require.NoError(f.t, err)
	file, err := memory.Open(replica.getPath(volume.DataSuffix), vfs.ReadWrite)
	require.NoError(f.t, err)
	require.NoError(f.t, file.WriteAt(0, make([]byte, bytes.Index(stored, []byte("NDL"))+erasedBytes)))
	require.NoError(f.t, file.Close())
	require.NoError(f.t, memory.Remove(replica.getPath(volume.IndexSuffix)))
	f.restartOn(memory)
	f.waitUntil("the shard is mounted", func() bool { return len(f.ListShards(1)) == 1 })
}

func TestSalvagedShardServesNoRecordFromUploadedContent(t *testing.T) {
	// One embedded record makes the salt ambiguous, and two confirm their own salt.
	for embeddedCount := range cluster.Sequence(2) {
		f := startFixture(t)
		content := make([]byte, needle.Alignment-needle.HeaderSize)
		for sequence := range embeddedCount + 1 {
			key := cluster.NeedleKey{Volume: 1, Sequence: sequence + 1}
			content = append(content, needletest.BuildRecord(key, testSalt+1, bytes.Repeat([]byte("x"), len(buildRecord(key))))...)
		}
		replica := f.createWriteReplica(1, 0)
		replica.sendBytes(needletest.BuildRecord(cluster.NeedleKey{Volume: 1}, testSalt, content))
		replica.sendRecords(1)
		f.restartAfterSalvage(replica, needle.HeaderSize)

		_, err := f.ReadNeedle(t.Context(), newReadRequest(1, 1))
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err), "error: %v", err)
	}
}

func TestSalvagedShardServesNeedlesIfItsFirstRecordIsIntact(t *testing.T) {
	f := startFixture(t)
	f.restartAfterSalvage(f.createWriteReplica(1, 2), 0)
	require.NoError(t, f.readNeedle(1, 1))
}
