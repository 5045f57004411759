package table_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// putNames writes 40 small names, which start with the digits.
func (f *fixture) putNames(etag string) {
	client := tabletest.NewClients(f.Pair)[cluster.SiteA]
	for index := range 40 {
		name := fmt.Sprintf("%d/%d", index%10, index)
		require.NoError(f.t, client.PutObject(f.t.Context(), f.bucket, names.Object{Name: name, ETag: etag}, names.Condition{}))
		f.expectedETags[name] = etag
	}
}

// requireNames reads with new clients that cannot reach the other site.
func (f *fixture) requireNames(site cluster.Site) {
	newClient := func() *names.Client {
		own := f.NewDirectoryClients(site)[site]
		return names.NewClient(names.Options{Directory: own, PeerDirectory: rpc.NewDirectoryClient(own.Client, site.GetPeer(), []string{"absent:1"})})
	}
	actualETags, client := map[string]string{}, newClient()
	var listedNames []string
	for page := (names.Page[names.Object]{IsTruncated: true}); page.IsTruncated; {
		var err error
		page, err = client.ListObjects(f.t.Context(), f.bucket, names.ListQuery{After: page.NextAfter, Limit: 7})
		require.NoError(f.t, err)
		require.True(f.t, len(page.Items) == 7 || !page.IsTruncated && (len(page.Items) > 0 || len(listedNames) == 0))
		for _, object := range page.Items {
			actualETags[object.Name], listedNames = object.ETag, append(listedNames, object.Name)
		}
	}
	require.Equal(f.t, f.expectedETags, actualETags)
	require.Equal(f.t, slices.Sorted(maps.Keys(f.expectedETags)), listedNames)
	client = newClient()
	for name, etag := range f.expectedETags {
		_, object, err := client.GetObject(f.t.Context(), f.bucket.Name, name)
		require.NoError(f.t, err)
		require.Equal(f.t, etag, object.ETag)
	}
}

func (f *fixture) listRowCounts(site cluster.Site) (counts []int64) {
	ranges, err := f.ListRanges(site)
	require.NoError(f.t, err)
	for _, listed := range ranges {
		counts = append(counts, listed.Status.RowCount)
	}
	return counts
}

// startWriters returns a function that stops them, and returns the longest wait of a write or of the read that follows it.
func (f *fixture) startWriters() (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	var mutex sync.Mutex
	var longestWait time.Duration
	for index := range 4 {
		writers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				name, etag, startedAt := fmt.Sprintf("%d/writer-%d", count%10, index), fmt.Sprint(count), time.Now()
				condition := names.Condition{IfAbsent: count < 10} // a write that took effect twice would fail
				if count >= 10 {
					condition.IfETag = fmt.Sprint(count - 10)
				}
				assert.NoError(f.t, f.clients[index%2].PutObject(f.t.Context(), f.bucket, names.Object{Name: name, ETag: etag}, condition))
				_, object, err := f.clients[1-index%2].GetObject(f.t.Context(), f.bucket.Name, name)
				assert.NoError(f.t, err)
				assert.Equal(f.t, etag, object.ETag)
				mutex.Lock()
				f.expectedETags[name], longestWait = etag, max(longestWait, time.Since(startedAt))
				mutex.Unlock()
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	return func() time.Duration {
		cancel()
		writers.Wait()
		return longestWait
	}
}

// listReplicaNames returns the names of the replicas' directories on the member's disk.
func listReplicaNames(t *testing.T, member *tabletest.Member, directory string) (replicas []string) {
	entries, err := member.Disk.List(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if strings.HasPrefix(entry, "directory-") {
			replicas = append(replicas, listReplicaNames(t, member, directory+"/"+entry)...)
		} else if strings.HasPrefix(entry, "table") {
			replicas = append(replicas, entry)
		}
	}
	return replicas
}

// snapshotMembers returns a function that restarts members on their disks as they are now.
func snapshotMembers(members ...*tabletest.Member) (rollBack func()) {
	var disks []*vfs.MemFS
	for _, member := range members {
		disks = append(disks, member.Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))}))
	}
	return func() {
		for index, member := range members {
			member.Stop()
			member.Disk = disks[index]
		}
		for _, member := range members {
			member.Start()
		}
	}
}

func eraseMembers(members ...*tabletest.Member) {
	for _, member := range members {
		member.Stop()
		member.Disk = vfs.NewCrashableMem()
	}
	for _, member := range members {
		member.Start()
	}
}

// runWithServers has names in one range on five table servers in each site.
func runWithServers(t *testing.T, run func(*testing.T, *fixture)) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.putNames("first")
		f.AddServers(5)
		f.AwaitRanges()
		run(t, f)
	})
}

func TestTableMovesToServersAndBackWithoutAFailedWrite(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		stopWriters, member := f.startWriters(), f.Members[cluster.SiteA][0]
		f.AddServers(5)
		f.AwaitRanges()
		require.Len(t, f.ListHolders(cluster.SiteA, nil), 5)
		require.Empty(t, listReplicaNames(t, member, member.DataDirectory))
		stopWriters()

		f.AddServers(1)
		drained := f.Servers[cluster.SiteA][:2]
		for _, server := range drained {
			_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.DrainNode, protocol.DrainNodeRequest{Name: server.Name, Draining: true})
			require.NoError(t, err)
		}
		f.AwaitRanges()
		require.Equal(t, f.Servers[cluster.SiteA][2:], f.ListHolders(cluster.SiteA, nil))
		require.Len(t, listReplicaNames(t, member, member.DataDirectory), 1, "the directory member fills the gap")
		require.Empty(t, listReplicaNames(t, drained[0], drained[0].DataDirectory))
		f.requireNames(cluster.SiteA)
	})
}

func TestSplitsFailNoWriteAndDelayNoneByASecond(t *testing.T) {
	runWithServers(t, func(t *testing.T, f *fixture) {
		stopWriters := f.startWriters()
		for _, name := range []string{"5", "2/w", "7/"} {
			time.Sleep(1050 * time.Millisecond)
			f.SplitRange(f.bucket.Name, name)
		}
		f.AwaitRanges()
		require.Less(t, stopWriters(), time.Second)
		leaders := map[string]bool{}
		for site := range cluster.Site(2) {
			f.requireNames(site)
			require.Equal(t, []int64{21, 20, 16, 24}, f.listRowCounts(site))
			ranges, err := f.ListRanges(site)
			require.NoError(t, err)
			for _, listed := range ranges {
				leaders[listed.Status.Leader] = true
			}
		}
		require.Len(t, leaders, 8, "each leader has its own server")
	})
}

func TestDeadServerIsReplacedAndBlocksRestartsMeanwhile(t *testing.T) {
	runWithServers(t, func(t *testing.T, f *fixture) {
		servers := f.Servers[cluster.SiteA]
		isRestartSafe := func() bool {
			response, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.CheckRestart, protocol.CheckRestartRequest{Name: servers[2].Name})
			require.NoError(t, err)
			return response.Safe
		}
		f.AddServers(2)
		require.True(t, isRestartSafe())
		servers[0].Stop()
		servers[1].Stop()
		time.Sleep(tabletest.RepairGrace / 2)
		require.False(t, isRestartSafe())
		require.Equal(t, 1, f.GetTableStatus(cluster.SiteA).DegradedCount)
		require.Equal(t, servers, f.ListHolders(cluster.SiteA, nil))

		time.Sleep(tabletest.RepairGrace)
		require.Equal(t, f.Servers[cluster.SiteA][2:], f.ListHolders(cluster.SiteA, nil))
		require.True(t, isRestartSafe())
		servers[0].Start()
		f.AwaitRanges()
		require.Empty(t, listReplicaNames(t, servers[0], servers[0].DataDirectory))
		f.requireNames(cluster.SiteA)
	})
}

func TestLostGroupIsReplacedOnlyFromAPeerThatCoversItsMarks(t *testing.T) {
	runWithServers(t, func(t *testing.T, f *fixture) {
		f.SplitRange(f.bucket.Name, "5")
		f.AwaitRanges()
		rollBackSiteB := snapshotMembers(slices.Concat(f.Members[cluster.SiteB], f.Servers[cluster.SiteB])...)
		f.putNames("second")
		eraseMembers(f.Servers[cluster.SiteA]...)
		f.AwaitRanges()
		f.requireNames(cluster.SiteA)

		eraseMembers(f.Servers[cluster.SiteA]...)
		rollBackSiteB()
		time.Sleep(time.Minute)
		require.Contains(t, f.GetTableStatus(cluster.SiteA).Problem, "cannot be replaced from the other site")
	})
}

func TestSiteOnDisksFromBeforeASplitSplitsAgainAndMerges(t *testing.T) {
	for name, includesDirectory := range map[string]bool{"table servers": false, "all processes": true} {
		t.Run(name, func(t *testing.T) {
			runWithServers(t, func(_ *testing.T, f *fixture) {
				members := f.Servers[cluster.SiteB]
				if includesDirectory {
					members = slices.Concat(members, f.Members[cluster.SiteB])
				}
				rollBack := snapshotMembers(members...)
				f.SplitRange(f.bucket.Name, "5")
				f.SplitRange(f.bucket.Name, "8")
				f.putNames("second")
				time.Sleep(10 * time.Second) // trims the outboxes
				rollBack()
				f.AwaitRanges()
				f.requireNames(cluster.SiteB)
				f.putNames("third")
				require.Equal(f.t, []int64{21, 12, 8}, f.listRowCounts(cluster.SiteB))
			})
		})
	}
}

func TestRebuiltDirectoryGetsAllRangesFromThePeer(t *testing.T) {
	runWithPair(t, 3, func(_ *testing.T, f *fixture) {
		f.AddServers(2) // so the old groups keep calling the directory members
		f.SplitRange(f.bucket.Name, "5")
		f.putNames("second")
		f.AwaitRanges()
		f.BootstrapSite(cluster.SiteB)
		f.AwaitRanges()
		f.requireNames(cluster.SiteB)
		f.putNames("third")
		require.Len(f.t, f.ListHolders(cluster.SiteB, tabletest.MakeObjectKey(f.bucket.Name, "5")), 2)
	})
}

func TestDirectoriesRevealARollbackOfAllTableServers(t *testing.T) {
	for name, isSplitLost := range map[string]bool{"after a split": false, "before a split": true} {
		t.Run(name, func(t *testing.T) {
			runWithServers(t, func(t *testing.T, f *fixture) {
				rollBack := snapshotMembers(slices.Concat(f.Servers[:]...)...)
				if f.SplitRange(f.bucket.Name, "5"); !isSplitLost {
					f.AwaitRanges()
					rollBack = snapshotMembers(slices.Concat(f.Servers[:]...)...)
				}
				require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "lost"}, names.Condition{}))
				time.Sleep(2 * time.Second)
				rollBack()
				require.ErrorIs(t, f.requireNoAbsence("lost", time.Minute), protocol.ErrNamesLost)
				for _, key := range [][]byte{nil, tabletest.MakeObjectKey(f.bucket.Name, "5")} {
					_, err := tabletest.CallRange(f.Pair, cluster.SiteA, key, protocol.AcceptNameLoss, protocol.RangeKey{Key: key})
					require.NoError(t, err)
				}
				f.AwaitRanges()
				f.requireNames(cluster.SiteB)
			})
		})
	}
}

func TestRestartedServersServeWithoutThePeerUnlessTheyLackTheDirectorysMark(t *testing.T) {
	runWithServers(t, func(t *testing.T, f *fixture) {
		f.SplitRange(f.bucket.Name, "5")
		f.AwaitRanges()
		rollBack := snapshotMembers(f.Servers[cluster.SiteA]...)
		f.putNames("second")
		for _, member := range slices.Concat(f.Members[cluster.SiteB], f.Servers[cluster.SiteB]) {
			member.Stop()
		}
		time.Sleep(2 * time.Second)
		for _, server := range f.Servers[cluster.SiteA] { // a commit after the snapshot would make this a rollback
			server.Stop()
		}
		snapshotMembers(f.Servers[cluster.SiteA]...)()
		time.Sleep(20 * time.Second)
		f.requireNames(cluster.SiteA)

		rollBack()
		time.Sleep(30 * time.Second)
		for _, key := range [][]byte{nil, tabletest.MakeObjectKey(f.bucket.Name, "5")} {
			_, err := tabletest.CallRange(f.Pair, cluster.SiteA, key, protocol.ReadTable, protocol.TableRead{Key: key})
			require.Error(t, err)
		}
	})
}

func TestReplicasServeOnlyUnderALease(t *testing.T) {
	runWithServers(t, func(t *testing.T, f *fixture) {
		groups := rangemap.NewPlain(f.directories[cluster.SiteA])
		readTable := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := rangemap.Call(ctx, groups, nil, protocol.ReadTable, protocol.TableRead{})
			return err
		}
		require.NoError(t, readTable())
		f.StopSite(cluster.SiteA)
		time.Sleep(protocol.TableLease / 3)
		require.NoError(t, readTable())
		time.Sleep(protocol.TableLease * 2 / 3)
		require.ErrorContains(t, readTable(), "no lease")
	})
}

func TestUploadsGarbageAndBatchesFollowTheirNamesThroughASplit(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.restartWithGarbageDelay(0)
		ctx, client, uploads := t.Context(), f.clients[cluster.SiteA], map[string]names.Upload{}
		newID := func(sequence int) objectid.ID {
			return objectid.ID{Needle: cluster.NeedleKey{Volume: 1 << 40, Sequence: cluster.Sequence(sequence)}, Size: int64(sequence + 1), MediaCode: 1}
		}
		var deletions []names.Deletion
		var queuedIDs []objectid.ID
		for index := range 20 {
			name := fmt.Sprintf("%02d/name", index)
			upload, err := client.CreateUpload(ctx, f.bucket, name, nil, names.Properties{})
			require.NoError(t, err)
			require.NoError(t, client.PutPart(ctx, f.bucket, name, upload.ID, names.Part{Number: 1, ID: newID(100 + index)}))
			for _, sequence := range []int{200 + index, index} {
				require.NoError(t, client.PutObject(ctx, f.bucket, names.Object{Name: name, IDs: []objectid.ID{newID(sequence)}}, names.Condition{}))
			}
			if uploads[name], deletions = upload, append(deletions, names.Deletion{Name: name}); protocol.HashTableKey(tabletest.MakeObjectKey(f.bucket.Name, name)).GetHomeSite() == cluster.SiteA {
				queuedIDs = append(queuedIDs, newID(200+index))
			}
		}
		f.SplitRange(f.bucket.Name, "05/n")
		f.SplitRange(f.bucket.Name, "15")
		f.AwaitRanges()
		require.Equal(t, []int64{1 + 4*5, 4 * 10, 4 * 5}, f.listRowCounts(cluster.SiteB), "an object, an upload, a part and garbage for each name")

		var deletedIDs []objectid.ID
		collector := names.NewCollector(client, func(_ context.Context, ids []objectid.ID) []error {
			deletedIDs = append(deletedIDs, ids...)
			return make([]error, len(ids))
		}, slog.New(slog.DiscardHandler))
		f.ServeNameLog(cluster.SiteA, "gateway:1")
		response, err := rpc.CallDirectory(ctx, f.directories[cluster.SiteA], protocol.Heartbeat, protocol.HeartbeatRequest{Node: cluster.Node{
			Name: "gateway", Machine: "gateway", URL: "http://gateway", Process: 1, Endpoint: cluster.Endpoint{Address: "gateway:1"},
		}, Build: cluster.GetBuild()})
		require.NoError(t, err)
		collector.HandleHeartbeat(response)
		collecting, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		collector.Run(collecting)
		require.ElementsMatch(t, queuedIDs, deletedIDs)

		page, err := tabletest.NewClients(f.Pair)[cluster.SiteB].ListUploads(ctx, f.bucket, names.ListQuery{Limit: 100})
		require.NoError(t, err)
		require.Len(t, page.Items, len(uploads))
		for _, upload := range page.Items {
			parts, _, err := client.ListParts(ctx, f.bucket, upload.Name, uploads[upload.Name].ID, 0, 10)
			require.NoError(t, err)
			require.Len(t, parts, 1)
		}
		refusals, err := tabletest.NewClients(f.Pair)[cluster.SiteB].DeleteObjects(ctx, f.bucket, deletions)
		require.NoError(t, err)
		require.Equal(t, make([]error, len(deletions)), refusals)
		require.NoError(t, tabletest.NewClients(f.Pair)[cluster.SiteA].DeleteBucket(ctx, f.bucket))
		require.ErrorIs(t, client.PutObject(ctx, f.bucket, names.Object{Name: "late"}, names.Condition{}), names.ErrBucketNotFound)
		page, err = client.ListUploads(ctx, f.bucket, names.ListQuery{Limit: 100})
		require.NoError(t, err)
		require.Empty(t, page.Items)

		_, err = rpc.CallDirectory(ctx, f.NewMemberClient(cluster.SiteA), protocol.ScanTable, nil)
		require.ErrorContains(t, err, "several ranges", "an older build would save only the first")
	})
}

func (f *fixture) restartSites() {
	for site := range cluster.Site(2) {
		f.StopSite(site)
		f.StartSite(site)
		f.AwaitService()
	}
}

func TestRangesSplitBySize(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.Config.RangeSize = 256 * units.KiB
		f.restartSites()
		f.writeNames(1000)
		f.AwaitRanges()
		counts := f.listRowCounts(cluster.SiteB)
		require.Less(t, slices.Max(counts), int64(28), "a row has 10 KB")
		require.Greater(t, slices.Min(counts), int64(10))
		f.requireNames(cluster.SiteB)
	})
}

func TestRangesSplitByLoadOnlyIfThatSpreadsIt(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.Config.RangeLoad = 40
		f.restartSites()
		lookUpNames := func(getName func(count int) string) int {
			for count := range 1500 {
				_, _, err := f.clients[cluster.SiteB].GetObject(t.Context(), f.bucket.Name, getName(count))
				require.ErrorIs(t, err, names.ErrObjectNotFound)
				time.Sleep(20 * time.Millisecond)
			}
			return len(f.listRowCounts(cluster.SiteA))
		}
		require.Equal(t, 1, lookUpNames(func(int) string { return "hot" }))
		require.Equal(t, 1, lookUpNames(func(count int) string { return fmt.Sprintf("later-%06d", count) }))
		require.Equal(t, 2, lookUpNames(func(count int) string { return fmt.Sprint("random-", count*7919%1009) }))
	})
}
