package table_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// runWithKeyHistory waits for cluster version 6, which a new cluster commits only after its start.
func runWithKeyHistory(t *testing.T, run func(*testing.T, *fixture)) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		waittest.WaitUntil(t, "both sites have committed the version", func() bool {
			return min(f.getStatus(cluster.SiteA).Versions.Committed, f.getStatus(cluster.SiteB).Versions.Committed) >= cluster.Version6
		})
		run(t, f)
	})
}

// readFeedNames counts the entries of a site's whole feed.
func (f *fixture) readFeedNames(site cluster.Site, selectsUploads bool) map[string]int {
	counts, request := map[string]int{}, protocol.DeleteFeedRequest{SelectsUploads: selectsUploads}
	for hasMore := true; hasMore; {
		page, err := rpc.CallDirectory(f.t.Context(), f.directories[site], protocol.ReadDeleteFeed, request)
		require.NoError(f.t, err)
		for _, entry := range page.Names {
			counts[entry.Name+entry.Prefix]++
		}
		hasMore, request.Cursor = page.HasMore, page.Cursor
	}
	return counts
}

func TestFeedsHaveEachWriteOnce(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		client, ctx := f.clients[cluster.SiteA], t.Context()
		for index, name := range []string{"new", "overwritten", "overwritten", "deleted", "updated"} {
			require.NoError(t, client.PutObject(ctx, f.bucket, names.Object{Name: name, ETag: fmt.Sprint(index)}, names.Condition{}))
		}
		_, object, err := client.GetObject(ctx, "bucket", "updated")
		require.NoError(t, err)
		require.NoError(t, client.UpdateObject(ctx, f.bucket, object))
		_, err = client.DeleteObjects(ctx, f.bucket, []names.Deletion{{Name: "deleted"}, {Name: "absent"}, {Name: "absent-too"}})
		require.NoError(t, err)
		require.ErrorIs(t, client.PutObject(ctx, f.bucket, names.Object{Name: "new"}, names.Condition{IfAbsent: true}), names.ErrPreconditionFailed)
		require.NoError(t, client.UpdateBucketSettings(ctx, f.bucket, func([]byte) ([]byte, error) { return []byte("private"), nil }))
		time.Sleep(time.Minute)
		for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
			require.Equal(t, map[string]int{"s3://bucket/overwritten": 1, "s3://bucket/deleted": 1, "s3://bucket/updated": 1, "s3://bucket/": 1}, f.readFeedNames(site, false))
			require.Equal(t, map[string]int{"s3://bucket/new": 1, "s3://bucket/overwritten": 2, "s3://bucket/deleted": 1, "s3://bucket/updated": 1}, f.readFeedNames(site, true))
		}
	})
}

func TestFeedOutdatesTheKeysOfATenantThatBecomesPrivate(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		request := protocol.TenantRequest{Name: "chat", Settings: protocol.TenantSettings{URLSecret: "0123456789abcdef"}}
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.CreateTenant, request)
		require.NoError(t, err)
		require.Empty(t, f.readFeedNames(cluster.SiteB, false))
		request.Settings = protocol.TenantSettings{IsPrivate: new(true)}
		_, err = rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.UpdateTenant, request)
		require.NoError(t, err)
		require.Equal(t, map[string]int{"s3://": 1}, f.readFeedNames(cluster.SiteB, false))
	})
}

// A site stops at a random moment after the last response, and the other site's feed must get every acknowledged write.
func TestSimulatedFeedOfNamesSurvivesTheLossOfEitherSite(t *testing.T) {
	for seed := range uint64(3) {
		runWithKeyHistory(t, func(t *testing.T, f *fixture) {
			random, acknowledged := rand.New(rand.NewPCG(seed, 0)), []string(nil)
			for round := range 4 {
				for index := range 8 {
					name := fmt.Sprint(round, "-", index)
					if f.clients[random.IntN(2)].PutObject(t.Context(), f.bucket, names.Object{Name: name}, names.Condition{}) == nil {
						acknowledged = append(acknowledged, name)
					}
					time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
				}
				stopped := cluster.Site(random.IntN(2))
				f.StopSite(stopped)
				time.Sleep(15 * time.Second)
				counts := f.readFeedNames(stopped.GetPeer(), true)
				for _, name := range acknowledged {
					require.Contains(t, counts, "s3://bucket/"+name, "seed %d, round %d", seed, round)
				}
				f.StartSite(stopped)
				f.AwaitService()
			}
			require.NotEmpty(t, acknowledged)
		})
	}
}

func TestOldVersionStaysUntilItsBytesArePurged(t *testing.T) {
	runWithKeyHistory(t, func(t *testing.T, f *fixture) {
		base := f.restartWithGarbageDelay(0)
		var key []byte
		for index := 0; len(key) == 0 || protocol.HashTableKey(key).GetHomeSite() != cluster.SiteA; index++ {
			key = fmt.Appendf(nil, "obucket\x00%d", index)
		}
		for sequence, unixMilli := range []int64{1, 1, 1, time.Now().UnixMilli()} {
			write := newBinding(string(key), newPartID(sequence))
			write.Rows[0].Tag, write.Rows[0].Value = fmt.Sprint(sequence), []byte{0xa0} // an empty CBOR map
			write.Hash, write.GuardKey, write.Change.UnixMilli = protocol.HashTableKey(key), key, unixMilli
			base = f.writeInSiteA(base, write)
		}
		time.Sleep(11 * time.Minute)
		collector := names.NewCollector(f.clients[cluster.SiteA], func(_ context.Context, ids []objectid.ID) []error { return make([]error, len(ids)) }, slog.New(slog.DiscardHandler))
		collector.SelectPurged = func(context.Context, []objectid.ID) map[objectid.ID]bool {
			return map[objectid.ID]bool{newPartID(0): true, newPartID(2): true}
		}
		collector.HandleHeartbeat(protocol.HeartbeatResponse{HasGarbage: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		collector.Run(ctx)
		versions, _, err := f.clients[cluster.SiteB].ListVersions(t.Context(), names.VersionQuery{IsPrefix: true})
		require.NoError(t, err)
		require.Equal(t, []objectid.ID{newPartID(1), newPartID(2)}, names.ListVersionIDs(versions), "the first is not purged, and the second is recent")
	})
}

// Site A may have sent long cache lifetimes once it has committed the version, while site B still plans writes without changes.
func TestFeedOutdatesTheTenantsOfWritesBeforeVersion6(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewMemoryCluster(t)
		pair := tabletest.StartPairAtVersion(t, network, 1, cluster.Version5)
		f := &fixture{Pair: pair, t: t, clients: tabletest.NewClients(pair), directories: pair.NewDirectoryClients(cluster.SiteA)}
		bucket, err := f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
		require.NoError(t, err)
		pair.MaxVersion = cluster.Version6
		pair.StopSite(cluster.SiteA)
		pair.StartSite(cluster.SiteA)
		pair.AwaitService()
		for index := range 8 {
			require.NoError(t, f.clients[0].PutObject(t.Context(), bucket, names.Object{Name: fmt.Sprint(index)}, names.Condition{}))
		}
		require.Equal(t, cluster.Version5, f.getStatus(cluster.SiteA).Versions.Committed)
		pair.StopSite(cluster.SiteB)
		pair.StartSite(cluster.SiteB)
		time.Sleep(time.Minute)
		for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
			require.Equal(t, map[string]int{"s3://": 1}, f.readFeedNames(site, false))
		}
	})
}
