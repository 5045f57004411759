package volume

import (
	"bytes"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestSequentialReadsOfParitySeekToTheChecksumsOncePer64MiB(t *testing.T) {
	const readBytes, areaBytes = 2 << 20, 66<<20 + 100
	memory, trailerReadCount := vfs.NewMemory(), 0
	parity := bytes.Repeat(needletest.GenerateContent(1, 1_000_003), 70)[:areaBytes]
	_, err := buildParity(t, NewDisk(memory, testDirectory, Options{}), parity)
	require.NoError(t, err)
	shard := mountShard(t, vfs.WithHook(memory, func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && operation.Offset+operation.Length > areaOffset+areaBytes {
			trailerReadCount++
		}
		return nil
	}), getFragmentInfo(4))
	for offset := 0; offset+readBytes <= areaBytes; offset += readBytes {
		data, err := shard.ReadRangeUncached(t.Context(), int64(offset), readBytes, nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(parity[offset:][:readBytes], data.Bytes))
		data.Release()
	}
	require.Equal(t, 2, trailerReadCount)
}

func TestRecentChecksumsHideNeitherDamageNorALostWriteOfAPurge(t *testing.T) {
	memory, parity := vfs.NewMemory(), needletest.GenerateContent(1, 4*ParityBlockSize)
	shard, err := buildParity(t, NewDisk(memory, testDirectory, Options{}), parity)
	require.NoError(t, err)
	readBlock := func(block int64) error {
		data, err := shard.ReadRangeUncached(t.Context(), block*ParityBlockSize, ParityBlockSize, nil)
		data.Release()
		return err
	}
	require.NoError(t, readBlock(0))
	require.NoError(t, shard.PurgeNeedles(t.Context(), roaring.BitmapOf(1), []Patch{{Data: make([]byte, ParityBlockSize)}}, nil))
	editFile(t, memory, getFilePath(getFragmentInfo(4), DataSuffix), func(contents []byte) []byte {
		copy(contents[areaOffset:], parity[:ParityBlockSize])
		contents[areaOffset+2*ParityBlockSize]++
		return contents
	})
	require.ErrorIs(t, readBlock(0), ErrCorrupt)
	require.NoError(t, readBlock(1))
	require.ErrorIs(t, readBlock(2), ErrCorrupt)
}
