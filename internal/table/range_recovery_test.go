package table_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// startWitness runs the heartbeats of a node of site that writes no name.
func (f *fixture) startWitness(site cluster.Site) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	witness, directory, name := &names.Witness{}, f.NewDirectoryClients(site)[site], fmt.Sprint("witness-", site)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(protocol.HeartbeatInterval) {
			request := protocol.HeartbeatRequest{Node: cluster.Node{Name: name, Process: 1, Machine: name, Endpoint: cluster.Endpoint{Site: site, Address: name + ":1"}}, Build: cluster.GetBuild()}
			witness.FillHeartbeat(&request)
			request.Table = protocol.TableWitness{} // only the later ranges' evidence counts
			if response, err := rpc.CallDirectory(ctx, directory, protocol.Heartbeat, request); err == nil {
				witness.HandleHeartbeat(request, response)
			}
		}
	})
	return func() {
		cancel()
		heartbeats.Wait()
	}
}

func (f *fixture) listAllProcesses() []*tabletest.Member {
	return slices.Concat(f.Members[0], f.Members[1], f.Servers[0], f.Servers[1])
}

// requireNoAbsence polls name with new clients, which share only their connections, and returns the last error.
func (f *fixture) requireNoAbsence(name string, duration time.Duration) (err error) {
	directories := [2][2]*rpc.DirectoryClient{f.NewDirectoryClients(cluster.SiteA), f.NewDirectoryClients(cluster.SiteB)}
	for site, startedAt := cluster.SiteA, time.Now(); time.Since(startedAt) < duration; site = site.GetPeer() {
		client := names.NewClient(names.Options{Directory: directories[site][site], PeerDirectory: directories[site][site.GetPeer()], Clock: &f.Clock})
		_, _, err = client.GetObject(f.t.Context(), f.bucket.Name, name)
		require.NotErrorIs(f.t, err, names.ErrObjectNotFound)
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

func (f *fixture) acceptRangeLoss(firstName string) {
	key := tabletest.MakeObjectKey(f.bucket.Name, firstName)
	for site := range cluster.Site(2) {
		_, err := tabletest.CallRange(f.Pair, site, key, protocol.AcceptNameLoss, protocol.RangeKey{Key: key})
		require.NoError(f.t, err)
	}
}

func TestNodesRevealARollbackOfEveryProcessInALaterRange(t *testing.T) {
	for name, isSplitLost := range map[string]bool{"after the split": false, "before the first split": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 1, func(t *testing.T, f *fixture) {
				defer f.startWitness(cluster.SiteB)()
				f.putNames("first")
				time.Sleep(2 * time.Second)
				rollBack := snapshotMembers(f.listAllProcesses()...)
				if f.SplitRange(f.bucket.Name, "5"); !isSplitLost {
					f.AwaitRanges()
					rollBack = snapshotMembers(f.listAllProcesses()...)
				}
				require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "lost"}, names.Condition{}))
				time.Sleep(4 * time.Second)
				rollBack()
				require.ErrorIs(t, f.requireNoAbsence("lost", time.Minute), protocol.ErrNamesLost)
				f.acceptRangeLoss("5")
				f.AwaitRanges() // the first range has lost nothing
				require.Equal(t, []int64{21, 20}, f.listRowCounts(cluster.SiteA))
				f.requireNames(cluster.SiteA)
			})
		})
	}
}

func TestGatewayRefusesARangeThatLacksItsOwnWrite(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.SplitRange(f.bucket.Name, "5")
		f.AwaitRanges()
		rollBack := snapshotMembers(f.listAllProcesses()...)
		require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "lost"}, names.Condition{}))
		rollBack()
		f.AwaitRanges()
		_, _, err := f.clients[0].GetObject(t.Context(), f.bucket.Name, "lost")
		require.ErrorIs(t, err, protocol.ErrNamesLost)
		require.ErrorIs(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "later"}, names.Condition{}), protocol.ErrNamesLost)
		require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "0"}, names.Condition{}), "in the other range")
	})
}

func TestLostGroupsAreReplacedAtTheSameTime(t *testing.T) {
	runWithServers(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"2", "4", "6", "8"} {
			f.SplitRange(f.bucket.Name, name)
		}
		f.AwaitRanges()
		eraseMembers(f.Servers[cluster.SiteA]...)
		time.Sleep(3 * protocol.TableLeaseWait) // one for the old leases, and one for the peers
		require.Empty(t, f.GetTableStatus(cluster.SiteA).Problem)
		f.requireNames(cluster.SiteA)
	})
}

func TestRangeThatBothSitesHaveLostContinuesOnceItIsGivenUp(t *testing.T) {
	for name, survivorCount := range map[string]int{"without a copy": 0, "from one replica": 1} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 1, func(t *testing.T, f *fixture) {
				f.putNames("first")
				f.SplitRange(f.bucket.Name, "5")
				f.AddServers(10)
				f.AwaitRanges()
				upperKey := tabletest.MakeObjectKey(f.bucket.Name, "5")
				for site := range cluster.Site(2) {
					holders := f.ListHolders(site, upperKey)
					require.NotSubset(t, f.ListHolders(site, nil), holders[:1])
					for _, server := range holders[survivorCount*int(site):] {
						server.Stop()
					}
				}
				require.Error(t, f.requireNoAbsence("7/7", tabletest.RepairGrace+protocol.TableLease))
				for _, directory := range f.directories {
					_, err := rpc.CallDirectory(t.Context(), directory, protocol.GiveUpTableRanges, protocol.Empty{})
					require.NoError(t, err)
				}
				if err := f.requireNoAbsence("7/7", time.Minute); survivorCount == 0 {
					require.ErrorIs(t, err, protocol.ErrNamesLost)
					maps.DeleteFunc(f.expectedETags, func(name, _ string) bool { return strings.Compare(name, "5") >= 0 })
				}
				f.acceptRangeLoss("5")
				f.AwaitRanges()
				f.requireNames(cluster.SiteA)
				f.putNames("second")
			})
		})
	}
}

func TestBucketThatIsCreatedAgainAfterItsLossHasNoNameOfTheLostOne(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.SplitRange(f.bucket.Name, "")
		f.putNames("lost")
		key, lost := append([]byte{protocol.BucketRowPrefix}, f.bucket.Name...), f.bucket
		removal := protocol.TableWrite{Hash: protocol.HashTableKey(key), Rows: []protocol.TableRow{{Key: key, IsDeleted: true}}}
		for range 2 { // the first attempt gets the base
			response, err := tabletest.CallRange(f.Pair, removal.Hash.GetHomeSite(), nil, protocol.WriteTable, removal)
			require.NoError(t, err)
			removal.ID.Base = response.Base
		}
		var err error
		f.bucket, err = f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: f.bucket.Name})
		require.NoError(t, err)
		clear(f.expectedETags)
		for index := range 9 {
			name := fmt.Sprint(index, "/new")
			require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: name, ETag: "new"}, names.Condition{}))
			f.expectedETags[name] = "new"
		}
		page, err := f.clients[1].ListObjects(t.Context(), f.bucket, names.ListQuery{Limit: 8})
		require.NoError(t, err)
		require.Len(t, page.Items, 8)
		require.Equal(t, "7/new", page.NextAfter)
		f.requireNames(cluster.SiteB)
		_, _, err = tabletest.NewClients(f.Pair)[1].GetObject(t.Context(), f.bucket.Name, "7/7")
		require.ErrorIs(t, err, names.ErrObjectNotFound)
		service := namedobjects.Service{Table: f.clients[0]}
		require.ErrorIs(t, service.PutObject(t.Context(), f.bucket, names.Object{Name: "7/7"}, names.Condition{IfETag: "lost"}), names.ErrObjectNotFound)
		require.NoError(t, service.PutObject(t.Context(), f.bucket, names.Object{Name: "7/7"}, names.Condition{IfAbsent: true}))
		require.ErrorIs(t, f.clients[0].DeleteBucket(t.Context(), f.bucket), names.ErrBucketNotEmpty)
		_, err = f.clients[0].ListObjects(t.Context(), lost, names.ListQuery{Limit: 100})
		require.ErrorContains(t, err, "deleted and created again")
	})
}

func TestSiteOnDisksFromBeforeASplitCausesNoLossInAnIdleUpperHalf(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.putNames("first")
		time.Sleep(10 * time.Second)
		rollBack := snapshotMembers(f.Members[cluster.SiteB]...)
		f.SplitRange(f.bucket.Name, "a")
		f.putNames("second")
		seen := f.getNodeWitness(cluster.SiteB)
		rollBack()
		f.Members[cluster.SiteB][0].ExchangeWitness(protocol.TableWitness{SharedVersion: seen.SharedVersion}) // before the directory knows of the split
		f.AwaitRanges()
		f.requireNames(cluster.SiteB)
	})
}

func TestTableServersTrustNoTakedownsOfADirectoryOnOldDisks(t *testing.T) {
	runWithServers(t, func(t *testing.T, f *fixture) {
		rollBack := snapshotMembers(f.Members[cluster.SiteA]...)
		_, object, err := f.clients[cluster.SiteA].GetObject(t.Context(), f.bucket.Name, "0/0")
		require.NoError(t, err)
		link := metadata.CopyLink{Object: object.EmptyID.Needle, CopyID: object.EmptyID.FormatUnsigned()}
		_, err = rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{CopyLinks: []metadata.CopyLink{link}})
		require.NoError(t, err)
		f.StopSite(cluster.SiteB) // so nothing reveals the rollback
		rollBack()
		for range 20 {
			page, _ := f.clients[cluster.SiteA].ListObjects(t.Context(), f.bucket, names.ListQuery{Prefix: "0/0", Limit: 1}) // empty after an error
			require.Empty(t, page.Items)
			time.Sleep(200 * time.Millisecond)
		}
	})
}
