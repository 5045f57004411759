package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
)

func TestEveryChunkOfManyOverlapsIsLinkedToTheObject(t *testing.T) {
	f := newSlotFixture(t)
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
	require.Len(t, isLinked, len(clients))
}
