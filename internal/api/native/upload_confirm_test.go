package native

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (f *fixture) getNeedleKey(sequence cluster.Sequence) cluster.NeedleKey {
	return cluster.NeedleKey{Volume: f.fakeWriter.volume, Sequence: sequence}
}

func (f *fixture) waitForTombstones(sequences ...cluster.Sequence) {
	for _, sequence := range sequences {
		key := f.getNeedleKey(sequence)
		waittest.WaitUntil(f.t, key.String()+" has a tombstone", func() bool { return f.directories[0].tombstones.hasNeedle(key) })
	}
}

func TestPartThatLostAReplicaIsAppendedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	lost := f.getNeedleKey(0)
	f.stores[3].unconfirmed.addNeedle(lost)
	stored := f.uploadObject(2 * manifest.PartSize)
	f.waitForTombstones(lost.Sequence)
	f.pushTombstone(lost)
	f.requireContent(stored)
	require.Len(t, f.directories[0].listCopyLinks(stored.id.Needle), 1, "an erasure finds the replaced part by this link")
}

// Promise P1.
func TestLargeUploadIsRefusedUnlessItsPartsAreConfirmedAfterItsManifest(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*fixture){
		"part is fenced": func(f *fixture) { // the last one before each manifest
			f.stores[3].unconfirmed.addNeedle(f.getNeedleKey(cluster.Sequence(f.fakeWriter.appendCount.Load() - 2)))
		},
		"store is dead":   func(f *fixture) { f.stores[3].stop() },
		"disk is a clone": func(f *fixture) { f.stores[3].shardID.Store(f.stores[2].shardID.Load()) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, heldLocally)
			f.fakeWriter.beforeManifest.Store(new(func() { injectFault(f) }))
			f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(make([]byte, manifest.PartSize+1))).
				requireError(t, http.StatusServiceUnavailable, "unavailable")
			for sequence := range cluster.Sequence(f.fakeWriter.appendCount.Load()) {
				f.waitForTombstones(sequence)
			}
		})
	}
}

func TestPartThatLostAReplicaDuringTheManifestIsAppendedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	lost, firstManifest := f.getNeedleKey(0), f.getNeedleKey(2)
	f.fakeWriter.beforeManifest.Store(new(func() { f.stores[3].unconfirmed.addNeedle(lost) }))
	stored := f.uploadObject(manifest.PartSize + 1)
	require.True(t, f.directories[1].tombstones.hasNeedle(firstManifest))
	f.waitForTombstones(lost.Sequence)
	f.applyCommittedTombstones()
	f.requireContent(stored)
}

// applyCommittedTombstones returns the number of stored needles that have none.
func (f *fixture) applyCommittedTombstones() (liveCount int) {
	for sequence := range cluster.Sequence(f.fakeWriter.appendCount.Load()) {
		if key := f.getNeedleKey(sequence); f.directories[0].tombstones.hasNeedle(key) {
			f.pushTombstone(key)
		} else if _, isStored := f.decodable.records.Load(key); isStored {
			liveCount++
		}
	}
	return liveCount
}

func TestMovedPartIsConfirmedByItsNewHolder(t *testing.T) {
	t.Parallel()
	for isFenced, expectedAppendCount := range map[bool]int64{false: 3, true: 4} {
		f := newFixture(t, heldLocally)
		moved, holder, directory := f.getNeedleKey(0), f.remoteStore.node, f.directories[1]
		holder.Disks = []cluster.DiskID{getDiskID(9)}
		f.remoteStore.shardID.Store(9)
		if f.stores[3].unconfirmed.addNeedle(moved); isFenced {
			f.remoteStore.unconfirmed.addNeedle(moved)
		}
		f.directories[0].withLock(func() { f.directories[0].current.Disks = []cluster.DiskID{getDiskID(0), getDiskID(1)} })
		directory.withLock(func() {
			directory.nodes = []metadata.NodeRecord{{Node: f.stores[2].node}, {Node: holder}}
			directory.current = cluster.Route{Volume: moved.Volume, Disks: []cluster.DiskID{getDiskID(2), getDiskID(9)}}
		})
		f.requireContent(f.uploadObject(manifest.PartSize + 1))
		require.Equal(t, expectedAppendCount, f.fakeWriter.appendCount.Load())
	}
}

func TestLargeObjectIsDeletedWithoutItsManifest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(manifest.PartSize + 1)
	for _, store := range f.fakeWriter.stores {
		store.failure.Store(&errcode.Error{Code: errcode.Unavailable, Message: "injected failure"})
	}
	require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, stored.path, nil).status)
	require.True(t, f.directories[1].tombstones.hasNeedle(stored.id.Needle))
}

func TestTombstoneOfAPartIsNoEvidenceOfADelete(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(manifest.PartSize + 1)
	for _, store := range f.fakeWriter.stores {
		store.tombstones.addNeedle(f.getNeedleKey(0))
		store.tombstones.addNeedle(f.getNeedleKey(1))
	}
	f.getObject(stored).requireError(t, http.StatusServiceUnavailable, "unavailable")
}

func TestPartsAreInUseFromTheirAppendToTheEndOfTheUpload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	f.fakeWriter.pause.setClosed(true)
	content := make([]byte, manifest.PartSize+2)
	client := f.dialGateway().beginUpload(fmt.Sprint("Content-Length: ", len(content))).sendText("%s", content[1:])
	waittest.WaitUntil(t, "the first append has begun", func() bool { return f.fakeWriter.appendCount.Load() == 1 })
	time.AfterFunc(50*time.Millisecond, func() { f.fakeWriter.pause.setClosed(false) })
	parts, err := f.Objects.ListPartsInUse(t.Context())
	require.NoError(t, err)
	require.Equal(t, []cluster.NeedleKey{f.getNeedleKey(0)}, parts)

	f.parseCreated(client.sendText("\x00").readResponse(), content)
	parts, err = f.Objects.ListPartsInUse(t.Context())
	require.NoError(t, err)
	require.Empty(t, parts)
}
