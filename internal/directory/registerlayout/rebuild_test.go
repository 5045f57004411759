package registerlayout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// isFirstLayoutDelayed decides for a site that had the nodes "0" to "4", at age after the reports of the named empty nodes.
func isFirstLayoutDelayed(age time.Duration, names ...string) bool {
	c := Coordinator{earlierNodes: []string{"0", "1", "2", "3", "4"}, hasEarlierNodes: true, reports: map[string]report{}, usableAt: time.Now().Add(-age)}
	nodes := map[string]Node{}
	for _, name := range names {
		c.reports[name], nodes[name] = report{}, Node{LogID: 1}
	}
	return c.awaitsEarlierNodesLocked(nodes)
}

func TestRebuiltDirectoryWaitsForMostOfItsEarlierNodes(t *testing.T) {
	require.True(t, isFirstLayoutDelayed(time.Hour, "0"))
	require.True(t, isFirstLayoutDelayed(0, "new-0", "new-1", "new-2", "new-3", "new-4"))
	require.True(t, isFirstLayoutDelayed(absenceTimeout/2, "0", "new-0"))
	require.False(t, isFirstLayoutDelayed(absenceTimeout, "new-0", "new-1", "new-2", "new-3", "new-4"))
	require.True(t, isFirstLayoutDelayed(maxRegistrationTimeout/2, "0", "1"))
	require.False(t, isFirstLayoutDelayed(maxRegistrationTimeout, "new-0", "new-1"))
	require.False(t, isFirstLayoutDelayed(0, "0", "1", "2"))
}

func TestSiteLossCoversTheSecondOfTheRebuild(t *testing.T) {
	const rebuiltUnix = 1000
	require.Nil(t, recordRebuild(&metadata.RegisterLayout{}, rebuiltUnix, time.UnixMilli(1_000_999)))
	for _, nowUnix := range []int64{rebuiltUnix + 1, rebuiltUnix - 100} {
		loss := recordRebuild(&metadata.RegisterLayout{}, rebuiltUnix, time.Unix(nowUnix, 0)).Members[0]
		require.True(t, loss.IsSiteLoss())
		require.EqualValues(t, 1_001_000, loss.EndEpoch)
	}
}
