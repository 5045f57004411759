package volume

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestTornAppendIsReportedUntilItIsPurged(t *testing.T) {
	path := getFilePath(writeReplicaInfo, DataSuffix)
	for name, torn := range map[string]struct{ length, keptBytes, zeroCount int }{
		"at the end of the file": {70_000, 60_000, 0},
		"within an extent":       {70_000, 60_000, minExtentBytes},
		"within the last block":  {2000, 2048, 2048},
	} {
		t.Run(name, func(t *testing.T) {
			memory, records := vfs.NewMemory(), buildRecords(900, torn.length)
			shard, err := NewDisk(memory, testDirectory, Options{}).CreateWriteReplica(writeReplicaInfo)
			require.NoError(t, err)
			require.NoError(t, shard.Append([]buffer.Ref{{Bytes: records[0]}, {Bytes: records[1]}}))
			memory = memory.CloneAfterPowerLoss(0, 0)
			editFile(t, memory, path, func(contents []byte) []byte {
				return append(contents[:areaOffset+torn.keptBytes], make([]byte, torn.zeroCount)...)
			})
			requireTornTail := func(isExpected bool) {
				shard = mountShard(t, memory, writeReplicaInfo)
				requireRecords(t, shard, records[:1])
				contents, err := vfs.ReadFile(memory, path)
				require.NoError(t, err)
				require.Equal(t, isExpected, bytes.Contains(contents, records[1][100:1000]))
				require.Equal(t, isExpected, shard.HasTornTail())
			}
			requireTornTail(true)
			requireTornTail(true)
			damage, err := shard.verifyIndexFile()
			require.NoError(t, errors.Join(damage, err))
			requireTornTail(true)
			require.NoError(t, shard.writeIndexFile(shard.contents.Load()), "as ForgetAttempts and a repair do")
			requireTornTail(true)
			require.NoError(t, shard.PurgeTornTail())
			require.False(t, shard.HasTornTail())
			memory = memory.CloneAfterPowerLoss(0, 0)
			requireTornTail(false)
		})
	}
}
