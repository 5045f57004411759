package table_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (f *fixture) takeDownEmptyObject(name string) {
	require.NoError(f.t, f.clients[0].PutObject(f.t.Context(), f.bucket, names.Object{Name: name}, names.Condition{}))
	_, object, err := f.clients[0].GetObject(f.t.Context(), f.bucket.Name, name)
	require.NoError(f.t, err)
	response, err := rpc.CallDirectory(f.t.Context(), f.directories[cluster.SiteA], protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{
		CopyLinks: []metadata.CopyLink{{Object: object.EmptyID.Needle, CopyID: object.EmptyID.FormatUnsigned()}},
	})
	require.NoError(f.t, err)
	require.True(f.t, response.IsInBothSites)
}

func TestTakedownOfAnEmptyObjectReachesASiteThatWasRebuiltFromOldDisks(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		time.Sleep(outboxTrimDelay)
		oldDisk := f.cloneDisk(cluster.SiteA)
		f.takeDownEmptyObject("empty")
		f.writeNames(7)
		time.Sleep(outboxTrimDelay)

		witness := f.getNodeWitness(cluster.SiteA)
		f.StopSite(cluster.SiteB)
		currentDisk := f.restartOnDisk(cluster.SiteA, oldDisk)
		defer f.presentWitness(cluster.SiteA, witness)()
		f.BootstrapSite(cluster.SiteB)
		f.requireLossError()
		f.restartOnDisk(cluster.SiteA, currentDisk)
		time.Sleep(30 * time.Second)

		for _, client := range f.clients {
			page, err := client.ListObjects(t.Context(), f.bucket, names.ListQuery{Prefix: "empty", Limit: 10, IncludesTakenDown: true})
			require.NoError(t, err)
			require.Len(t, page.Items, 1)
			page, err = client.ListObjects(t.Context(), f.bucket, names.ListQuery{Prefix: "empty", Limit: 10})
			require.NoError(t, err)
			require.Empty(t, page.Items)
		}
	})
}

func TestTakedownOutlastsTheLeaseOfASubscriberThatHasStoppedPolling(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		for site := range cluster.Site(2) {
			for _, hasNewLeader := range []bool{false, true} {
				time.Sleep(2 * protocol.TakedownLease)
				startedAt := time.Now()
				f.takeDownEmptyObject("empty")
				require.Less(t, time.Since(startedAt), protocol.TakedownPoll, "every subscriber polls")

				leaseEnd := time.Now().Add(protocol.TakedownLease)
				page, err := rpc.CallDirectory(t.Context(), f.NewMemberClient(site), protocol.FollowTakedowns, protocol.FollowTakedownsRequest{Subscriber: "stopped"})
				require.NoError(t, err)
				require.False(t, page.HasMore)
				if hasNewLeader {
					f.restartOnDisk(site, f.Members[site][0].Disk)
					f.AwaitService()
				}
				f.takeDownEmptyObject("empty")
				require.LessOrEqual(t, time.Until(leaseEnd), time.Duration(0), "site %s, hasNewLeader %t", site, hasNewLeader)
			}
		}
	})
}

func TestDeletedContentFromBeforeALossStaysHiddenUnderANewVersion(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		time.Sleep(outboxTrimDelay)
		newObjectBinding := func(name string, index int) protocol.TableWrite { return newBinding("o"+name, newPartID(index)) }
		base := f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{})
		for index, name := range []string{"updated", "reverted", "kept"} {
			f.writeInSiteA(base, newObjectBinding(name, index))
		}
		f.writeInSiteA(base, newBinding("part", newPartID(3)))
		for _, isDeleted := range []bool{false, true} { // leaves the tombstone of an acceptance
			f.writeInSiteA(base, protocol.TableWrite{Rows: []protocol.TableRow{{Key: []byte(protocol.LossAcceptanceKey), IsDeleted: isDeleted}}})
		}
		completion := newObjectBinding("completed", 3)
		completion.DeletePrefix = []byte("part")
		for _, write := range []protocol.TableWrite{completion, newObjectBinding("updated", 0), newObjectBinding("updated", 0)} {
			f.writeInSiteA(base, write)
		}

		f.StopSite(cluster.SiteB)
		oldDisk := f.cloneDisk(cluster.SiteA)
		f.writeInSiteA(base, newObjectBinding("reverted", 11))
		abandonedDisk := f.restartOnDisk(cluster.SiteA, oldDisk)
		f.StartSite(cluster.SiteB)
		f.writeInSiteA(f.restartWithGarbageDelay(time.Hour), newBinding("key"))
		f.restartOnDisk(cluster.SiteA, abandonedDisk)
		f.AwaitService()
		time.Sleep(5 * time.Second)

		var needles []cluster.NeedleKey // a store that was absent during the restore reports their tombstones
		for _, id := range []objectid.ID{newPartID(0), newPartID(1), newPartID(3)} {
			needles = append(needles, id.Needle)
		}
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: needles})
		require.NoError(t, err)
		for _, directory := range f.directories {
			scan := protocol.TableScan{Prefix: []byte("o"), Limit: 10, OmitTakenDown: true}
			response, err := rpc.CallDirectory(t.Context(), directory, protocol.ReadTable, protocol.TableRead{Ranges: protocol.AllHashRanges, Scan: &scan})
			require.NoError(t, err)
			var keys []string
			for _, row := range response.Rows {
				keys = append(keys, string(row.Key))
			}
			require.Equal(t, []string{"okept"}, keys)
		}
	})
}
