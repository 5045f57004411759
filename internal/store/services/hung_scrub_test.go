package services

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestHungDiskFailsItsScrubAndBlocksNoLaterOne(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(5, 20_000)
	n := c.addReplica(siteA)
	n.hangDisk(vfs.OpRead)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := rpc.Call(ctx, c.caller, n.endpoint, protocol.ScrubDisks, protocol.Empty{})
	require.ErrorContains(t, err, "disk /disk has not responded")
	_, err = rpc.Call(ctx, c.caller, n.endpoint, protocol.ReleaseDisk, protocol.ReleaseDiskRequest{Process: n.store.GetNode().Process, Disk: n.getDisk().ID})
	require.NoError(t, err)
	_, err = rpc.Call(ctx, c.caller, n.endpoint, protocol.ScrubDisks, protocol.Empty{})
	require.NoError(t, err)
}
