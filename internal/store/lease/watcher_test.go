package lease

import (
	"log/slog"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

func TestPushAddsTombstonesButNoCursorOrLease(t *testing.T) {
	w := watcher{client: NewClient(Options{Logger: slog.New(slog.DiscardHandler)})}
	volume, encoded := w.client.AcquireVolume(1), metadata.EncodeBitmap(roaring.BitmapOf(7))
	require.True(t, w.addPushed([]protocol.TombstoneUpdate{{Volume: 1, Cursor: metadata.Cursor{Version: 5}, Bitmap: encoded}, {Volume: 2, Bitmap: encoded}}))
	require.ErrorIs(t, volume.CheckNeedle(7, clock.Clock{}.Now()), errcode.ErrDeleted)
	require.ErrorIs(t, volume.CheckNeedle(8, clock.Clock{}.Now()), errcode.ErrNoLease)
	require.Zero(t, volume.cursors)

	require.False(t, w.addPushed(nil), "a change without updates calls for a renewal")
	require.False(t, w.addPushed([]protocol.TombstoneUpdate{{Volume: 1, Bitmap: []byte{1}}}))
}
