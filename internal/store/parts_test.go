package store

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestOnlyLiveUnfencedPartsAreConfirmed(t *testing.T) {
	f := startFixture(t)
	shard := f.createWriteReplica(1, 3).request.WriteReplica.Shard
	parts := []cluster.NeedleKey{{Volume: 1}, {Volume: 1, Sequence: 1}, {Volume: 1, Sequence: 2}, {Volume: 1, Sequence: 3}, {Volume: 2}}
	for _, directory := range f.directories {
		directory.deleteNeedles(1, 1, uint32(parts[2].WithFlag(cluster.UploadFence).Sequence))
	}
	f.waitUntil("the store has the fence", func() bool { return f.IsDeleted(parts[2].WithFlag(cluster.UploadFence)) })
	require.NoError(t, f.readNeedle(1, 2), "a fence deletes nothing")
	response, err := f.confirmParts(t.Context(), protocol.PartList{Parts: parts})
	require.NoError(t, err)
	require.Equal(t, []cluster.ShardID{shard, 0, 0, 0, 0}, response.Shards)
}

func TestScanFindsPartsAndOmitsUnreadableManifests(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 1)
	partKey, part := cluster.NeedleKey{Volume: 1, Sequence: 1}, needletest.NewRecordBuilder([]byte("part"), "")
	part.Header.Kind = needle.KindPart
	o.sendBytes(part.Bind(partKey, testSalt).Bytes)
	list := needletest.NewRecordBuilder(manifest.Manifest{Size: 4, Parts: []manifest.Part{{Needle: partKey, Checksum: part.Header.ObjectChecksum}}}.Encode(), "a/b")
	list.Header.Kind, list.Header.ObjectSize, list.Header.ObjectChecksum = needle.KindManifest, 4, part.Header.ObjectChecksum
	o.sendBytes(list.Bind(cluster.NeedleKey{Volume: 1, Sequence: 2}, testSalt).Bytes)
	require.NoError(t, o.awaitOutcome())

	all := metadata.EncodeBitmap(roaring.BitmapOf(0, 1, 2))
	scanVolume := func() protocol.ScanPartsResponse {
		response, err := f.scanParts(t.Context(), protocol.ScanPartsRequest{Volume: 1, WriteReplicas: []cluster.WriteReplica{o.request.WriteReplica}, Needles: all})
		require.NoError(t, err)
		return response
	}
	expected := protocol.ScanPartsResponse{Examined: all, Parts: []cluster.Sequence{1}, NamedParts: []cluster.NeedleKey{partKey}, AcknowledgedEnd: &o.sentCount}
	expected.NamingManifests = []cluster.Sequence{2}
	require.Equal(t, expected, scanVolume())

	f.restartAfterPowerLoss()
	f.waitUntilReady()
	expected.AcknowledgedEnd = nil // the disk may have been rolled back
	require.Equal(t, expected, scanVolume())

	f.failOperations(vfs.OpRead, "volumes")
	require.Equal(t, protocol.ScanPartsResponse{Examined: metadata.EncodeBitmap(roaring.BitmapOf(0))}, scanVolume(), "only the object needs no read")
}
