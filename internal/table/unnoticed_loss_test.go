package table_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// loseBucket rolls both sites back to before the bucket "lost". Each has three registered nodes, none of which runs.
func (f *fixture) loseBucket() {
	for site := range cluster.Site(2) {
		for index := range 3 {
			f.sendHeartbeat(site, index, protocol.TableWitness{})
		}
	}
	rollBack := f.snapshotDisks()
	_, err := f.clients[0].CreateBucket(f.t.Context(), names.Bucket{Name: "lost"})
	require.NoError(f.t, err)
	rollBack()
}

func (f *fixture) sendHeartbeat(site cluster.Site, nodeIndex int, witness protocol.TableWitness) {
	name := fmt.Sprint("node-", nodeIndex)
	node := cluster.Node{Name: name, Process: 1, Machine: name, Endpoint: cluster.Endpoint{Site: site, Address: name + ":1"}}
	waittest.WaitUntil(f.t, "the directory accepts the heartbeat", func() bool {
		_, err := rpc.CallDirectory(f.t.Context(), f.NewDirectoryClients(site)[site], protocol.Heartbeat, protocol.HeartbeatRequest{Node: node, Build: cluster.GetBuild(), Table: witness})
		return err == nil
	})
}

// getLostBucket waits for the verification of both sites, and uses a client that has seen no write.
func (f *fixture) getLostBucket() error {
	time.Sleep(20 * time.Second)
	_, err := tabletest.NewClients(f.Pair)[0].GetBucket(f.t.Context(), "lost")
	return err
}

func TestNamesAfterARestartOfBothSitesNeedMostNodesOfOne(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.loseBucket()
		f.sendHeartbeat(cluster.SiteA, 0, protocol.TableWitness{})
		require.ErrorContains(t, f.getLostBucket(), "rolled back")
		f.sendHeartbeat(cluster.SiteA, 1, protocol.TableWitness{SharedVersion: uint64(time.Now().UnixMicro())})
		require.ErrorIs(t, f.getLostBucket(), protocol.ErrNamesLost)
		f.acceptLoss()
		f.AwaitService()
	})
}

func TestRollbackOfBothSitesWithoutAnInformedNodeRevertsNoName(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.loseBucket()
		for index := range 2 {
			f.sendHeartbeat(cluster.SiteA, index, protocol.TableWitness{})
		}
		err := f.getLostBucket()
		knownbug.ExpectFailure(t, "unseen-name-writes-revert", func(t require.TestingT) { require.NotErrorIs(t, err, names.ErrBucketNotFound) })
	})
}

func TestRollbackOfBothSitesIsNoticedWhenAWitnessReturns(t *testing.T) {
	for name, hasLaterWrites := range map[string]bool{"before later writes": false, "after later writes": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 1, func(t *testing.T, f *fixture) {
				rollBack := f.snapshotDisks()
				f.writeNames(3)
				witness := f.getNodeWitness(cluster.SiteA)
				rollBack()
				f.AwaitService()
				clear(f.expectedETags)
				if hasLaterWrites {
					f.writeNames(7)
				}
				stopHeartbeats := f.presentWitness(cluster.SiteA, witness)
				defer stopHeartbeats()
				f.requireLossError()

				f.acceptLoss()
				time.Sleep(20 * time.Second)
				f.AwaitService()
				f.requireNamesAlone(cluster.SiteA)
			})
		})
	}
}

func TestWitnessReportsNoLossAfterEachSiteWasRolledBackAndRebuilt(t *testing.T) {
	runWithPair(t, 1, func(_ *testing.T, f *fixture) {
		oldDisks := [2]*vfs.MemFS{f.cloneDisk(cluster.SiteA), f.cloneDisk(cluster.SiteB)}
		f.writeNames(7)
		for site := range cluster.Site(2) {
			defer f.presentWitness(site, f.getNodeWitness(site))()
		}
		for site := range cluster.Site(2) {
			f.restartOnDisk(site, oldDisks[site])
			f.AwaitService()
			time.Sleep(10 * time.Second)
		}
		for site := range cluster.Site(2) {
			f.BootstrapSite(site)
			f.AwaitService()
			time.Sleep(10 * time.Second)
		}
		f.requireNamesAlone(cluster.SiteA)
	})
}

func TestCurrentDisksEndALossThatOnlyTheLatestWriteHasRevealed(t *testing.T) {
	runWithPair(t, 1, func(_ *testing.T, f *fixture) {
		oldDisk := f.cloneDisk(cluster.SiteA)
		f.writeNames(7)
		defer f.presentWitness(cluster.SiteA, protocol.TableWitness{LatestWrite: f.getNodeWitness(cluster.SiteA).LatestWrite})()
		f.StopSite(cluster.SiteB)
		currentDisk := f.restartOnDisk(cluster.SiteA, oldDisk)
		f.BootstrapSite(cluster.SiteB)
		f.requireLossError()
		f.restartOnDisk(cluster.SiteA, currentDisk)
		f.requireNamesInEachSite()
	})
}
