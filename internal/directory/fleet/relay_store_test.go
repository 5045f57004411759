package fleet

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestRelayHoldsAWriteReplicaUnlessThatCostsMoreThanATransfer(t *testing.T) {
	const relayDisk, relayNode, choiceCount = cluster.DiskID(7), "7", 100
	for name, test := range map[string]struct {
		nodeCount                         int
		syncLatency                       time.Duration
		hasThree, isAvoided, isRestarting bool
		isAlwaysChosen                    bool
	}{
		"two replicas":             {nodeCount: 12, isAlwaysChosen: true},
		"three in four racks":      {nodeCount: 12, hasThree: true, isAlwaysChosen: true},
		"hard disk":                {nodeCount: 12, syncLatency: 20 * time.Millisecond},
		"avoided":                  {nodeCount: 12, isAvoided: true},
		"during a rolling restart": {nodeCount: 12, isRestarting: true},
		"few nodes are relays":     {nodeCount: 2000},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Now()
			f, topology := newLargeSite(now)
			topology.Meta.Imported.Complete, topology.Meta.ClusterVersion = true, cluster.Version6
			maps.DeleteFunc(topology.Nodes, func(_ string, node state.Node) bool { return int(node.Node.Disks[0]) >= test.nodeCount })
			for name, node := range topology.Nodes {
				node.Node.Rack = fmt.Sprint(int(node.Node.Disks[0]) % 4)
				if topology.Nodes[name] = node; test.isRestarting && node.Node.Disks[0] < relayDisk {
					f.candidates.restarts.recordRestart(name, now)
				}
			}
			report := f.diskReports[relayDisk]
			report.SyncLatency = test.syncLatency
			f.diskReports[relayDisk] = report
			request := protocol.PlaceWriteReplicasRequest{RelayNode: relayNode, AllowsThirdReplica: test.hasThree}
			if test.isAvoided {
				request.Avoid = []string{relayNode}
			}
			relayCount := 0
			for range choiceCount {
				targets, err := f.chooseWriteReplicas(topology, request, "", now)
				require.NoError(t, err)
				require.Equal(t, test.hasThree, len(targets) == cluster.MaxWriteReplicasPerSite)
				for _, target := range targets {
					if target.Node == relayNode {
						relayCount++
					}
				}
			}
			require.Equal(t, test.isAlwaysChosen, relayCount == choiceCount, "the relay was chosen %d times", relayCount)
		})
	}
}
