package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/space"
)

func TestFailingStoreRanksBetweenProbationAndSuspicion(t *testing.T) {
	for isOnProbation, omittedNode := range map[bool]string{true: "late", false: "degraded"} {
		var disks []Disk
		for _, name := range []string{"degraded", "healthy", "late"} {
			disks = append(disks, Disk{Node: name, Machine: name, Space: space.Disk{FreeBytes: 1000}})
		}
		disks[0].Degraded, disks[0].IsOnProbation = true, isOnProbation
		chosen := ChooseDisks(disks, Request{Count: 2, Avoid: []string{"late", "healthy"}, FailingCount: 1}, newRandom())
		require.NotContains(t, []string{chosen[0].Node, chosen[1].Node}, omittedNode)
	}
}
