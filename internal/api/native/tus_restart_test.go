package native

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestObjectIsLinkedToTheChunksOfAnEarlierUploadToItsPath(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	f.startPatch(f.createTusUpload(path), 0, "1").readResponse().requireOffset(t, 1)
	f.sendLastPatch(f.createTusUpload(path)).requireOffset(t, 2)
	waittest.WaitUntil(t, "the object is linked to an unknown chunk", f.hasUnknownChunkLink)
}

func TestObjectIsLinkedToTheChunksOfALaterUploadToItsPath(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	f.sendLastPatch(f.createTusUpload(path)).requireOffset(t, 2)
	require.False(t, f.hasUnknownChunkLink())
	f.startPatch(f.createTusUpload(path), 0, "1").readResponse().requireOffset(t, 1)
	waittest.WaitUntil(t, "the object is linked to an unknown chunk", f.hasUnknownChunkLink)
}
