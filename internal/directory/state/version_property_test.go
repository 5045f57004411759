package state

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestReaderSkipsOnlyBlocksThatAreKnownToBeOld(t *testing.T) {
	const volumeCount = 2000
	options := &pebble.Options{FS: vfs.NewMem(), DisableAutomaticCompactions: true}
	writeTable := func(volumeCount, version uint64) *pebble.DB {
		database, err := pebble.Open("", options)
		require.NoError(t, err)
		for volume := range volumeCount {
			require.NoError(t, database.Set(makeKey(prefixTombstone, volume, version), metadata.EncodeBitmap(roaring.BitmapOf(uint32(version))), nil))
		}
		require.NoError(t, database.Flush())
		return database
	}
	require.NoError(t, writeTable(1, 20).Close()) // as the first release wrote it
	options.BlockPropertyCollectors = append(options.BlockPropertyCollectors, NewVersionCollector)
	require.NoError(t, writeTable(volumeCount, 10).Close())
	database := writeTable(1, 11)
	defer database.Close()

	readAll := func(afterVersion uint64) (firstVolume []uint32, blockBytes uint64) {
		reader, err := View{Reader: database}.OpenTombstones(afterVersion)
		require.NoError(t, err)
		defer reader.Close()
		union := roaring.New()
		for volume := range cluster.VolumeID(volumeCount) {
			encoded, err := reader.ReadEncoded(volume, afterVersion)
			require.NoError(t, err)
			if volume == 0 {
				require.NoError(t, mergeBitmap(union, encoded))
			}
		}
		return union.ToArray(), reader.iterator.Stats().InternalStats.BlockBytes
	}
	all, allBytes := readAll(9)
	recent, recentBytes := readAll(10)
	require.Equal(t, []uint32{10, 11, 20}, all)
	require.Equal(t, []uint32{11, 20}, recent)
	require.Less(t, recentBytes, allBytes/10)
}
