package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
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
	id, err := f.NewTrashService().VerifyID(stored.id.String()+".jpg", nil)
	require.NoError(t, err)
	require.Equal(t, stored.id, id)
	_, err = f.NewTrashService().VerifyID("https://cdn.example"+stored.path, nil)
	require.Equal(t, errcode.Invalid, errcode.GetCode(err))
}
