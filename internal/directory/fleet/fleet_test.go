package fleet

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/detector"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// newEmptyFleet has no group, so it can neither commit nor read the state.
func newEmptyFleet() *Fleet {
	return New(Options{Detector: detector.DefaultConfig(), State: &replicated.State{}, Logger: slog.New(slog.DiscardHandler)})
}

func TestUnknownDiskIsRegisteredToNoProcess(t *testing.T) {
	for _, process := range []cluster.ProcessID{0, 1} {
		require.Equal(t, errcode.Conflict, errcode.GetCode(newEmptyFleet().checkRegistration(7, process)), "process %s", process)
	}
}

func TestHeartbeatOfARemovedNodeIsForgottenOnceItIsSilent(t *testing.T) {
	f, now := newEmptyFleet(), time.Now()
	topology := &replicated.Topology{Nodes: map[string]state.Node{"kept": {}, "removed": {NodeRecord: metadata.NodeRecord{Removed: true}}}}
	for name := range topology.Nodes {
		f.recordHeartbeat(protocol.HeartbeatRequest{Node: cluster.Node{Name: name}}, now)
	}
	f.forgetRemoved(topology, now)
	require.Len(t, f.heartbeats, 2, "the removed node may be registering again")
	f.forgetRemoved(topology, now.Add(responseTimeout))
	require.Contains(t, f.heartbeats, "kept")
	require.NotContains(t, f.heartbeats, "removed")
}
