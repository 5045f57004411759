package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
)

func TestEveryChunkOfManyOverlapsIsLinkedToTheObject(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.fakeWriter.pause.setClosed(true)
	var clients [12]*rawClient
	for index := range clients {
		clients[index] = f.startPatch(location, 0, "1")
		f.waitForAppendCount(int64(index + 1))
	}
	f.fakeWriter.pause.setClosed(false)
	for _, client := range clients {
		require.Contains(t, []int{http.StatusNoContent, http.StatusConflict, http.StatusServiceUnavailable}, client.readResponse().status)
	}
	f.waitUntilSettled()
	completed := f.startPatch(location, 1, "2").readResponse()
	f.requireOnlyObject(completed, "12")
	f.waitUntilSettled()
	require.False(t, f.hasUnknownChunkLink())
	id, err := objectid.Parse(completed.header.Get(headerObjectID))
	require.NoError(t, err)
	isLinked := map[string]bool{}
	for _, link := range f.directories[0].listCopyLinks(id.Needle) {
		isLinked[link.CopyID] = true
	}
	for index := range cluster.Sequence(len(clients)) {
		chunk := f.readAppend(index)
		require.True(t, isLinked[chunk.ID] || isLinked[objects.NewChunkGroupID(chunk.Origin.ChunkOwner).FormatUnsigned()] && f.isUnacknowledged(index))
	}
}
