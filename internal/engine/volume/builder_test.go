package volume

import (
	"bytes"
	"context"
	"io/fs"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// transferInPages is a Pacer that splits transfers as finely as it may.
func transferInPages(_ context.Context, _ iosched.Access, length int, transfer func(start, end int) error) error {
	for start := 0; start < length; start += vfs.DirectAlignment {
		if err := transfer(start, min(start+vfs.DirectAlignment, length)); err != nil {
			return err
		}
	}
	return nil
}

func TestFragmentDoesNotDependOnTheSizesOfWrites(t *testing.T) {
	info, records := getFragmentInfo(1), buildRecords(-1, -1, -1, -1, 7<<20, 5, -1, 6<<20, 100)[3:]
	expected, memory := createClosedShard(t, info, records), vfs.NewMemory()
	builder, err := NewDisk(memory, testDirectory, Options{}).NewBuilder(t.Context(), info, 0, transferInPages)
	require.NoError(t, err)
	area := bytes.Join(records, nil)
	for piece := range slices.Chunk(area, 1_000_003) {
		_, err := builder.Write(piece)
		require.NoError(t, err)
	}
	builder.SetIndexes(buildIndex(t, 3, records))
	require.NoError(t, builder.Finish())
	trial, err := builder.ReadRangeUncached(t.Context(), 100, 1000, nil)
	require.NoError(t, err)
	require.Equal(t, area[100:1100], trial.Bytes)
	requireFiles(t, memory, getFilePath(info, DataSuffix+vfs.PartialSuffix))
	_, err = builder.Commit()
	require.NoError(t, err)
	require.NoError(t, builder.Abort())
	_, err = builder.Write(nil)
	require.ErrorIs(t, err, ErrClosed)

	for _, suffix := range []string{DataSuffix, IndexSuffix} {
		expectedFile, err := vfs.ReadFile(expected, getFilePath(info, suffix))
		require.NoError(t, err)
		actualFile, err := vfs.ReadFile(memory, getFilePath(info, suffix))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expectedFile, actualFile), suffix)
	}
}

// Failure kind 4.
func TestBuildOnFullDiskLeavesSourceServing(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	disk := NewDisk(memory, testDirectory, Options{})
	source := createWriteReplica(t, disk, records)
	require.NoError(t, source.EndAppends())
	memory.SetCapacity(source.GetState().SizeBytes * 3 / 2)

	_, err := disk.NewBuilder(t.Context(), replicaInfo, source.GetState().AreaBytes, nil)
	require.ErrorIs(t, err, syscall.ENOSPC, "the reservation must fail before any work is done")
	builder, err := disk.NewBuilder(t.Context(), replicaInfo, 1000, nil)
	require.NoError(t, err)
	for _, record := range records {
		_, err = builder.Write(record)
		require.NoError(t, err)
	}
	builder.SetIndexes(buildIndex(t, 0, records))
	_, err = builder.Commit()
	require.ErrorIs(t, err, syscall.ENOSPC)
	requireFiles(t, memory, getFilePath(writeReplicaInfo, DataSuffix), getFilePath(writeReplicaInfo, IndexSuffix))
	requireRecords(t, source, records)
}

// Failure kinds 5 and 9.
func TestCommitRefusesWrongOutput(t *testing.T) {
	records := buildMixedRecords()
	corrupt := slices.Clone(records[0])
	corrupt[1000] ^= 1
	writeRaw := func(x *index.Index, area ...[]byte) func(*Builder) {
		return func(b *Builder) {
			_, _ = b.Write(bytes.Join(area, nil))
			b.SetIndexes(x)
		}
	}
	for description, fill := range map[string]func(*Builder){
		"skipped needle":       func(b *Builder) { fillBuilder(t, b, records[0], records[2], nil) },
		"too few needles":      func(b *Builder) { fillBuilder(t, b, records[0]) },
		"corrupt record":       func(b *Builder) { fillBuilder(t, b, corrupt, nil, nil) },
		"raw bytes, no index":  func(b *Builder) { _, _ = b.Write(records[0]) },
		"raw bytes cut short":  writeRaw(buildIndex(t, 0, records[:3]), records[:2]...),
		"raw bytes reordered":  writeRaw(buildIndex(t, 0, records[:3]), records[1], records[0], records[2]),
		"index of other range": writeRaw(buildIndex(t, 3, records[3:9]), records[3:9]...),
	} {
		memory := vfs.NewMemory()
		builder, err := NewDisk(memory, testDirectory, Options{}).NewBuilder(t.Context(), getFragmentInfo(0), 0, nil)
		require.NoError(t, err)
		fill(builder)
		_, err = builder.Commit()
		require.Error(t, err, description)
		requireFiles(t, memory)
	}
}

func TestCommitDetectsBytesThatDidNotReachDisk(t *testing.T) {
	memory := vfs.NewMemory()
	disk := NewDisk(vfs.WithHook(memory, func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpTruncate {
			flipBit(t, memory, operation.Path, areaOffset+70_000)
		}
		return nil
	}), testDirectory, Options{})
	_, err := buildShard(t, disk, replicaInfo, buildMixedRecords())
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = buildParity(t, disk, make([]byte, 300<<10))
	require.ErrorIs(t, err, ErrCorrupt)
	requireFiles(t, memory)
}

func TestBuildIsExclusiveAndCanBeCanceled(t *testing.T) {
	memory := vfs.NewMemory()
	disk := NewDisk(memory, testDirectory, Options{})
	ctx, cancel := context.WithCancel(t.Context())
	builder, err := disk.NewBuilder(ctx, replicaInfo, 0, nil)
	require.NoError(t, err)
	_, err = disk.NewBuilder(ctx, replicaInfo, 0, nil)
	require.ErrorIs(t, err, fs.ErrExist)
	fillBuilder(t, builder, buildRecords(1)...)
	require.NoError(t, builder.err)
	cancel()
	_, err = builder.Commit()
	require.ErrorIs(t, err, context.Canceled)
	requireFiles(t, memory)
}

func TestParityFragmentIsChecksummedAndCarriesIndexes(t *testing.T) {
	info := getFragmentInfo(4)
	for _, length := range []int{backgroundTransferBytes, backgroundTransferBytes + ParityBlockSize + 512} {
		parity, memory := needletest.GenerateContent(5, length), vfs.NewMemory()
		_, err := buildParity(t, NewDisk(memory, testDirectory, Options{}), parity)
		require.NoError(t, err)
		require.NoError(t, memory.Remove(getFilePath(info, IndexSuffix)))
		c := mountShard(t, memory, info)
		state := c.GetState()
		require.Equal(t, State{End: 12, IntactEnd: 12, AreaBytes: int64(length), SizeBytes: state.SizeBytes, DroppedCount: 5}, state)
		_, err = c.ReadNeedle(1, 0, 1)
		require.ErrorIs(t, err, ErrNotCovered)
		indexes, err := c.LoadStripeIndexes()
		require.NoError(t, err)
		for fragment, expected := range buildStripeIndexes(t) {
			require.Equal(t, expected.AppendTo(nil), indexes[fragment].AppendTo(nil))
		}

		flipBit(t, memory, c.getDataPath(), areaOffset+int64(length)-1)
		report, err := c.Verify(t.Context(), nil)
		require.NoError(t, err)
		lastBlock := int64(length-1) / ParityBlockSize * ParityBlockSize
		require.Equal(t, []index.Extent{{Offset: lastBlock, Length: int64(length) - lastBlock}}, report.BadRanges)
		_, err = c.ReadRangeUncached(t.Context(), lastBlock-1, 2, nil)
		require.ErrorIs(t, err, ErrCorrupt)
		data, err := c.ReadRangeUncached(t.Context(), 70_001, 100_000, nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(parity[70_001:170_001], data.Bytes))

		require.ErrorIs(t, c.PatchRange(1, parity[1:ParityBlockSize]), ErrOutOfRange)
		require.ErrorIs(t, c.PatchRange(0, make([]byte, ParityBlockSize)), ErrCannotPatch)
		require.NoError(t, c.PatchRange(lastBlock, parity[lastBlock:]))
		requireIntact(t, c)

		flipBit(t, memory, c.getDataPath(), state.SizeBytes-10)
		_, err = c.Verify(t.Context(), nil)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestInvalidShardInfoIsRefused(t *testing.T) {
	disk := NewDisk(vfs.NewMemory(), testDirectory, Options{})
	for _, info := range []cluster.ShardInfo{writeReplicaInfo, {Form: 3}, {Form: cluster.DataFragment, Fragment: 4}, {Form: cluster.ParityFragment, Fragment: 6}} {
		_, err := disk.NewBuilder(t.Context(), info, 0, nil)
		require.Error(t, err)
	}
	_, err := disk.CreateWriteReplica(replicaInfo)
	require.Error(t, err)
}
