package volume

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestTornAppendIsErasedOrReported(t *testing.T) {
	records, path := buildRecords(3000, 70_000), getFilePath(writeReplicaInfo, DataSuffix)
	intactState := mountShard(t, createClosedShard(t, writeReplicaInfo, records[:1]), writeReplicaInfo).GetState()
	for name, extentBytes := range map[string]int{"at the end of the file": 0, "within an extent": minExtentBytes} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory()
			createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records)
			memory = memory.CloneAfterPowerLoss(0, 0)
			editFile(t, memory, path, func(contents []byte) []byte {
				return append(contents[:len(contents)-3*vfs.DirectAlignment], make([]byte, extentBytes)...)
			})
			c := mountShard(t, memory, writeReplicaInfo)
			requireRecords(t, c, records[:1])
			contents, err := vfs.ReadFile(memory, path)
			require.NoError(t, err)
			isErased, isReported := !bytes.Contains(contents, records[1][10_000:11_000]), c.GetState() != intactState
			knownbug.ExpectFailure(t, "torn-append-outlives-erasure", func(t require.TestingT) { require.True(t, isErased || isReported) })
		})
	}
}
