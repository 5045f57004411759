package volume

import (
	"context"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func newRandomPacer(random *rand.Rand) Pacer {
	return func(_ context.Context, _ iosched.Access, length int, transfer func(start, end int) error) (err error) {
		for start, end := 0, 0; start < length && err == nil; start = end {
			end = min(start+vfs.DirectAlignment<<random.IntN(10), length)
			err = transfer(start, end)
		}
		return err
	}
}

// newDiskWithBadSector returns a disk that cannot read the file offset *badOffset.
func newDiskWithBadSector(memory vfs.FS, badOffset *int64) *Disk {
	return NewDisk(vfs.WithHook(memory, func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && operation.Offset <= *badOffset && *badOffset < operation.Offset+operation.Length {
			return syscall.EIO
		}
		return nil
	}), testDirectory, Options{})
}

func TestVerifyFindsExactlyTheBadNeedlesWithPiecesOfAnySize(t *testing.T) {
	for seed := range uint64(20) {
		random, lengths := rand.New(rand.NewPCG(seed, 0)), make([]int, 40)
		for position := range lengths {
			lengths[position] = []int{-1, 1, random.IntN(200_000), random.IntN(200_000), random.IntN(2 << 20)}[random.IntN(5)]
		}
		positions := random.Perm(len(lengths))
		flipped, unreadable := cluster.Sequence(positions[0]), cluster.Sequence(positions[1])
		lengths[flipped], lengths[unreadable] = 20_000, 20_000
		memory, badOffset := vfs.NewMemory(), int64(-1)
		shard, err := buildShard(t, newDiskWithBadSector(memory, &badOffset), replicaInfo, buildRecords(lengths...))
		require.NoError(t, err)
		report, err := shard.Verify(t.Context(), newRandomPacer(random))
		require.NoError(t, err)
		require.Equal(t, Report{VerifiedBytes: shard.GetState().AreaBytes}, report, "seed %d", seed)

		flipBit(t, memory, getFilePath(replicaInfo, DataSuffix), getFileOffset(shard, flipped)+10_000)
		badOffset = getFileOffset(shard, unreadable) + 10_000
		report, err = shard.Verify(t.Context(), newRandomPacer(random))
		require.NoError(t, err)
		require.Equal(t, []cluster.Sequence{min(flipped, unreadable), max(flipped, unreadable)}, report.BadNeedles, "seed %d", seed)
	}
}

func TestVerifyCoversTheBadParityWithPiecesOfAnySize(t *testing.T) {
	for seed := range uint64(20) {
		random, memory, badOffset := rand.New(rand.NewPCG(seed, 0)), vfs.NewMemory(), int64(-1)
		length := 3<<20 + random.Int64N(1<<20)
		shard, err := buildParity(t, newDiskWithBadSector(memory, &badOffset), buildRecords(int(length))[0][:length])
		require.NoError(t, err)
		flipped, unreadable := random.Int64N(length), random.Int64N(length-vfs.DirectAlignment)
		flipBit(t, memory, getFilePath(shard.GetInfo(), DataSuffix), areaOffset+flipped)
		badOffset = areaOffset + unreadable
		report, err := shard.Verify(t.Context(), newRandomPacer(random))
		require.NoError(t, err)
		require.Equal(t, length, report.VerifiedBytes)
		require.LessOrEqual(t, len(report.BadRanges), 2+iosched.PieceBytes/ParityBlockSize)
		for _, offset := range []int64{flipped, unreadable} {
			require.True(t, slices.ContainsFunc(report.BadRanges, func(bad index.Extent) bool {
				return bad.Offset%ParityBlockSize == 0 && bad.Offset <= offset && offset < bad.End()
			}), "seed %d: offset %d is not in %v", seed, offset, report.BadRanges)
		}
	}
}

func TestBuilderTransfersAndSyncsOnlyThroughItsPacer(t *testing.T) {
	var current *iosched.Access
	syncCount := 0
	fileSystem := vfs.WithHook(vfs.NewMemory(), func(operation vfs.Operation) error {
		switch kind := operation.Kind; kind {
		case vfs.OpSync, vfs.OpSyncDirectory:
			syncCount++
			require.Equal(t, new(iosched.SyncAccess), current)
		case vfs.OpRead, vfs.OpWrite:
			require.NotNil(t, current)
			require.Equal(t, kind == vfs.OpRead, *current == iosched.ReadAccess)
		}
		return nil
	})
	builder, err := NewDisk(fileSystem, testDirectory, Options{}).NewBuilder(t.Context(), replicaInfo, 0,
		func(_ context.Context, access iosched.Access, length int, transfer func(start, end int) error) error {
			current = &access
			defer func() { current = nil }()
			return transfer(0, length)
		})
	require.NoError(t, err)
	fillBuilder(t, builder, buildMixedRecords()...)
	_, err = builder.Commit()
	require.NoError(t, err)
	require.Equal(t, 3, syncCount, "the index file, the data file and their directory")
}
