package store

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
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
