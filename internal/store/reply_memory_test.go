package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/buffer"
)

func TestUnsentRepliesAreBounded(t *testing.T) {
	f := newFixture(t, "/disk")
	f.options.Config.MaxPendingReadBytes = MinPendingReadBytes
	f.startStore()
	f.createWriteReplica(1, 6)
	require.NoError(t, f.readNeedle(1, 5))
	request := newReadRequest(1, 5)
	request.MaxWait = 500 * time.Millisecond
	var unsent []buffer.Ref
	for {
		data, _, err := f.serveRead(t.Context(), request)
		if err != nil {
			require.ErrorIs(t, err, errcode.ErrBusy)
			break
		}
		unsent = append(unsent, data)
		require.LessOrEqual(t, len(unsent)*request.Length, MinPendingReadBytes)
	}
	require.NoError(t, f.readNeedle(1, 5), "the node's own gateway has another budget")
	buffer.ReleaseAll(unsent)
	data, _, err := f.serveRead(t.Context(), request)
	require.NoError(t, err)
	data.Release()
}
