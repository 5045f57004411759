package registerlayout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestMergedLayoutKeepsTheLossOfTwoLogs(t *testing.T) {
	const lossUnix, lossEpoch, earlierEpoch, currentEpoch = 2, 2000, 1000, 3000
	earlier := &metadata.RegisterLayout{Revision: earlierEpoch, Epochs: []uint64{earlierEpoch}}
	current := &metadata.RegisterLayout{Revision: currentEpoch, Epochs: []uint64{currentEpoch}}
	nodes := map[string]Node{}
	for index, name := range []string{"intact", "empty-1", "empty-2"} {
		node := Node{Node: cluster.Node{Name: name}, LogID: uint64(index + 1)}
		earlier.Members = append(earlier.Members, newMember(node, 0))
		if name != "intact" {
			node.LogID += 10
			current.Members = append(current.Members, newMember(node, 0))
		}
		nodes[name] = node
	}
	RecordSiteLoss(current, lossUnix)
	merged := PlanLayout(mergeLayouts(earlier, current), nodes, 0)
	require.Zero(t, getSiteLossEpoch(merged))
	members := listMembers(merged, earlierEpoch)
	pendingCount, lostCount := metadata.CountUntransferred(members, earlierEpoch)
	require.Equal(t, [2]int{1, 2}, [2]int{pendingCount, lostCount})
	require.EqualValues(t, lossEpoch, metadata.GetLossUnixMilli(members, earlierEpoch, 2))
}
