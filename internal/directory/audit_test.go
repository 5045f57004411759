package directory_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (n *fakeNode) confirmShards(_ context.Context, request protocol.ConfirmShardsRequest) (response protocol.ConfirmShardsResponse, err error) {
	n.editLocked(func() {
		if n.isUnreachable || request.Process != n.node.Process {
			err = errors.New("connection refused")
			return
		}
		for _, recorded := range request.Disks {
			assert.Equal(n.t, n.getLabel(), recorded.Disk)
			response.Disks = append(response.Disks, protocol.NewDiskConfirmation(slices.Collect(maps.Values(n.disks[n.disk])), recorded, nil))
			if recorded.Digest != nil {
				n.digestCount++
			}
		}
	})
	return response, err
}

func (s *testSite) listUnderReplicated() []protocol.UnderReplicatedVolume {
	return mustCall(s, protocol.AuditVolumes, protocol.PageRequest{}).Volumes
}

// startAuditedSite returns site a, which repairs nothing, with a sealed volume and the two nodes that hold it.
func startAuditedSite(t *testing.T, nodeCount int) (*testSite, cluster.Volume, [2]*fakeNode) {
	config := newTestConfig()
	config.Detector.DownAfter = units.Duration(time.Hour)
	site, peer := startCluster(t, config, 1, nodeCount)
	volume := site.nodes[0].writeVolume()
	site.awaitVolume(volume.ID, "replicated")
	peer.awaitVolume(volume.ID, "replicated")
	require.Empty(t, site.listUnderReplicated())
	return site, volume, [2]*fakeNode{site.findNode(volume.WriteReplicas[0][0].Node), site.findNode(volume.WriteReplicas[0][1].Node)}
}

func TestOnlyShardsThatAStoreConfirmsNowCount(t *testing.T) {
	t.Parallel()
	editFiles := func(edit func(*metadata.ShardReport)) func(*fakeNode) {
		return func(n *fakeNode) {
			n.editLocked(func() {
				for id, file := range n.disks[n.disk] {
					edit(&file)
					n.disks[n.disk][id] = file
				}
			})
		}
	}
	for name, injectFault := range map[string]func(*fakeNode){
		"node has just stopped":  func(n *fakeNode) { n.stop() },
		"only heartbeats arrive": func(n *fakeNode) { n.editLocked(func() { n.isUnreachable = true }) },
		"file has vanished":      func(n *fakeNode) { n.editLocked(func() { clear(n.disks[n.disk]) }) },
		"damage is not reported": editFiles(func(file *metadata.ShardReport) { file.Damaged = true }),
		"file is shorter":        editFiles(func(file *metadata.ShardReport) { file.End-- }),
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site, volume, holders := startAuditedSite(t, 4)
				partner := protocol.CheckRestartRequest{Name: holders[1].node.Name}
				require.True(t, mustCall(site, protocol.CheckRestart, partner).Safe)
				injectFault(holders[0])
				underReplicated := site.listUnderReplicated()
				require.Len(t, underReplicated, 1)
				require.Equal(t, volume.ID, underReplicated[0].Volume)
				require.Contains(t, underReplicated[0].Reason, holders[0].node.Name)
				counts := site.getStatus().Volumes
				require.True(t, counts.AtRisk == 1 || counts.IsCounting, "%+v", counts)
				require.Contains(t, strings.Join(mustCall(site, protocol.CheckRestart, partner).Reasons, ""), volume.ID.String())
			})
		})
	}
}

func TestAuditNoticesTheLossOfAShardThatIsNewerThanThePreviousAudit(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _, holders := startAuditedSite(t, 2)
		later := holders[0].writeVolume()
		site.awaitVolume(later.ID, "replicated")
		lost := later.WriteReplicas[0][0]
		holders[0].editLocked(func() { delete(site.disks[lost.Disk], lost.Shard) })
		require.Len(t, site.listUnderReplicated(), 1)
	})
}

func TestAuditScansNoRecordsOfDisksThatMatch(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holders := startAuditedSite(t, 2)
		site.deleteRange(volume.ID, 0, 50)
		site.runOperation(protocol.OperationCompact)
		site.awaitVolume(volume.ID, "replicated")
		site.awaitVolume(holders[0].writeVolume().ID, "replicated")
		holders[0].editLocked(func() { holders[0].digestCount, holders[1].digestCount = 0, 0 })
		require.Empty(t, site.listUnderReplicated())
		holders[0].editLocked(func() { assert.Zero(t, holders[0].digestCount+holders[1].digestCount) })
	})
}

func TestNodeThatAcceptsNoCallIsRepaired(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		node := site.nodes[0]
		site.awaitVolume(node.writeVolume().ID, "replicated")
		node.editLocked(func() { node.isUnreachable = true })
		waittest.WaitUntil(t, "the audit passes", func() bool { return len(site.listUnderReplicated()) == 0 })
		require.Contains(t, site.getStatus().Nodes[0].Evidence, "does not answer at its address")
	})
}

func TestFileOfAnUnknownVolumeIsShownAndKept(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _, holders := startAuditedSite(t, 2)
		require.Empty(t, site.getStatus().Warnings)
		node := holders[0]
		node.stop()
		node.editLocked(func() {
			node.disks[node.disk][7] = metadata.ShardReport{Info: cluster.ShardInfo{Volume: 0xabc, Shard: 7}}
		})
		node.startProcess()
		site.awaitStatus("the file is unexplained", func(status protocol.SiteStatus) bool {
			return len(status.Warnings) == 1 && strings.Contains(status.Warnings[0].Text, "0000000000000abc-0000000000000007.vol")
		})
		require.Len(t, site.listFiles(0xabc), 1)
	})
}

func TestRemovalOfALastShardNeedsForce(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holders := startAuditedSite(t, 3)
		site.interceptJobs(func(ctx context.Context) error { // a repair would add a copy
			<-ctx.Done()
			return ctx.Err()
		})
		for _, holder := range holders {
			holder.stop()
		}
		site.awaitStatus("both holders are silent", func(status protocol.SiteStatus) bool {
			return len(slices.DeleteFunc(status.Nodes, func(node protocol.NodeStatus) bool { return node.HeartbeatAge < 10*time.Second })) == 2
		})
		mustCall(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: holders[0].node.Name}) // site b confirms the volume

		request := protocol.RemoveNodeRequest{Name: holders[1].node.Name}
		for _, writeReplica := range volume.WriteReplicas[1] {
			site.sites[1].findNode(writeReplica.Node).stop()
		}
		_, err := callSite(site, protocol.RemoveNode, request)
		require.ErrorContains(t, err, "may hold the last copy of 1 volume, such as "+volume.ID.String())
		site.sites[1].stopDirectory()
		_, err = callSite(site, protocol.RemoveNode, request)
		require.ErrorContains(t, err, "site b does not answer")
		request.Force = true
		mustCall(site, protocol.RemoveNode, request)
	})
}

func TestDrainThatEmptiesASiteNeedsForce(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		for range 2 {
			mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: "a-0", Draining: true})
		}
		request := protocol.DrainNodeRequest{Name: "a-1", Draining: true}
		_, err := callSite(site, protocol.DrainNode, request)
		require.ErrorContains(t, err, "1 of the 2 machines")
		request.Force = true
		mustCall(site, protocol.DrainNode, request)
	})
}
