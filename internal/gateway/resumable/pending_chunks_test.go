package resumable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
)

func TestUnrecordedChunkOfVersion3IsUnknownUntilItsUploadExpires(t *testing.T) {
	const expiresUnix = 1_800_000_000
	id := objectid.ID{Size: 2}
	for _, state := range []State{{ExpiresUnix: expiresUnix, PendingChunks: []uint64{1}}, {ExpiresUnix: expiresUnix, Version3UnusedChunks: []string{"chunk"}}} {
		require.Equal(t, []objectid.ID{objects.NewUnknownChunksID(id, time.Unix(expiresUnix, 0))}, (&Upload{State: state}).listUnrecordedChunks(id))
	}
}
