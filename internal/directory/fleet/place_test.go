package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// newLargeSite returns more nodes than a choice reads, each with one disk and a heartbeat at now.
func newLargeSite(now time.Time) (*Fleet, *replicated.Topology) {
	f := newEmptyFleet()
	topology := &replicated.Topology{Nodes: map[string]state.Node{}, Disks: map[cluster.DiskID]state.Disk{}}
	for id := range cluster.DiskID(2000) {
		node := cluster.Node{Name: fmt.Sprint(int(id)), Machine: fmt.Sprint(int(id)), Process: 1, Disks: []cluster.DiskID{id}}
		topology.Nodes[node.Name] = state.Node{NodeRecord: metadata.NodeRecord{Node: node}}
		topology.Disks[id] = state.Disk{ID: id, Node: node.Name, InventoryProcess: 1}
		f.recordHeartbeat(protocol.HeartbeatRequest{Node: node}, now)
	}
	return f, topology
}

func TestLargeSiteHonorsThePreferredNodeAndReservesItsDisk(t *testing.T) {
	now := time.Now()
	f, topology := newLargeSite(now)
	for _, name := range []string{"0", "77", "999", "1999"} {
		targets := f.chooseTargets(topology, placement.Request{Count: 2, Prefer: []string{name}}, now)
		require.Equal(t, name, targets[0].Node)
		f.reserveDisk(targets[0], state.ActiveWeight, now)
		require.InDelta(t, 1, placement.FindNodeDisks(f.candidates.disks, name)[0].Load, 0)
	}
}

func TestStaleCandidatesAreNeverChosenAndRarelyCauseAListing(t *testing.T) {
	listedAt := time.Now()
	now := listedAt.Add(time.Millisecond)
	f, topology := newLargeSite(listedAt)
	f.listCandidates(topology, listedAt)
	silent := heartbeat{receivedAt: now.Add(-responseTimeout)}

	f.heartbeats["77"] = silent
	targets := f.chooseTargets(topology, placement.Request{Count: 2, Prefer: []string{"77"}}, now)
	require.Len(t, targets, 2)
	require.NotContains(t, []string{targets[0].Node, targets[1].Node}, "77")
	require.Equal(t, listedAt, f.candidates.listedAt)

	for name := range f.heartbeats {
		if name != "5" && name != "6" {
			f.heartbeats[name] = silent
		}
	}
	targets = f.chooseTargets(topology, placement.Request{Count: 2}, now)
	require.ElementsMatch(t, []string{"5", "6"}, []string{targets[0].Node, targets[1].Node})
	require.Equal(t, now, f.candidates.listedAt)
}
