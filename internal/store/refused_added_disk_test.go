package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestAddedDiskThatNoLongerOpensCanBeForgotten(t *testing.T) {
	f := newFixture(t, "/disk")
	f.options.RegistryPath = "/data/disks.json"
	f.startStore()
	require.NoError(t, f.Store.registry.setAdded("/dead", true, false))
	f.restartAfterPowerLoss()
	listRefused := func() []protocol.RefusedDisk { return f.exchangeHeartbeat(protocol.HeartbeatResponse{}).RefusedDisks }
	require.Len(t, listRefused(), 1)
	_, err := f.releaseDisk(t.Context(), protocol.ReleaseDiskRequest{Process: f.node.Process, RefusedPath: "/dead"})
	require.NoError(t, err)
	require.Empty(t, listRefused())
	f.restartAfterPowerLoss()
	require.Empty(t, listRefused())
}
