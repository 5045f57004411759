package backup

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// A page of a backup has up to 1,000 volumes. Here each has 230,000 images, of which a tenth is deleted.
func TestRestoreImportsAPageThatExceedsOneCommand(t *testing.T) {
	random, deleted := rand.New(rand.NewPCG(1, 2)), roaring.New()
	for range 23_000 {
		deleted.Add(random.Uint32N(230_000))
	}
	var page metadata.SyncRecords
	for id, bitmap := cluster.VolumeID(1), metadata.EncodeBitmap(deleted); len(page.Tombstones)*len(bitmap) <= consensus.MaxCommandBytes; id++ {
		page.Volumes = append(page.Volumes, metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: id}, Sealed: true, FinalLength: 230_000})
		page.Tombstones = append(page.Tombstones, metadata.TombstoneSet{Volume: id, Bitmap: bitmap})
	}
	require.Equal(t, page, restorePage(t, page))
}

var backupKey = cluster.GenerateKey(cluster.SiteA)

func TestRestoreImportsANewerVolumeWhoseShardsAreAllDamaged(t *testing.T) {
	id := cluster.NewVolumeID(backupKey.GetIncarnation(), 0)
	imported := restorePage(t, metadata.SyncRecords{}, protocol.ListedVolume{ID: id, Salt: 7}, protocol.ListedVolume{ID: id})
	require.Equal(t, []metadata.VolumeSyncRecord{{Volume: cluster.Volume{ID: id, Salt: 7}, Sealed: true}}, imported.Volumes)
}

// restorePage restores a backup of one page, with one store, and returns what the new directory has received.
func restorePage(t *testing.T, page metadata.SyncRecords, listed ...protocol.ListedVolume) metadata.SyncRecords {
	imported, err := tryRestore(t, page, protocol.ListStoreVolumesResponse{Volumes: listed}, RestoreOptions{})
	require.NoError(t, err)
	return imported
}

func tryRestore(t *testing.T, page metadata.SyncRecords, listing protocol.ListStoreVolumesResponse, options RestoreOptions,
	addedStoreFactories ...func(*rpctest.Cluster) Store,
) (imported metadata.SyncRecords, _ error) {
	network := rpctest.NewCluster(t)
	store, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.ListStoreVolumes, func(context.Context, protocol.PageRequest) (protocol.ListStoreVolumesResponse, error) {
			return listing, nil
		})
	})
	for _, startStore := range addedStoreFactories {
		options.AddedStores = append(options.AddedStores, startStore(network))
	}
	client := network.NewClient(cluster.SiteB, cluster.DirectoryRole)
	lost, stopLost := network.StartServer(cluster.SiteB, cluster.DirectoryRole, func(*rpc.Server) {})
	stopLost()
	var mutex sync.Mutex
	var position metadata.ScanPosition
	target, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.GetSiteStatus, func(context.Context, protocol.SiteStatusRequest) (protocol.SiteStatus, error) {
			return protocol.SiteStatus{}, nil
		})
		rpc.Handle(server, protocol.ExchangeTime, func(context.Context, sitetime.Count) (sitetime.Reading, error) { return sitetime.Reading{}, nil })
		rpc.Handle(server, protocol.OpenTableSession, func(context.Context, protocol.TableSessionRequest) (protocol.TableSessionResponse, error) {
			return protocol.TableSessionResponse{}, nil
		})
		rpc.Handle(server, protocol.PushSyncRecords, func(_ context.Context, request metadata.SyncBatch) (protocol.PushSyncRecordsResponse, error) {
			mutex.Lock()
			defer mutex.Unlock()
			command, err := state.EncodeCommand(state.ImportSyncRecords(request), time.Now())
			if err != nil || len(command) > consensus.MaxCommandBytes {
				return protocol.PushSyncRecordsResponse{}, errcode.Errorf(errcode.Invalid, "command has %d bytes: %v", len(command), err)
			}
			if request.Page.Start == position {
				position = request.Page.End
				imported.Volumes = append(imported.Volumes, request.SyncRecords.Volumes...)
				imported.Tombstones = append(imported.Tombstones, request.SyncRecords.Tombstones...)
				imported.SkippedStores = append(imported.SkippedStores, slices.DeleteFunc(request.SyncRecords.SkippedStores, isGatewayRecord)...)
			}
			return protocol.PushSyncRecordsResponse{Imported: position}, nil
		})
	})
	var file bytes.Buffer
	header := Header{Cluster: client.GetIdentity().Cluster, Keys: []cluster.Key{backupKey}, Stores: []Store{{Name: "a-0", Endpoint: store}}}
	require.NoError(t, writeFile(&file, header, func(writePage func(metadata.SyncRecords) error) error { return writePage(page) }))

	options.Lost = rpc.NewDirectoryClient(client, cluster.SiteB, []string{lost.Address})
	options.Target, options.File = rpc.NewDirectoryClient(client, cluster.SiteA, []string{target.Address}), bytes.NewReader(file.Bytes())
	_, err := Restore(t.Context(), options)
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, err == nil, position.Complete)
	return imported, err
}

func isGatewayRecord(record metadata.SkippedStore) bool {
	return strings.HasPrefix(record.Name, metadata.RestoreRecordPrefix)
}
