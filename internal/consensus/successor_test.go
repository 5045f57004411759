package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderTransfersLeadershipToNoStuckMember(t *testing.T) {
	for index := 1; index < 5; index++ {
		s, members := startSettledGroup(t)
		leader, stuck := members[0], members[index]
		failNextCommand(leader, processList{stuck})
		s.runTicks(liveTicks)
		require.NotZero(t, stuck.core.stuckIndex)
		require.True(t, leader.core.transferLeadership())
		require.NotEqual(t, stuck.core.id, leader.core.node.BasicStatus().LeadTransferee)
	}
}
