package volume

import (
	"bytes"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestPurgeOfAVersion1ReplicaKeepsItsNeighbours(t *testing.T) {
	records, memory := buildRecords(100, 9000, 100, 700), vfs.NewMemory()
	header := append(superblock{info: writeReplicaInfo, version: 1}.encode(), make([]byte, areaOffset-superblockSize)...)
	require.NoError(t, vfs.WriteFileAtomically(memory, getFilePath(writeReplicaInfo, DataSuffix), append(header, bytes.Join(records, nil)...)))
	require.NoError(t, mountShard(t, memory, writeReplicaInfo).PurgeNeedles(t.Context(), roaring.BitmapOf(1, 3), nil, nil))

	indexFile, err := vfs.ReadFile(memory, getFilePath(writeReplicaInfo, IndexSuffix))
	require.NoError(t, err)
	_, _, err = parseIndexFile(indexFile)
	require.NoError(t, err, "a scan would hide an invalid index file")
	shard := mountShard(t, memory.CloneAfterPowerLoss(0, 0), writeReplicaInfo)
	for sequence, expected := range []error{nil, ErrDropped, nil, ErrDropped} {
		_, err := shard.ReadNeedle(cluster.Sequence(sequence), 0, 0)
		require.ErrorIs(t, err, expected)
	}
	report, err := shard.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.NoError(t, report.MetadataErr)
	require.False(t, report.HasBadData())
	_, isKnown := shard.ListPartsAndManifests()
	require.False(t, isKnown)
}

func TestPowerLossUndoesNoRepairOfAPurgedNeedlesNeighbour(t *testing.T) {
	records, memory := buildRecords(100, 100), vfs.NewMemory()
	builder, err := NewDisk(memory, testDirectory, Options{}).NewBuilder(t.Context(), replicaInfo, 0, nil)
	require.NoError(t, err)
	fillBuilder(t, builder, records...)
	shard, err := builder.Commit()
	require.NoError(t, err)
	editFile(t, memory, getFilePath(replicaInfo, DataSuffix), func(contents []byte) []byte {
		contents[areaOffset]++
		return contents
	})
	require.NoError(t, shard.PurgeNeedles(t.Context(), roaring.BitmapOf(1), nil, nil)) // the intent has the damaged block
	require.NoError(t, shard.PatchNeedle(0, records[0]))

	report, err := mountShard(t, memory.CloneAfterPowerLoss(0, 0), replicaInfo).Verify(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, report.BadNeedles)
}

func TestTruncatedPurgeStateIsCorrupt(t *testing.T) {
	original := &contents{intent: &purgeIntent{purged: roaring.BitmapOf(1, 2), blocks: []Patch{{Offset: areaOffset, Data: []byte{1, 2, 0, 0}}}}}
	original.setPurged(roaring.BitmapOf(1))
	encoded, parsed := original.appendPurgeState(nil), &contents{}
	_, err := parsed.cutPurgeState(encoded)
	require.NoError(t, err)
	require.Equal(t, original.intent.blocks, parsed.intent.blocks)
	require.Equal(t, original.purgeSummary, parsed.purgeSummary)
	for length := range encoded {
		_, err := new(contents).cutPurgeState(encoded[:length])
		require.ErrorIs(t, err, ErrCorrupt)
	}
}
