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

func TestWriteReplicasPreferOwnFlashThenOtherFlashThenHardDisks(t *testing.T) {
	const nodeCount = 4
	for name, makeUnusable := range map[string]func(*protocol.DiskReport, *state.Disk){
		"full": func(report *protocol.DiskReport, _ *state.Disk) { report.FreeBytes = 0 },
		"filling": func(report *protocol.DiskReport, _ *state.Disk) {
			report.AppendedBytes = report.FreeBytes / inflowHeartbeatCount
		},
		"failed": func(report *protocol.DiskReport, _ *state.Disk) { report.Failed = true },
		"overloaded": func(_ *protocol.DiskReport, disk *state.Disk) {
			disk.OpenWeight = 2 * maxFlashLoad * state.ActiveWeight
		},
	} {
		for unusableCount, expectedFlashCount := range []int{2, 2, 2, 1, 0} {
			f, now := newEmptyFleet(), time.Now()
			topology := &replicated.Topology{Nodes: map[string]state.Node{}, Disks: map[cluster.DiskID]state.Disk{}}
			for index := range nodeCount {
				hardID, flashID := cluster.DiskID(10+index), cluster.DiskID(20+index)
				node := cluster.Node{Name: fmt.Sprint(index), Machine: fmt.Sprint(index), Process: 1, Disks: []cluster.DiskID{hardID, flashID}}
				report, flash := protocol.DiskReport{Disk: flashID, IsFlash: true, FreeBytes: 1e3}, state.Disk{ID: flashID, Node: node.Name, InventoryProcess: 1}
				if index < unusableCount {
					makeUnusable(&report, &flash)
				}
				topology.Nodes[node.Name] = state.Node{NodeRecord: metadata.NodeRecord{Node: node}}
				topology.Disks[hardID], topology.Disks[flashID] = state.Disk{ID: hardID, Node: node.Name, InventoryProcess: 1}, flash
				f.diskReports[flashID] = protocol.DiskReport{}
				f.recordHeartbeat(protocol.HeartbeatRequest{Node: node, Disks: []protocol.DiskReport{{Disk: hardID, FreeBytes: 1e9}, report}}, now)
			}
			request := placement.Request{Count: 2, SizeBytes: 1, Prefer: []string{"0"}}
			f.preferFlash(&request, topology, now)
			targets, flashCount := f.chooseTargets(topology, request, now), 0
			require.Len(t, targets, 2)
			for _, target := range targets {
				require.Equal(t, !target.IsFlash, f.isFallback(target))
				if target.IsFlash {
					flashCount++
				}
			}
			require.Equal(t, expectedFlashCount, flashCount, "%d flash disks are %s", unusableCount, name)
			require.Equal(t, unusableCount == 0, targets[0].ID == 20)
		}
	}
}
