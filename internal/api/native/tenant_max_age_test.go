package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestFirstReadHasTheMaxAgeOfTheDefaultTenant(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(10)
	tenant := metadata.Tenant{Name: cluster.DefaultTenantName, MaxAgeSeconds: metadata.Setting[int64]{Value: 3, Revision: 1}}
	for _, directory := range f.directories {
		directory.tenancy.Store(metadata.NewTenancySet().MergeRecords(metadata.TenancyRecords{Tenants: []metadata.Tenant{tenant}}))
	}
	f.restartWithOptions(nil)
	require.Equal(t, "must-revalidate, max-age=3", f.sendRequest(http.MethodGet, stored.path, nil).header.Get("Cache-Control"))
}
