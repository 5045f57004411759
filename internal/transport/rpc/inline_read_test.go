package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestInlineReadContinuesAfterItsDeadline(t *testing.T) {
	t.Run("multiplexed", func(t *testing.T) { testInlineRead(t, false) })
	t.Run("pooled", func(t *testing.T) { testInlineRead(t, true) })
}

func testInlineRead(t *testing.T, isPooled bool) {
	const delayedLength = 77
	var callCount atomic.Int32
	testCluster, release := rpctest.NewCluster(t), make(chan struct{})
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.HandleRead(server, protocol.ReadNeedle, func(_ context.Context, request protocol.ReadRequest) (buffer.Ref, bool, error) {
			switch callCount.Add(1); request.Length {
			case 0:
				return buffer.Ref{}, false, errcode.ErrDeleted
			case delayedLength:
				<-release
			}
			return buffer.Ref{Bytes: needletest.GenerateContent(1, request.Length)}, true, nil
		})
	})
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	require.Nil(t, client.BeginRead(endpoint, protocol.ReadRequest{}, time.Now()))
	_, _, err := rpc.CallRead(t.Context(), client, endpoint, protocol.ReadNeedle, protocol.ReadRequest{Length: 1})
	require.NoError(t, err)
	if isPooled {
		waittest.WaitUntil(t, "a call has used a pooled connection", func() bool {
			data, _, err := rpc.CallRead(t.Context(), client, endpoint, protocol.ReadNeedle, protocol.ReadRequest{Length: 1})
			data.Release()
			require.NoError(t, err)
			return client.CountPooledCalls() > 0
		})
	}
	callCount.Store(1)
	beginRead := func(length int, timeout time.Duration) (read *rpc.InlineRead) {
		waittest.WaitUntil(t, "a connection is idle", func() bool {
			read = client.BeginRead(endpoint, protocol.ReadRequest{Length: length}, time.Now().Add(timeout))
			return read != nil
		})
		return read
	}
	requireContent := func(read *rpc.InlineRead, length int) {
		data, isHot, err := read.FinishRead(t.Context())
		require.NoError(t, err)
		require.True(t, isHot)
		require.Equal(t, needletest.GenerateContent(1, length), data.Bytes)
		data.Release()
	}

	overdue := beginRead(delayedLength, time.Millisecond)
	require.False(t, overdue.IsAnswered())
	close(release)
	requireContent(overdue, delayedLength)
	require.EqualValues(t, 2, callCount.Load())

	deleted := beginRead(0, time.Hour)
	require.True(t, deleted.IsAnswered())
	_, _, err = deleted.FinishRead(t.Context())
	require.ErrorIs(t, err, errcode.ErrDeleted)

	// Some of these deadlines pass in the middle of the reply.
	for index := range 60 {
		requireContent(beginRead(1<<20+index, time.Duration(index)*50*time.Microsecond), 1<<20+index)
	}
}
