package table_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// Without a witness the loss looks like a restart: see "Old disks" in docs/use/guarantees.md.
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
