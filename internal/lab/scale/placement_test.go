package scale

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestShardsUseAsManyNodesAndRacksAsPossible(t *testing.T) {
	for _, nodeCount := range []int{6, 30, 100, 500, 1500} {
		m := model{NodeCount: nodeCount, DisksPerNode: 1}
		for volumeIndex := range 1000 {
			nodes, racks := map[string]bool{}, map[string]bool{}
			for shardIndex := range cluster.NarrowFragments {
				node := m.buildNode(cluster.SiteA, m.placeShard(cluster.SiteA, volumeIndex, shardIndex), preloadedProcess)
				nodes[node.Name], racks[node.Rack] = true, true
			}
			require.Len(t, nodes, cluster.NarrowFragments)
			require.Len(t, racks, min(m.countRacks(), cluster.NarrowFragments))
		}
	}
}
