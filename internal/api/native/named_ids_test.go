package native

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestObjectOfANameIsNeitherReadNorDeletedByItsID(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	id := f.storeNamedObject(nil)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		f.sendWithToken(method, objectsPath+"/"+id.String(), nil).requireError(t, http.StatusForbidden, "forbidden")
	}
	require.Contains(t, string(f.sendWithToken(http.MethodPost, "/v1/deletes", strings.NewReader(`{"ids":["`+id.String()+`"]}`)).body), `"status":403`)
	require.False(t, f.isAppendDeleted(0))
	require.NoError(t, f.Trash.DeleteObjects(t.Context(), trash.DeleteRequest{IDs: []string{id.String()}, IsUnbound: true})[0])
	require.True(t, f.isAppendDeleted(0))
	directory := f.directories[cluster.SiteA]
	directory.withLock(func() {
		require.Len(t, directory.deleteRequests, 1)
		require.Equal(t, objectid.AppendUnsigned(nil, id), directory.deleteRequests[0].IDs, "the usage depends on them")
	})
}

func TestStoredObjectsAreConfirmedOnlyIfEachSiteHasThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	for name, stores := range map[string][]*fakeStore{"own": f.stores[:], "other": {f.remoteStore}} {
		ids := []objectid.ID{f.uploadObject(10).id, f.uploadObject(manifest.PartSize + 1).id}
		waittest.WaitUntil(t, "both sites confirm the objects", func() bool { return f.Objects.ConfirmObjects(t.Context(), ids) == nil })
		for _, store := range stores {
			store.records.Clear()
		}
		for _, id := range ids {
			require.Equal(t, errcode.Unavailable, errcode.GetCode(f.Objects.ConfirmObjects(t.Context(), []objectid.ID{id})), "without the %s site", name)
		}
	}
}

func TestNamedObjectIsDiscardedOnlyAfterARefusalOfTheTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	f.storeNamedObject(context.DeadlineExceeded)
	f.storeNamedObject(names.ErrPreconditionFailed)
	waittest.WaitUntil(t, "the refused object is discarded", func() bool { return f.isAppendDeleted(1) })
	require.False(t, f.isAppendDeleted(0), "a write that timed out may still bind its object")
}

func (f *fixture) storeNamedObject(bindErr error) (stored objectid.ID) {
	upload, err := f.Objects.AdmitUpload(f.t.Context(), 4, 0)
	require.NoError(f.t, err)
	err = f.NewNamedService().StoreAndBind(f.t.Context(), upload, names.Target{}, strings.NewReader("text"), func() bool { return false }, func(id objectid.ID) error {
		stored = id
		return bindErr
	})
	require.ErrorIs(f.t, err, bindErr)
	return stored
}
