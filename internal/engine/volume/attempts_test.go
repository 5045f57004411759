package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestEarlierAttemptsSurviveCrashesJobsAndIndexRebuilds(t *testing.T) {
	attempts := []needle.Attempt{{Key: cluster.NeedleKey{Volume: 8, Sequence: 1}, HeaderChecksum: 2}, {Key: cluster.NeedleKey{Volume: 9}}}
	builder := needletest.NewRecordBuilder([]byte("hedge"), "")
	builder.SetEarlierAttempts(attempts)
	records := append(buildRecords(3000), builder.Bind(cluster.NeedleKey{Volume: writeReplicaInfo.Volume, Sequence: 1}, writeReplicaInfo.Salt).Bytes)
	memory, indexPath := vfs.NewMemory(), getFilePath(writeReplicaInfo, IndexSuffix)
	shard := createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records)
	require.Equal(t, attempts, shard.ListEarlierAttempts())
	requireAfterRestart := func(expected []needle.Attempt, expectedVersion byte) {
		memory = memory.CloneAfterPowerLoss(0, 0)
		shard = mountShard(t, memory, writeReplicaInfo)
		require.Equal(t, expected, shard.ListEarlierAttempts())
		encoded, err := vfs.ReadFile(memory, indexPath)
		require.NoError(t, err)
		require.Equal(t, expectedVersion, encoded[3])
	}
	requireAfterRestart(attempts, 3) // from the scan
	requireAfterRestart(attempts, 3) // from the index file
	require.NoError(t, shard.ForgetAttempts(t.Context(), func(attempt needle.Attempt) bool { return attempt == attempts[0] }, nil))
	requireAfterRestart(attempts[1:], 3)
	require.NoError(t, shard.ForgetAttempts(t.Context(), func(needle.Attempt) bool { return true }, nil))
	requireAfterRestart(nil, 2)
	require.NoError(t, memory.Remove(indexPath))
	require.NoError(t, memory.SyncDirectory(testDirectory))
	requireAfterRestart(attempts, 3)

	built, err := buildShard(t, NewDisk(vfs.NewMemory(), testDirectory, Options{}), replicaInfo, records)
	require.NoError(t, err)
	require.Equal(t, attempts, built.ListEarlierAttempts())
}
