package table_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestListingOmitsTakenDownNamesAndTheirCommonPrefixes(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		client := f.clients[cluster.SiteA]
		var needles []cluster.NeedleKey
		for index, name := range []string{"a/taken-down", "b/taken-down", "b/visible", "marked", "taken-down"} {
			id := newPartID(index)
			require.NoError(t, client.PutObject(t.Context(), f.bucket, names.Object{Name: name, IDs: []objectid.ID{id}}, names.Condition{}))
			switch name {
			case "b/visible":
			case "marked":
				needles = append(needles, id.Needle.WithFlag(cluster.TakedownMark))
			default:
				needles = append(needles, id.Needle, id.Needle.WithFlag(cluster.TakedownMark))
			}
		}
		f.StopSite(cluster.SiteB)
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{Needles: needles})
		require.NoError(t, err)
		listNames := func(query names.ListQuery) (listed []string) {
			page, err := client.ListObjects(t.Context(), f.bucket, query)
			require.NoError(t, err)
			for _, object := range page.Items {
				listed = append(listed, object.Name)
			}
			return append(listed, page.CommonPrefixes...)
		}
		require.Equal(t, []string{"marked", "b/"}, listNames(names.ListQuery{Delimiter: "/", Limit: 10}))
		require.Equal(t, []string{"b/visible"}, listNames(names.ListQuery{Limit: 1}))
		require.Len(t, listNames(names.ListQuery{Limit: 10, IncludesTakenDown: true}), 5)
	})
}

func TestEveryMemberSeesTheTakedownOfALaterPart(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		f.StopSite(cluster.SiteA)
		var slowMember atomic.Pointer[tabletest.Member]
		for _, member := range f.Members[cluster.SiteA] {
			member.WrapDisk = func(disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSyncData && !strings.Contains(op.Path, "/table/") && slowMember.Load() == member {
						time.Sleep(200 * time.Millisecond) // only its copy of the directory lags
					}
					return nil
				}))
			}
		}
		f.StartSite(cluster.SiteA)
		f.AwaitService()
		directory, leaderName := f.directories[cluster.SiteA], f.getStatus(cluster.SiteA).Directory.Leader
		index := slices.IndexFunc(f.Members[cluster.SiteA], func(member *tabletest.Member) bool { return member.Name != leaderName })
		follower := rpc.NewDirectoryClient(directory.Client, cluster.SiteA, []string{f.Members[cluster.SiteA][index].Address})
		client := names.NewClient(names.Options{Directory: follower, PeerDirectory: f.directories[cluster.SiteB]})
		takeDownLastPart := func(ids ...objectid.ID) {
			slowMember.Store(nil)
			time.Sleep(time.Second)
			require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "key", IDs: ids}, names.Condition{}))
			_, object, err := client.GetObject(t.Context(), f.bucket.Name, "key")
			require.NoError(t, err)
			require.Zero(t, object.DeletedID)
			slowMember.Store(f.Members[cluster.SiteA][index])
			last := ids[len(ids)-1].Needle
			_, err = rpc.CallDirectory(t.Context(), directory, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{last, last.WithFlag(cluster.TakedownMark)}})
			require.NoError(t, err)
		}

		takeDownLastPart(newContentID(0, 0), newContentID(1, 1))
		page, err := client.ListObjects(t.Context(), f.bucket, names.ListQuery{Limit: 1})
		require.NoError(t, err)
		require.Empty(t, page.Items)

		takeDownLastPart(newContentID(2, 2), newContentID(3, 3))
		_, object, err := client.GetObject(t.Context(), f.bucket.Name, "key")
		require.NoError(t, err)
		require.Equal(t, newContentID(3, 3), object.DeletedID)
		slowMember.Store(nil)
		time.Sleep(time.Second)
	})
}

func TestListingOmitsATakedownFromBeforeClusterVersion6(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		pair := tabletest.StartPairAtVersion(t, rpctest.NewMemoryCluster(t), 1, cluster.Version5)
		client, directory := tabletest.NewClients(pair)[cluster.SiteA], pair.NewDirectoryClients(cluster.SiteA)[cluster.SiteA]
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
		require.NoError(t, err)
		for _, object := range []names.Object{{Name: "empty"}, {Name: "kept"}, {Name: "photo", IDs: []objectid.ID{newPartID(1)}}} {
			require.NoError(t, client.PutObject(t.Context(), bucket, object, names.Condition{}))
		}
		_, empty, err := client.GetObject(t.Context(), bucket.Name, "empty")
		require.NoError(t, err)
		_, err = rpc.CallDirectory(t.Context(), directory, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{
			Needles:   []cluster.NeedleKey{newPartID(1).Needle, newPartID(1).Needle.WithFlag(cluster.TakedownMark)},
			CopyLinks: []metadata.CopyLink{{Object: empty.EmptyID.Needle, CopyID: empty.EmptyID.FormatUnsigned()}},
		})
		require.NoError(t, err)
		var earlier []cluster.NeedleKey // they exceed the page that the commit reads itself
		for index := range 2000 {
			earlier = append(earlier, cluster.NeedleKey{Volume: cluster.VolumeID(2 + index)}.WithFlag(cluster.TakedownMark))
		}
		for needles := range slices.Chunk(earlier, protocol.MaxDeleteVolumes) {
			_, err = rpc.CallDirectory(t.Context(), directory, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{Needles: needles})
			require.NoError(t, err)
		}
		requireListing := func() {
			page, err := client.ListObjects(t.Context(), bucket, names.ListQuery{Limit: 10})
			require.NoError(t, err)
			require.Len(t, page.Items, 1)
			require.Equal(t, "kept", page.Items[0].Name)
		}
		requireListing()

		pair.MaxVersion = cluster.Version6
		for site := range cluster.Site(2) {
			pair.StopSite(site)
			pair.StartSite(site)
			pair.AwaitService()
		}
		waittest.WaitUntil(t, "the takedown log is complete", func() bool {
			page, _ := rpc.CallDirectory(t.Context(), pair.NewMemberClient(cluster.SiteA), protocol.FollowTakedowns, protocol.FollowTakedownsRequest{})
			return len(page.Needles) == 2+len(earlier) && !page.HasMore
		})
		time.Sleep(time.Second)
		requireListing()
	})
}
