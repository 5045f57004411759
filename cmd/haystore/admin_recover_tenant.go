package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// selectTenantObjects returns those of ids that belong to tenantName, or all if that is empty.
func (s *adminSession) selectTenantObjects(ctx context.Context, ids []string, tenantName string) ([]string, error) {
	if tenantName == "" {
		return ids, nil
	}
	tenant, err := s.findTenantID(ctx, tenantName)
	if err != nil {
		return nil, fmt.Errorf("--tenant: %w", err)
	}
	idsByTenant, err := groupByTenant(ids)
	return idsByTenant[tenant], err
}

// checkOneTenant takes what tokenName has selected. Token names are not unique.
func (s *adminSession) checkOneTenant(ctx context.Context, ids []string, versions []protocol.FoundVersion, tokenName string) error {
	idsByTenant, err := groupByTenant(ids)
	isChecked := map[string]bool{}
	for _, version := range versions {
		if err == nil && !isChecked[version.Tenant] {
			var tenant cluster.TenantID
			tenant, err = s.findTenantID(ctx, version.Tenant)
			idsByTenant[tenant], isChecked[version.Tenant] = nil, true
		}
	}
	if err == nil && len(idsByTenant) > 1 {
		err = fmt.Errorf("tokens named %q have deleted objects of %d tenants; set --tenant", tokenName, len(idsByTenant))
	}
	return err
}

func groupByTenant(ids []string) (map[cluster.TenantID][]string, error) {
	idsByTenant := map[cluster.TenantID][]string{}
	for _, text := range ids {
		id, err := objectid.Parse(text)
		if err != nil {
			return nil, err
		}
		idsByTenant[id.Tenant] = append(idsByTenant[id.Tenant], text)
	}
	return idsByTenant, nil
}

func (s *adminSession) findTenantID(ctx context.Context, name string) (cluster.TenantID, error) {
	if name == cluster.DefaultTenantName {
		return cluster.DefaultTenant, nil
	}
	tenants, err := readFromEitherSite(ctx, s, s.client.ListTenants)
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(tenants, func(tenant admin.Tenant) bool { return tenant.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("tenant %q does not exist", name)
	}
	return tenants[index].ID, nil
}
