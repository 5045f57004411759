package store

import (
	"bytes"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestScanQueuesACorruptManifestForRepair(t *testing.T) {
	f := startFixture(t)
	replica, content := f.createWriteReplica(1, 1), []byte("content of the manifest")
	key, builder := cluster.NeedleKey{Volume: 1, Sequence: 1}, needletest.NewRecordBuilder(content, "")
	builder.Header.Kind = needle.KindManifest
	replica.sendBytes(builder.Bind(key, testSalt).Bytes)
	require.NoError(t, replica.awaitOutcome())
	stored, err := vfs.ReadFile(f.memory, replica.getPath(volume.DataSuffix))
	require.NoError(t, err)
	file, err := f.memory.Open(replica.getPath(volume.DataSuffix), vfs.ReadWrite)
	require.NoError(t, err)
	require.NoError(t, file.WriteAt(int64(bytes.Index(stored, content)), []byte{0}))
	require.NoError(t, file.Close())

	_, err = f.scanParts(t.Context(), protocol.ScanPartsRequest{Volume: 1, Needles: metadata.EncodeBitmap(roaring.BitmapOf(0, 1))})
	require.NoError(t, err)
	require.Len(t, f.badNeedles.keys, 1)
	require.Equal(t, key, <-f.badNeedles.keys)
}
