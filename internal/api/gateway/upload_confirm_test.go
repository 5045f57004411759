package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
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
}

// Promise P1.
func TestLargeUploadIsRefusedUnlessItsPartsAreConfirmedAfterItsManifest(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*fixture){
		"part is fenced":  func(f *fixture) { f.stores[3].unconfirmed.addNeedle(f.getNeedleKey(0)) },
		"store is dead":   func(f *fixture) { f.stores[3].stop() },
		"disk is a clone": func(f *fixture) { f.stores[3].shardID.Store(f.stores[2].shardID.Load()) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, heldLocally)
			f.fakeWriter.beforeManifest.Store(new(func() { injectFault(f) }))
			f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(make([]byte, manifest.PartSize+1))).
				requireError(t, http.StatusServiceUnavailable, "unavailable")
			f.waitForTombstones(0, 1, 2)
		})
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
	parts, err := f.objects.ListPartsInUse(t.Context())
	require.NoError(t, err)
	require.Equal(t, []cluster.NeedleKey{f.getNeedleKey(0)}, parts)

	f.parseCreated(client.sendText("\x00").readResponse(), content)
	parts, err = f.objects.ListPartsInUse(t.Context())
	require.NoError(t, err)
	require.Empty(t, parts)
}
