package volume

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// transferLog has a line for each paced transfer, with its reads, writes and syncs. Unpaced ones get a line each.
type transferLog struct {
	lines   []string
	isPaced bool
}

func (l *transferLog) recordOperation(operation vfs.Operation) error {
	switch operation.Kind {
	case vfs.OpRead, vfs.OpWrite, vfs.OpWriteBack, vfs.OpSync, vfs.OpSyncDirectory:
		if !l.isPaced {
			l.lines = append(l.lines, "unpaced:")
		}
		l.lines[len(l.lines)-1] += " " + string(operation.Kind) + filepath.Ext(strings.TrimSuffix(operation.Path, vfs.PartialSuffix))
	}
	return nil
}

func (l *transferLog) paceTransfer(_ context.Context, access iosched.Access, length int, transfer func(start, end int) error) error {
	names := map[iosched.Access]string{iosched.ReadAccess: "read:", iosched.WriteAccess: "write:", iosched.ScatteredWriteAccess: "scattered:", iosched.SyncAccess: "sync:"}
	l.lines, l.isPaced = append(l.lines, names[access]), true
	defer func() { l.isPaced = false }()
	return transfer(0, length)
}

func (l *transferLog) takeLines() (lines []string) {
	lines, l.lines = l.lines, nil
	return lines
}

func TestTransfersOfAParityFragment(t *testing.T) {
	var log transferLog
	disk := NewDisk(vfs.WithHook(vfs.NewMemory(), log.recordOperation), testDirectory, Options{})
	shard, err := buildParity(t, disk, needletest.GenerateContent(1, 4*ParityBlockSize))
	require.NoError(t, err)
	log.takeLines()

	data, err := shard.ReadRangeUncached(t.Context(), 3*ParityBlockSize, ParityBlockSize, log.paceTransfer)
	require.NoError(t, err)
	data.Release()
	require.Equal(t, []string{"read: read.vol"}, log.takeLines(), "the build has kept the checksums")

	_, err = shard.Verify(t.Context(), log.paceTransfer)
	require.NoError(t, err)
	require.Equal(t, []string{"read: read.vol", "unpaced: read.idx", "read: read.vol"}, log.takeLines(), "the trailer has no transfer of its own")

	patches := []Patch{{Data: make([]byte, ParityBlockSize)}, {Offset: 2 * ParityBlockSize, Data: make([]byte, ParityBlockSize)}}
	require.NoError(t, shard.PurgeNeedles(t.Context(), roaring.BitmapOf(1), patches, log.paceTransfer))
	const blockWrite = "scattered: write.vol write_back.vol"
	require.Equal(t, []string{
		"read: read.vol", "scattered: write.idx write_back.idx", "sync: sync.idx", "sync: sync_directory",
		blockWrite, blockWrite, blockWrite, "sync: sync.vol", "scattered: write.idx write_back.idx", "sync: sync.idx",
	}, log.takeLines())
}

func TestFinalIndexIsWrittenThroughThePacer(t *testing.T) {
	var log transferLog
	shard, err := NewDisk(vfs.WithHook(vfs.NewMemory(), log.recordOperation), testDirectory, Options{}).CreateWriteReplica(writeReplicaInfo)
	require.NoError(t, err)
	log.takeLines()
	require.NoError(t, shard.EndAppendsPaced(log.paceTransfer))
	require.Equal(t, []string{"scattered: write.idx write_back.idx", "sync: sync.idx", "sync: sync_directory"}, log.takeLines())
}
