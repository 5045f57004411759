package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

func TestStrongReadSeesADeleteBeforeTheStoresDo(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(1000)
	readStrongly := func() response {
		return f.sendWithToken(http.MethodGet, stored.path, nil, "Haystore-Consistency", "strong")
	}
	require.Equal(t, http.StatusOK, readStrongly().status)
	f.directories[0].tombstones.addNeedle(stored.id.Needle)
	f.requireContent(stored)
	readStrongly().requireError(t, http.StatusNotFound, "not_found")
	f.getObject(stored, "Haystore-Consistency", "strong").requireError(t, http.StatusUnauthorized, "unauthorized")
}

func TestTrashServiceNeverDeniesAnIssuedID(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(1000)
	outcomes, err := f.Trash.RecoverObjects(t.Context(), []string{stored.id.String() + ".jpg"})
	require.NoError(t, err)
	require.Equal(t, protocol.ObjectLive, outcomes[0].State, outcomes[0].Detail)
	_, err = f.Trash.RecoverObjects(t.Context(), []string{"https://cdn.example" + stored.path})
	require.Equal(t, errcode.Invalid, errcode.GetCode(err))
}
