package trash

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// fakeErasureSite is both directories and the only store. Its object and the deleted needles of the linked volume have equal content.
type fakeErasureSite struct {
	fakeOutcomes
	object objectid.ID
	// hasRecord is false if the object's needle is purged.
	hasRecord, isLinkedStoreSilent bool
	// retry, unless zero, is an attribute of the object's needle. settledCount is that of each volume.
	retry        metadata.Retry
	settledCount cluster.Sequence

	mutex       sync.Mutex
	tombstones  map[cluster.VolumeID]*roaring.Bitmap
	copyLinks   []metadata.CopyLink
	searchCount int
	// storeCallCount counts the FindStoredNeedles requests.
	storeCallCount int
}

const objectVolume, linkedVolume = 1, 2

var (
	trashKey     = cluster.NeedleKey{Volume: linkedVolume, Sequence: 0}
	attemptKey   = cluster.NeedleKey{Volume: linkedVolume, Sequence: 1}
	discardedKey = cluster.NeedleKey{Volume: linkedVolume, Sequence: 2}
	purgeableKey = cluster.NeedleKey{Volume: linkedVolume, Sequence: 3}
)

func newFakeErasureSite() *fakeErasureSite {
	return &fakeErasureSite{
		object:     objectid.ID{Needle: cluster.NeedleKey{Volume: objectVolume}, Size: 10, Checksum: 42, MediaCode: 1},
		tombstones: map[cluster.VolumeID]*roaring.Bitmap{objectVolume: roaring.BitmapOf(0), linkedVolume: roaring.BitmapOf(0, 1, 2, 3, uint32(discardedKey.WithFlag(cluster.DiscardMark).Sequence))},
	}
}

func handleLocked[Request, Response any](f *fakeErasureSite, server *rpc.Server, method protocol.Method[Request, Response], serve func(Request) Response) {
	rpc.Handle(server, method, func(_ context.Context, request Request) (Response, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return serve(request), nil
	})
}

func (f *fakeErasureSite) listUnmarkedNeedles(volume cluster.VolumeID) *roaring.Bitmap {
	stored := roaring.AndNot(f.tombstones[volume], roaring.AddOffset64(f.tombstones[volume], -int64(cluster.EraseMark)))
	stored.RemoveRange(cluster.MaxNeedleCount, roaring.MaxRange)
	return stored
}

func (f *fakeErasureSite) registerStore(server *rpc.Server) {
	handleLocked(f, server, protocol.FindStoredNeedles, func(request protocol.FindStoredNeedlesRequest) (response protocol.StoredNeedles) {
		f.storeCallCount++
		if request.Volume == linkedVolume && f.isLinkedStoreSilent {
			return response
		}
		stored := f.listUnmarkedNeedles(request.Volume)
		if request.Volume == objectVolume && !f.hasRecord {
			stored.Clear()
		}
		response.Shards, response.Needles = []cluster.ShardID{0}, metadata.NewNeedleSet(roaring.And(stored, request.Needles.ToBitmap()))
		if len(request.Contents) > 0 && !stored.IsEmpty() {
			response.Contents, response.Duplicates = request.Contents, metadata.NewNeedleSet(stored)
			f.searchCount++
		}
		return response
	})
	handleLocked(f, server, protocol.ReadHeaders, func(protocol.ReadHeadersRequest) protocol.ReadHeadersResponse {
		attributes := needle.EncodeAttempts([]byte{byte(needle.AttributeEarlierAttempts), needle.AttemptSize, 0}, needle.Attempt{Key: attemptKey})
		if encoded := f.retry.EncodeAttribute(); f.retry != (metadata.Retry{}) {
			attributes = append(append(attributes, byte(needle.AttributeRetry), byte(len(encoded)), 0), encoded...)
		}
		header := needle.Header{Key: f.object.Needle, Layout: needle.Layout{AttributeLength: len(attributes)}}
		return protocol.ReadHeadersResponse{Headers: []needle.Header{header}, Attributes: []needle.Attributes{attributes}}
	})
}

func (f *fakeErasureSite) registerDirectory(server *rpc.Server, store cluster.Endpoint) {
	f.registerHandlers(server)
	handleLocked(f, server, protocol.LocateDeleted, func(request protocol.VolumeNeedles) protocol.LocateDeletedResponse {
		tombstones := f.tombstones[request.Volume]
		response := protocol.LocateDeletedResponse{
			Deleted: metadata.NewNeedleSet(roaring.And(tombstones, request.Needles.ToBitmap())), Garbage: metadata.NewNeedleSet(tombstones),
			Purgeable: metadata.NewNeedleSet(roaring.BitmapOf(uint32(purgeableKey.Sequence))), NamesAttempts: true, Shards: []protocol.JobSource{{Endpoint: store}},
			SettledCount: f.settledCount,
		}
		for _, link := range f.copyLinks {
			if link.Object.Volume == request.Volume && request.Needles.ToBitmap().Contains(uint32(link.Object.Sequence)) {
				response.CopyLinks = append(response.CopyLinks, link)
			}
		}
		return response
	})
	handleLocked(f, server, protocol.ListConcurrentVolumes, func(volume cluster.VolumeID) (response protocol.ConcurrentVolumes) {
		if volume == objectVolume {
			response.Volumes = []cluster.VolumeID{linkedVolume}
		}
		return response
	})
	handleLocked(f, server, protocol.DeleteNeedles, func(request protocol.DeleteNeedlesRequest) (response protocol.DeleteNeedlesResponse) {
		for _, key := range request.Needles {
			f.tombstones[key.Volume].Add(uint32(key.Sequence))
		}
		f.copyLinks = append(f.copyLinks, request.CopyLinks...)
		return response
	})
}

// eraseObject returns the outcome, and the needles of the linked volume that have no erase mark afterwards.
func (f *fakeErasureSite) eraseObject(t *testing.T) (protocol.ObjectOutcome, []uint32) {
	network := rpctest.NewCluster(t)
	store, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, f.registerStore)
	member, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) { f.registerDirectory(server, store) })
	directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{member.Address})
	s := &Service{Objects: &objects.Service{}, Directory: directory, PeerDirectory: directory}
	logger := slog.New(slog.DiscardHandler)
	s.Objects.Deletion = deletion.NewBatcher(directory, remotesite.NewMonitor(directory, logger), logger)
	s.Objects.FindKey = func(cluster.VolumeID) (*routes.Key, error) {
		return &routes.Key{Signer: objectid.NewSigner(cluster.Key{})}, nil
	}
	s.VerifyID = func([]byte, <-chan struct{}) (objectid.ID, *routes.Key, error) { return f.object, nil, nil }
	outcomes, err := s.EraseObjects(t.Context(), []string{f.object.String()})
	require.NoError(t, err)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return outcomes[0], f.listUnmarkedNeedles(linkedVolume).ToArray()
}

func TestErasePurgesOnlyTheAttemptsThatTheRecordNames(t *testing.T) {
	f := newFakeErasureSite()
	f.hasRecord = true
	outcome, unmarked := f.eraseObject(t)
	require.Equal(t, protocol.ObjectErased, outcome.State)
	require.Equal(t, []uint32{0, 2, 3}, unmarked)
	require.Zero(t, f.searchCount)
}

func TestEraseCommitsTheRetryRecordOfAnUnsettledNeedle(t *testing.T) {
	for settledCount, isExpected := range []bool{true, false} {
		f := newFakeErasureSite()
		f.hasRecord, f.retry, f.settledCount = true, metadata.Retry{Writer: 7}, cluster.Sequence(settledCount)
		f.eraseObject(t)
		require.Equal(t, isExpected, slices.Contains(f.copyLinks, f.retry.NewLink(f.object.FormatUnsigned(), f.object.Checksum)))
	}
}

func TestEraseWithoutTheRecordKeepsEqualTrash(t *testing.T) {
	outcome, unmarked := newFakeErasureSite().eraseObject(t)
	require.Equal(t, protocol.ObjectPending, outcome.State)
	require.False(t, outcome.NeedsRepeat)
	require.Equal(t, []uint32{0, 1}, unmarked)
}

func TestEraseKeepsTheTrashOfAPossiblyAcknowledgedUpload(t *testing.T) {
	f := newFakeErasureSite()
	f.hasRecord = true
	for _, key := range []cluster.NeedleKey{trashKey, discardedKey} {
		match := f.object
		match.Needle = key
		f.links = append(f.links, metadata.CopyLink{Object: getContentGroup(match), CopyID: match.FormatUnsigned()})
	}
	outcome, unmarked := f.eraseObject(t)
	require.Equal(t, protocol.ObjectPending, outcome.State)
	require.Equal(t, []uint32{0, 3}, unmarked)
}

func TestEraseReportsAnIncompleteSearch(t *testing.T) {
	f := newFakeErasureSite()
	f.isLinkedStoreSilent = true
	outcome, _ := f.eraseObject(t)
	require.True(t, outcome.NeedsRepeat)
}

func TestLiveCopyKeepsAnErasurePendingUntilItIsConfirmed(t *testing.T) {
	eraseOriginal := func(isConfirmed bool) protocol.ObjectOutcome {
		f := newFakeErasureSite()
		recovered := f.object
		f.hasRecord, recovered.Needle = true, cluster.NeedleKey{Volume: linkedVolume, Sequence: 9}
		f.copyLinks = []metadata.CopyLink{{Object: f.object.Needle, CopyID: recovered.FormatUnsigned()}}
		if isConfirmed {
			f.links = []metadata.CopyLink{newInUseLink(recovered)}
		}
		outcome, _ := f.eraseObject(t)
		return outcome
	}
	require.Contains(t, eraseOriginal(false).Detail, "confirm-in-use")
	require.Equal(t, protocol.ObjectErased, eraseOriginal(true).State)
}

func TestEraseKeepsTheTrashOfARecoveredObjectThatIsConfirmedInUse(t *testing.T) {
	for name, test := range map[string]struct{ isOriginal, isConfirmed, expectsTrash bool }{
		"confirmed result":   {isConfirmed: true, expectsTrash: true},
		"unconfirmed result": {},
		"confirmed original": {isOriginal: true, isConfirmed: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeErasureSite()
			linked := f.object
			f.hasRecord, linked.Needle = true, trashKey
			f.copyLinks = []metadata.CopyLink{{Object: f.object.Needle.WithFlag(cluster.RecoveryKey), CopyID: linked.FormatUnsigned()}}
			if test.isOriginal {
				f.copyLinks[0].Object = f.object.Needle
			}
			if test.isConfirmed {
				f.links = []metadata.CopyLink{newInUseLink(linked)}
			}
			_, unmarked := f.eraseObject(t)
			require.Equal(t, test.expectsTrash, slices.Contains(unmarked, uint32(trashKey.Sequence)))
		})
	}
}

func TestEraseChecksAChainOfLinksInOnePass(t *testing.T) {
	const firstSequence, chainLength = 10, 100
	f := newFakeErasureSite()
	f.hasRecord = true
	previous := f.object
	for index := range cluster.Sequence(chainLength) {
		replaced := f.object
		replaced.Needle = cluster.NeedleKey{Volume: linkedVolume, Sequence: firstSequence + index}
		f.tombstones[linkedVolume].Add(uint32(replaced.Needle.Sequence))
		f.copyLinks, previous = append(f.copyLinks, metadata.CopyLink{Object: previous.Needle, CopyID: replaced.FormatUnsigned()}), replaced
	}
	outcome, unmarked := f.eraseObject(t)
	require.Equal(t, protocol.ObjectErased, outcome.State)
	require.Equal(t, []uint32{0, 2, 3}, unmarked)
	require.Less(t, f.storeCallCount, chainLength/5)
}
