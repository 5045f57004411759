package registerlayout

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestRestartWaitsUntilAnAbsentNodeOfAnotherRackIsReplaced(t *testing.T) {
	nodes, isVoting := map[string]Node{}, map[string]bool{}
	for index := range 6 {
		name := fmt.Sprint(index)
		nodes[name], isVoting[name] = Node{Node: cluster.Node{Name: name, Rack: fmt.Sprint(index % 3)}, LogID: 1}, true
	}
	completeTransfers := func(layout *metadata.RegisterLayout) *metadata.RegisterLayout {
		for name, node := range nodes {
			if node.TransferredEpoch = layout.GetEpoch(); isVoting[name] {
				nodes[name] = node
			}
		}
		return PlanLayout(layout, nodes, 0)
	}
	layout := PlanLayout(nil, nodes, 0)
	require.Error(t, checkQuorums(layout, []string{"1", "4"}, isVoting), "epoch 0 ignores racks")
	layout = completeTransfers(layout)
	require.NoError(t, checkQuorums(layout, []string{"1", "4"}, isVoting))
	require.Same(t, layout, PlanLayout(layout, nodes, 0))

	draining := maps.Clone(nodes)
	draining["0"] = Node{Node: nodes["0"].Node, LogID: 1, IsDraining: true}
	require.Equal(t, map[string]bool{"0": true}, findLeavingNodes(layout, draining))

	isVoting["0"] = false
	require.NoError(t, checkQuorums(layout, []string{"3"}, isVoting))
	require.Error(t, checkQuorums(layout, []string{"1"}, isVoting))
	nodes["0"] = Node{Node: nodes["0"].Node, IsAbsent: true}
	layout = PlanLayout(layout, nodes, 0)
	require.Error(t, checkQuorums(layout, []string{"1"}, isVoting), "the transfer is pending")
	layout = completeTransfers(layout)
	require.Len(t, layout.Members, 5)
	require.NoError(t, checkQuorums(layout, []string{"1"}, isVoting))
}

func TestRackIsRefusedWithoutALayoutAndReports(t *testing.T) {
	require.ErrorIs(t, checkQuorums(nil, []string{"0", "1"}, nil), errSharedRegisters)
	require.NoError(t, checkQuorums(nil, []string{"0"}, nil))
}
