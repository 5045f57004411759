package native

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// failMarkerAppend fails the append that follows the object of the next completion.
func (f *fixture) failMarkerAppend() {
	f.fakeWriter.failingAppend.Store(f.fakeWriter.appendCount.Load() + 2)
}

func TestTusUploadOfTwoRequestsCompletesWithoutADirectory(t *testing.T) {
	const chunkIndex, markerIndex = 0, 2
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.startPatch(location, 0, "1").readResponse().requireOffset(t, 1)
	f.setDirectoryFailing(true)
	completed := f.startPatch(location, 1, "2").readResponse()
	require.Equal(t, http.StatusNoContent, completed.status)
	id, err := objectid.Parse(completed.header.Get(headerObjectID))
	require.NoError(t, err)
	require.True(t, f.isUnacknowledged(markerIndex))
	require.Equal(t, objects.GetMarkerGroup(id.Needle), f.readAppend(markerIndex).Origin.GetGroupKey(0))
	require.False(t, f.isAppendDeleted(markerIndex))

	f.setDirectoryFailing(false)
	waittest.WaitUntil(t, "the marker is deleted", func() bool { return f.isAppendDeleted(markerIndex) })
	require.Equal(t, []metadata.CopyLink{
		{Object: id.Needle, CopyID: f.readAppend(chunkIndex).ID},
		{Object: id.Needle, CopyID: objects.NewLastLinkID(id.Needle).FormatUnsigned()},
	}, f.directories[0].listCopyLinks(id.Needle))
	f.requireOnlyObject(completed, "12")
}

func TestCommitMarkedLinksReplacesTheQueueOfAStoppedGateway(t *testing.T) {
	f := newIdempotencyFixture(t)
	storeMarker := func(content []byte) objectid.ID {
		upload, err := f.Objects.AdmitUpload(t.Context(), int64(len(content)), 0)
		require.NoError(t, err)
		defer upload.Close()
		id, err := upload.StoreObject(objects.Content{
			Body: bytes.NewReader(content), MediaType: "application/octet-stream",
			VerifyBody: func(uint32) error { return nil }, IsAbandoned: func() bool { return false },
		})
		require.NoError(t, err)
		return id
	}
	object := cluster.NeedleKey{Volume: 7, Sequence: 1}
	link := metadata.CopyLink{Object: object, CopyID: objects.NewChunkGroupID(1).FormatUnsigned()}
	markers := []objectid.ID{storeMarker(objects.EncodeRecord([]metadata.CopyLink{link}))}

	isCommitted, err := f.Objects.CommitMarkedLinks(t.Context(), objects.GetMarkerGroup(cluster.NeedleKey{Volume: 8}), markers)
	require.NoError(t, err)
	require.False(t, isCommitted, "the marker belongs to another group")

	isCommitted, err = f.Objects.CommitMarkedLinks(t.Context(), objects.GetMarkerGroup(object), markers)
	require.NoError(t, err)
	require.True(t, isCommitted)
	require.Equal(t, []metadata.CopyLink{link, {Object: object, CopyID: objects.NewLastLinkID(object).FormatUnsigned()}}, f.directories[0].listCopyLinks(object))
	waittest.WaitUntil(t, "the marker is deleted", func() bool { return f.isAppendDeleted(0) })
}
