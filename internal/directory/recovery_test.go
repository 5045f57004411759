package directory_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/waittest"
)

func (c *testCluster) listHolders(volume cluster.Volume) (holders []*fakeNode) {
	for site, originals := range volume.Originals {
		for _, original := range originals {
			holders = append(holders, c.sites[site].findNode(original.Node))
		}
	}
	return holders
}

// Promise P1: one site and one more machine return with old disks while the last original is unreachable.
func TestRolledBackOriginalsDoNotShortenASealedVolume(t *testing.T) {
	t.Parallel()
	siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
	volume := siteA.nodes[0].writeVolume()
	siteA.awaitVolume(volume.ID, "replicated")
	siteB.awaitVolume(volume.ID, "replicated")
	holders := siteA.listHolders(volume)
	for _, holder := range slices.Backward(holders) {
		holder.stop()
	}
	for index, holder := range holders[:3] {
		holder.editLocked(func() {
			holder.editFile(volume.Originals[index/2][index%2].Copy, func(file *rpc.CopyReport) { file.End = 40 })
		})
		holder.startProcess()
	}
	siteA.awaitStatus("repairs have failed for longer than seal_delay, or succeeded", func(status rpc.SiteStatus) bool {
		return status.Jobs.FailedCount >= 4 || siteA.getVolume(volume.ID).FinalLength != 100
	})
	holders[3].startProcess()
	for _, site := range []*testSite{siteA, siteB} {
		require.EqualValues(t, 100, site.awaitVolume(volume.ID, "replicated").FinalLength)
	}
}

func TestUnsealedVolumeIsRepairedAfterItsLastOriginalIsLost(t *testing.T) {
	t.Parallel()
	siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
	volume := siteA.nodes[0].openVolume(6, 6, 6, 6)
	holders := siteA.listHolders(volume)
	siteA.stopDirectory()
	siteB.stopDirectory()
	for index, holder := range holders {
		if holder.stop(); index < 3 {
			holder.replaceDisk()
		}
		holder.startProcess()
	}
	awaitTwoReplicas := func(site *testSite) {
		waittest.WaitUntil(t, "the unsealed volume has two replicas in site "+site.site.String(), func() bool {
			files, copies := site.listFiles(volume.ID), site.getVolume(volume.ID).Copies
			return len(files) == 2 && len(slices.DeleteFunc(copies, func(stored rpc.CopyStatus) bool { return files[stored.Info.Copy].End != 6 })) == 2
		})
	}
	siteB.startMember(siteB.members[0])
	awaitTwoReplicas(siteB)

	// A new leader does not know the length that its predecessor found, and no original testifies any more.
	siteB.stopDirectory()
	holders[3].stop()
	holders[3].replaceDisk()
	holders[3].startProcess()
	for _, site := range []*testSite{siteA, siteB} {
		site.startMember(site.members[0])
	}
	for _, site := range []*testSite{siteA, siteB} {
		awaitTwoReplicas(site)
		require.False(t, site.getVolume(volume.ID).Sealed)
	}
}

// A rebuild that lacks the bytes of a deleted needle cannot report rpc.CodeCorrupt while a holder is silent.
func TestStripeWhoseRebuildKeepsFailingIsRewritten(t *testing.T) {
	t.Parallel()
	site, _ := startCluster(t, newTestConfig(), 1, 7)
	id := site.nodes[0].writeVolume().ID
	site.awaitVolume(id, "replicated")
	site.runOperation(rpc.OperationConvert)
	striped := site.awaitVolume(id, "striped")
	site.interceptJobs(func(context.Context) error {
		for _, file := range site.listFiles(id) {
			if file.Info.Generation > striped.Copies[0].Info.Generation {
				return nil
			}
		}
		return rpc.Errorf(rpc.CodeUnavailable, "no reachable copy has the needle intact")
	})
	site.findNode(striped.Copies[0].Node).stop()
	site.awaitVolume(id, "replicated")
}

func TestVolumeAllocatedJustBeforeAPowerLossIsSealedEmpty(t *testing.T) {
	t.Parallel()
	siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
	volume := siteA.nodes[0].openVolume(0) // only the first original has been created
	holders := siteA.listHolders(volume)
	for _, holder := range holders {
		holder.stop()
	}
	for _, holder := range holders {
		holder.startProcess()
	}
	siteA.awaitVolume(volume.ID, "empty")
	siteB.awaitVolume(volume.ID, "empty")
}
