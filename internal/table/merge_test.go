package table_test

import (
	"context"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// outboxTrimDelay is the time after which the outboxes have no confirmed entry.
const outboxTrimDelay = 10 * time.Second

func (f *fixture) cloneDisk(site cluster.Site) *vfs.MemFS {
	return f.Members[site][0].Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
}

func (f *fixture) restartOnDisk(site cluster.Site, disk *vfs.MemFS) (previousDisk *vfs.MemFS) {
	member := f.Members[site][0]
	member.Stop()
	previousDisk, member.Disk = member.Disk, disk
	member.Start()
	return previousDisk
}

// presentWitness sends the heartbeats of a restarted node that learns nothing from their responses.
func (f *fixture) presentWitness(site cluster.Site, witness protocol.TableWitness) (stop func()) {
	ctx, stop := context.WithCancel(f.t.Context())
	go func() {
		for ; ctx.Err() == nil; wakeup.Sleep(ctx, protocol.HeartbeatInterval) {
			f.Members[site][0].ExchangeWitness(protocol.TableWitness{SharedVersion: witness.SharedVersion, LatestWrite: witness.LatestWrite})
		}
	}()
	return stop
}

func (f *fixture) requireNamesInEachSite() {
	for site := range cluster.Site(2) {
		f.AwaitService()
		f.requireNamesAlone(site)
		f.StartSite(site.GetPeer())
	}
}

func TestCurrentDisksEndALossInBothSites(t *testing.T) {
	for name, isRebuilt := range map[string]bool{"other site rolled back": false, "other site rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 1, func(_ *testing.T, f *fixture) {
				f.writeNames(7)
				oldDisks := [2]*vfs.MemFS{f.cloneDisk(cluster.SiteA), f.cloneDisk(cluster.SiteB)}
				f.writeNames(3)
				time.Sleep(outboxTrimDelay)
				witness := f.getNodeWitness(cluster.SiteA)
				f.StopSite(cluster.SiteB)
				currentDisk := f.restartOnDisk(cluster.SiteA, oldDisks[cluster.SiteA])
				defer f.presentWitness(cluster.SiteA, witness)()
				if isRebuilt {
					f.BootstrapSite(cluster.SiteB)
				} else {
					f.restartOnDisk(cluster.SiteB, oldDisks[cluster.SiteB])
				}
				f.requireLossError()

				f.restartOnDisk(cluster.SiteA, currentDisk)
				time.Sleep(20 * time.Second)
				f.writeInSiteA(f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{}), newBinding("key"))
				f.writeInSiteA(f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{}), protocol.TableWrite{DeletePrefix: []byte("key")})
				f.requireNamesInEachSite()
			})
		})
	}
}

func TestSequentialRollbacksOfBothSitesLoseNothing(t *testing.T) {
	for name, isRebuilt := range map[string]bool{"first site rolled back": false, "first site rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 1, func(_ *testing.T, f *fixture) {
				oldDiskB := f.cloneDisk(cluster.SiteB)
				f.writeNames(7)
				f.restartOnDisk(cluster.SiteB, f.cloneDisk(cluster.SiteB)) // the old disk lacks whole epochs
				f.AwaitService()
				oldDiskA := f.cloneDisk(cluster.SiteA)
				f.restartOnDisk(cluster.SiteB, f.cloneDisk(cluster.SiteB))
				f.AwaitService()
				if isRebuilt {
					f.BootstrapSite(cluster.SiteB)
				} else {
					f.restartOnDisk(cluster.SiteB, oldDiskB)
				}
				f.AwaitService()
				f.writeNames(3)
				f.restartOnDisk(cluster.SiteA, oldDiskA)
				f.requireNamesInEachSite()
			})
		})
	}
}

func TestWritesOfAnAbandonedHistoryHaveNoEffect(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		base := f.restartWithGarbageDelay(0)
		expectedIDs := map[string][]string{"created": nil}
		for index, key := range []string{"overwritten", "deleted", "part"} {
			f.writeInSiteA(base, newBinding(key, newPartID(index+1)))
			expectedIDs[key] = []string{newPartID(index + 1).String()}
		}
		f.StopSite(cluster.SiteB)
		oldDisk := f.cloneDisk(cluster.SiteA)
		abandoned := protocol.TableWrite{DeletePrefix: []byte("deleted")}
		for index, key := range []string{"overwritten", "created", "part"} {
			abandoned.Rows = append(abandoned.Rows, newBinding(key, newPartID(index+11)).Rows...)
		}
		f.writeInSiteA(base, abandoned)
		abandonedDisk := f.restartOnDisk(cluster.SiteA, oldDisk)
		f.StartSite(cluster.SiteB)
		completion := newBinding("object", newPartID(3))
		completion.DeletePrefix, expectedIDs["object"], expectedIDs["part"] = []byte("part"), expectedIDs["part"], nil
		f.writeInSiteA(f.restartWithGarbageDelay(0), completion)

		f.restartOnDisk(cluster.SiteA, abandonedDisk)
		f.AwaitService()
		time.Sleep(5 * time.Second)
		require.Equal(t, []objectid.ID(nil), f.collectGarbage(nil))
		for site := range cluster.Site(2) {
			for key, expected := range expectedIDs {
				response, err := rpc.CallDirectory(t.Context(), f.directories[site], protocol.ReadTable, protocol.TableRead{Ranges: protocol.AllHashRanges, Keys: [][]byte{[]byte(key)}})
				require.NoError(t, err)
				require.Equal(t, expected, response.Rows[0].ObjectIDs, "key %s in site %s", key, site)
			}
			require.EqualValues(t, 4, f.getStatus(site).Directory.Table.RowCount)
		}
	})
}

func TestGarbageQueueOmitsTheIDsOfItsGuardRow(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		base := f.restartWithGarbageDelay(0)
		f.writeInSiteA(base, newBinding("parts", newPartID(1), newPartID(2)))
		f.writeInSiteA(base, protocol.TableWrite{DeletePrefix: []byte("parts"), GuardKey: []byte("object")})
		f.writeInSiteA(base, newBinding("object", newPartID(1)))
		time.Sleep(5 * time.Second)
		require.Equal(t, []objectid.ID{newPartID(2)}, f.collectGarbage(nil))
	})
}

func TestFinishedGarbageLeavesNoRecordAndDoesNotReturnWithOldDisks(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		const overwriteCount = 100
		base := f.restartWithGarbageDelay(0)
		for index := range overwriteCount + 1 {
			f.writeInSiteA(base, newBinding("key", newPartID(index+1)))
		}
		oldDisk := f.cloneDisk(cluster.SiteB)
		time.Sleep(outboxTrimDelay)
		require.Len(t, f.collectGarbage(nil), overwriteCount)
		time.Sleep(outboxTrimDelay)
		defer f.presentWitness(cluster.SiteB, f.getNodeWitness(cluster.SiteA))()
		f.restartOnDisk(cluster.SiteB, oldDisk)
		f.AwaitService()
		require.EqualValues(t, 2, f.getStatus(cluster.SiteB).Directory.Table.RowCount)

		f.BootstrapSite(cluster.SiteB)
		f.AwaitService()
		member := f.Members[cluster.SiteB][0]
		member.Stop()
		database, err := pebble.Open(filepath.Join(member.DataDirectory, table.DirectoryName, "state"), &pebble.Options{FS: member.Disk, ReadOnly: true})
		require.NoError(t, err)
		defer database.Close()
		records, _, err := state.View{Reader: database}.ReadFullScanPage(nil, math.MaxInt)
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(records, func(row protocol.TableRow) bool { return !row.IsDeleted }), 1)
	})
}
