package store

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
)

// A store gets a tombstone after its directory, and none for an expired needle.
func TestStoreTakesDeletedNeedlesFromTheRequest(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 1).closeAndAwaitReport()
	record := buildRecord(cluster.NeedleKey{Volume: 1})
	header, err := needle.ParseHeader(record, testSalt)
	require.NoError(t, err)
	request := protocol.FindStoredNeedlesRequest{Volume: 1, Contents: []protocol.ContentKey{{RecordLength: int64(len(record)), Checksum: header.ObjectChecksum}}}
	stored, err := f.findStoredNeedles(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, stored.Contents)

	request.Garbage = metadata.NewNeedleSet(roaring.BitmapOf(0))
	stored, err = f.findStoredNeedles(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, request.Contents, stored.Contents)
}

func TestPartSearchOmitsThePartsOfOtherGroups(t *testing.T) {
	f := startFixture(t)
	replica := f.createWriteReplica(1, 1)
	for index, group := range []uint32{7, 8, 0} {
		part := needletest.NewRecordBuilder([]byte("part"), "")
		part.Header.Kind = needle.KindPart
		require.NoError(t, part.SetAttribute(needle.AttributeUploadOrigin, metadata.UploadOrigin{PartGroup: group}.EncodeAttribute()))
		replica.sendBytes(part.Bind(cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(1 + index)}, testSalt).Bytes)
	}
	require.NoError(t, replica.awaitOutcome())
	request := protocol.FindStoredNeedlesRequest{Volume: 1, PartGroups: []uint32{7}, Garbage: metadata.NewNeedleSet(roaring.BitmapOf(0, 1, 2, 3))}
	stored, err := f.findStoredNeedles(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 3}, stored.DeletedParts.ToBitmap().ToArray())
	require.False(t, f.ListShards(1)[0].mayBePart(t.Context(), 0, request.PartGroups), "an index file of version 1 lists no kinds")
}
