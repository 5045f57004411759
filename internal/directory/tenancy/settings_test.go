package tenancy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

func TestLateChangeNeverReplacesALaterOne(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for _, clockStep := range []time.Duration{time.Second, 0, -time.Hour} {
		var tenant metadata.Tenant
		require.NoError(t, applySettings(&tenant, protocol.TenantRequest{Settings: protocol.TenantSettings{QuotaBytes: new(int64(1))}}, start))
		baseRevision, now := tenant.GetRevision(), start.Add(clockStep)
		applyChange := func(settings protocol.TenantSettings) error {
			return applySettings(&tenant, protocol.TenantRequest{Settings: settings, BaseRevision: &baseRevision}, now)
		}
		require.NoError(t, applyChange(protocol.TenantSettings{IsPrivate: new(true), URLSecret: "second"}))
		confirmed := tenant
		require.Equal(t, errcode.Conflict, errcode.GetCode(applyChange(protocol.TenantSettings{IsPrivate: new(false)})))
		require.Equal(t, errcode.Conflict, errcode.GetCode(applyChange(protocol.TenantSettings{URLSecret: "first"})))
		require.NoError(t, applyChange(protocol.TenantSettings{IsPrivate: new(true)}), "a repeat")
		require.Equal(t, confirmed, tenant)
		require.NoError(t, applyChange(protocol.TenantSettings{QuotaBytes: new(int64(2))}), "another setting")
		require.EqualValues(t, 2, tenant.QuotaBytes.Value)
	}
}
