package directory_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (s *testSite) awaitNewestVersion() {
	s.awaitStatus("the newest version is committed", func(status protocol.SiteStatus) bool { return status.Versions.Committed == cluster.NewestVersion })
}

func startUpgradedCluster(t *testing.T, memberCount int) (siteA, siteB *testSite) {
	siteA, siteB = startCluster(t, newTestConfig(), memberCount, 2)
	siteA.awaitNewestVersion()
	siteB.awaitNewestVersion()
	return siteA, siteB
}

// newMemberClients returns clients with the credentials of a member of s.
func (s *testSite) newMemberClients() (own, peer *rpc.DirectoryClient) {
	client, other := s.network.NewClient(s.site, cluster.DirectoryRole), s.sites[s.site.GetPeer()]
	return rpc.NewDirectoryClient(client, s.site, s.addresses), rpc.NewDirectoryClient(client, other.site, other.addresses)
}

// saveBackup returns a function that replaces both directories by the backup, and skips every store.
func (s *testSite) saveBackup(skippedGateways ...string) (restoreBackup func()) {
	own, peer := s.newMemberClients()
	var file bytes.Buffer
	_, err := backup.Save(s.t.Context(), own, peer, &file)
	require.NoError(s.t, err)
	require.NoError(s.t, backup.AppendEnd(&file, nil))
	return func() {
		s.stopDirectory()
		s.sites[peer.Site].stopDirectory()
		s.sites[peer.Site].bootstrapDirectory()
		_, err := backup.Restore(s.t.Context(), backup.RestoreOptions{Lost: own, Target: peer, File: bytes.NewReader(file.Bytes()), SkippedStores: append(skippedGateways, "a-0", "a-1", "b-0", "b-1")})
		require.NoError(s.t, err)
		s.bootstrapDirectory()
	}
}

func (s *testSite) awaitAdoption(id cluster.VolumeID, expectedLength cluster.Sequence) {
	waittest.WaitUntil(s.t, "the volume is adopted", func() bool {
		if _, err := callSite(s, protocol.AuditVolumes, protocol.PageRequest{}); err != nil {
			require.ErrorContains(s.t, err, "the restore skipped") // until that store reports
			return false
		}
		volumes := mustCall(s, protocol.ListVolumes, protocol.ListVolumesRequest{}).Volumes
		return slices.ContainsFunc(volumes, func(volume protocol.VolumeStatus) bool {
			return volume.Volume.ID == id && volume.FinalLength == expectedLength
		})
	})
	s.awaitVolume(id, "replicated")
}

func TestOpenVolumeThatBothDirectoriesLostIsFencedAndAdopted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		rollBackA, rollBackB := siteA.copyDisks(siteA.members), siteB.copyDisks(siteB.members)
		lost := siteA.nodes[0].openVolume(5, 5, 5, 5).ID
		rollBackA()
		rollBackB()
		siteA.startMembers(siteA.members)
		siteB.startMembers(siteB.members)
		siteA.awaitAdoption(lost, 5)
		siteB.listUnderReplicated()
		siteB.awaitAdoption(lost, 5)
	})
}

func TestVolumeThatCannotBeAdoptedFailsTheAudit(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		node := siteA.nodes[0]
		node.editLocked(func() {
			node.disks[node.disk][7] = metadata.ShardReport{Info: cluster.ShardInfo{Volume: 0xabc, Shard: 7}}
		})
		failed := siteA.listUnderReplicated()
		require.Len(t, failed, 1)
		require.Contains(t, failed[0].Reason, "no record of it")
		_, peer := siteB.newMemberClients()
		_, err := rpc.CallDirectory(t.Context(), peer, protocol.CheckVolumesKnown, protocol.Empty{})
		require.ErrorContains(t, err, "0000000000000abc")
	})
}

func TestSkippedStoreIsAwaitedUntilItReportsOrIsRemoved(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		siteA.nodes[0].openVolume() // its seal needs an answer from each holder
		restoreBackup := siteB.saveBackup()
		newer := siteA.nodes[0].writeVolume().ID
		for _, node := range slices.Concat(siteA.nodes, siteB.nodes) {
			node.stop()
		}
		restoreBackup()
		_, peer := siteA.newMemberClients()
		checkSiteB := func() error {
			_, err := rpc.CallDirectory(t.Context(), peer, protocol.CheckVolumesKnown, protocol.Empty{})
			return err
		}
		siteB.awaitStatus("the status names the skipped stores", func(status protocol.SiteStatus) bool { return len(status.Warnings) == 1 })
		require.ErrorContains(t, checkSiteB(), `["b-0" "b-1"]`)

		for _, node := range slices.Concat(siteA.nodes, siteB.nodes[:1]) {
			node.startProcess()
		}
		siteB.addNode()
		siteA.awaitAdoption(newer, 100)
		require.ErrorContains(t, checkSiteB(), `"b-1"`)
		mustCall(siteB, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: "b-1", Force: true})
		waittest.WaitUntil(t, "all volumes are known and safe", func() bool { return checkSiteB() == nil && len(siteB.listUnderReplicated()) == 0 })
	})
}

func TestBackupHasTombstonesOfAVolumeWithoutARecord(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startUpgradedCluster(t, 1)
		siteA.deleteRange(0xabc, 1, 3)
		siteA.saveBackup()()
		siteA.requireFirstLease(0xabc, 1, 2)
	})
}
