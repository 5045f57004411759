package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestConcurrentTenancyChangesReachBothSitesAndARebuiltOne(t *testing.T) {
	siteA, siteB := statetest.NewPair(t)
	private, key := metadata.Tenant{ID: 1, Name: "chat"}, metadata.Credential{AccessKey: "key", Secret: "secret", TenantName: "chat"}
	limited, revoked := private, metadata.Credential{AccessKey: "key", TenantName: "chat", RevokedUnix: 1}
	private.Visibility.SetValue(metadata.Private, siteA.Now)
	limited.QuotaBytes.SetValue(100, siteA.Now.AddDate(0, 0, 1))
	siteA.MustApply(state.MergeTenancy{Tenants: []metadata.Tenant{private}, Credentials: []metadata.Credential{revoked}})
	siteB.MustApply(state.MergeTenancy{Tenants: []metadata.Tenant{limited}, Credentials: []metadata.Credential{key}})
	siteB.SendOutbox(siteA)
	siteA.SendOutbox(siteB)
	rebuilt := statetest.NewMachine(t, cluster.SiteB, 3)
	siteA.SendScan(rebuilt, 1)

	private.QuotaBytes = limited.QuotaBytes
	for _, machine := range []*statetest.Machine{siteA, siteB, rebuilt} {
		records, err := machine.ListTenancyRecords()
		require.NoError(t, err)
		require.Equal(t, metadata.TenancyRecords{Tenants: []metadata.Tenant{private}, Credentials: []metadata.Credential{revoked}}, records)
	}
}
