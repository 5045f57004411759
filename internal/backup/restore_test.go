package backup

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
)

// A page of a backup has up to 1,000 volumes. Here each has 230,000 images, of which a tenth is deleted.
func TestRestoreImportsAPageThatExceedsOneCommand(t *testing.T) {
	random, deleted := rand.New(rand.NewPCG(1, 2)), roaring.New()
	for range 23_000 {
		deleted.Add(random.Uint32N(230_000))
	}
	var page rpc.Facts
	for id, bitmap := cluster.VolumeID(1), rpc.EncodeBitmap(deleted); len(page.Tombstones)*len(bitmap) <= consensus.MaxCommandBytes; id++ {
		page.Volumes = append(page.Volumes, rpc.VolumeFact{Volume: cluster.Volume{ID: id}, Sealed: true, FinalLength: 230_000})
		page.Tombstones = append(page.Tombstones, rpc.TombstoneSet{Volume: id, Bitmap: bitmap})
	}
	require.Equal(t, page, restorePage(t, page))
}

var backupKey = cluster.GenerateKey(cluster.SiteA)

func TestRestoreImportsANewerVolumeWhoseShardsAreAllDamaged(t *testing.T) {
	id := cluster.NewVolumeID(backupKey.GetIncarnation(), 0)
	imported := restorePage(t, rpc.Facts{}, rpc.SurveyedVolume{ID: id, Salt: 7}, rpc.SurveyedVolume{ID: id})
	require.Equal(t, []rpc.VolumeFact{{Volume: cluster.Volume{ID: id, Salt: 7}, Sealed: true}}, imported.Volumes)
}

// restorePage restores a backup of one page, with one store, and returns what the new directory has received.
func restorePage(t *testing.T, page rpc.Facts, surveyed ...rpc.SurveyedVolume) (imported rpc.Facts) {
	network := rpctest.NewCluster(t)
	store, _ := network.StartServer(cluster.SiteA, identity.Node, func(server *rpc.Server) {
		rpc.Handle(server, rpc.SurveyStore, func(context.Context, rpc.PageRequest) (rpc.SurveyStoreResponse, error) {
			return rpc.SurveyStoreResponse{Volumes: surveyed}, nil
		})
	})
	client := network.NewClient(cluster.SiteB, identity.Directory)
	lost, stopLost := network.StartServer(cluster.SiteB, identity.Directory, func(*rpc.Server) {})
	stopLost()
	var mutex sync.Mutex
	var position rpc.ScanPosition
	target, _ := network.StartServer(cluster.SiteA, identity.Directory, func(server *rpc.Server) {
		rpc.Handle(server, rpc.GetSiteStatus, func(context.Context, rpc.SiteStatusRequest) (rpc.SiteStatus, error) { return rpc.SiteStatus{}, nil })
		rpc.Handle(server, rpc.PushFacts, func(_ context.Context, request rpc.PushFactsRequest) (rpc.PushFactsResponse, error) {
			mutex.Lock()
			defer mutex.Unlock()
			command, err := state.EncodeCommand(state.ImportFacts(request), time.Now())
			if err != nil || len(command) > consensus.MaxCommandBytes {
				return rpc.PushFactsResponse{}, rpc.Errorf(rpc.CodeInvalid, "command has %d bytes: %v", len(command), err)
			}
			if request.Page.Start == position {
				position = request.Page.End
				imported.Volumes = append(imported.Volumes, request.Facts.Volumes...)
				imported.Tombstones = append(imported.Tombstones, request.Facts.Tombstones...)
			}
			return rpc.PushFactsResponse{Imported: position}, nil
		})
	})
	var file bytes.Buffer
	header := Header{Cluster: client.GetIdentity().Cluster, Keys: []cluster.Key{backupKey}, Stores: []Store{{Name: "a-0", Endpoint: store}}}
	require.NoError(t, writeFile(&file, header, func(writePage func(rpc.Facts) error) error { return writePage(page) }))

	_, err := Restore(t.Context(), RestoreOptions{
		Lost:   rpc.NewDirectoryClient(client, cluster.SiteB, []string{lost.Address}),
		Target: rpc.NewDirectoryClient(client, cluster.SiteA, []string{target.Address}),
		File:   bytes.NewReader(file.Bytes()),
	})
	require.NoError(t, err)
	mutex.Lock()
	defer mutex.Unlock()
	require.True(t, position.Complete)
	return imported
}
