package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

func TestUnsentRepliesToPeersAreBounded(t *testing.T) {
	t.Parallel()
	pool := memory.NewPool(memory.Options{Limit: int64(MinReadMemory)})
	const length = 4 << 20
	read := func(context.Context, reader.Query) (buffer.Ref, bool, error) { return buffer.Get(length), false, nil }
	serveRead := newPeerReadHandler(read, func(int) *memory.Pool { return pool })
	request := protocol.SiteReadRequest{Layout: needle.Layout{ContentLength: length}, Content: needle.Span{Length: length}, WithContent: true, MaxWait: time.Millisecond}
	for unsentBytes := length; ; unsentBytes += length {
		reply, _, err := serveRead(t.Context(), request)
		if err != nil {
			require.ErrorIs(t, err, errcode.ErrBusy)
			return
		}
		defer reply.Release()
		require.LessOrEqual(t, unsentBytes, int(MinReadMemory))
	}
}
