package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
)

// selectTenantObjects returns those of ids that belong to tenantName. If that is empty, the ids that tokenName has
// selected must be of one tenant, because token names are not unique.
func (s *adminSession) selectTenantObjects(ctx context.Context, ids []string, tenantName, tokenName string) ([]string, error) {
	idsByTenant := map[cluster.TenantID][]string{}
	for _, text := range ids {
		id, err := objectid.Parse(text)
		if err != nil {
			return nil, err
		}
		idsByTenant[id.Tenant] = append(idsByTenant[id.Tenant], text)
	}
	switch {
	case tenantName == "" && tokenName != "" && len(idsByTenant) > 1:
		return nil, fmt.Errorf("tokens named %q have deleted objects of %d tenants; set --tenant", tokenName, len(idsByTenant))
	case tenantName == "":
		return ids, nil
	case tenantName == cluster.DefaultTenantName:
		return idsByTenant[cluster.DefaultTenant], nil
	}
	tenants, err := readFromEitherSite(ctx, s, s.client.ListTenants)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(tenants, func(tenant admin.Tenant) bool { return tenant.Name == tenantName })
	if index < 0 {
		return nil, fmt.Errorf("--tenant: tenant %q does not exist", tenantName)
	}
	return idsByTenant[tenants[index].ID], nil
}
