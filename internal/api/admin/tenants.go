package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const tenantsPath = "/tenants"

// Tenant describes a tenant without its secret.
type Tenant struct {
	Name      string           `json:"name"`
	ID        cluster.TenantID `json:"id"`
	IsPrivate bool             `json:"private"`
	// QuotaBytes is zero without a quota, and MaxAgeSeconds nil if gateway.max_age applies.
	QuotaBytes    int64  `json:"quota_bytes"`
	MaxAgeSeconds *int64 `json:"max_age_seconds"`
}

// TenantChange is a tenant as one site has committed it.
type TenantChange struct {
	Tenant
	// URLSecret is set if the request has changed it.
	URLSecret     string `json:"url_secret,omitempty"`
	IsInBothSites bool   `json:"in_both_sites"`
}

func describeTenant(record metadata.Tenant) Tenant {
	tenant := Tenant{Name: record.Name, ID: record.ID, IsPrivate: record.IsPrivate(), QuotaBytes: record.QuotaBytes.Value}
	if _, isSet := record.GetMaxAge(); isSet {
		tenant.MaxAgeSeconds = &record.MaxAgeSeconds.Value
	}
	return tenant
}

func listTenants(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	response, err := rpc.CallDirectory(r.Context(), directory, protocol.ListTenants, protocol.Empty{})
	var tenants []Tenant
	for _, record := range response.Tenants {
		tenants = append(tenants, describeTenant(record))
	}
	return tenants, err
}

// changeTenant creates a tenant for PUT, and updates one for PATCH.
func changeTenant(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	settings, err := decodeBody[protocol.TenantSettings](r)
	if err != nil {
		return nil, err
	}
	method := protocol.UpdateTenant
	if r.Method == http.MethodPut {
		method, settings.URLSecret = protocol.CreateTenant, cmp.Or(settings.URLSecret, auth.GenerateToken())
	}
	change, err := rpc.CallDirectory(r.Context(), directory, method, protocol.TenantRequest{Name: r.PathValue("name"), Settings: settings})
	if err != nil {
		return nil, err
	}
	return TenantChange{describeTenant(change.Records.Tenants[0]), settings.URLSecret, change.IsInBothSites}, nil
}

// ListTenants returns the tenants that site has, in the order of their names.
func (c *Client) ListTenants(ctx context.Context, site cluster.Site) ([]Tenant, error) {
	return sendToSite[[]Tenant](ctx, c, site, http.MethodGet, tenantsPath, nil)
}

// CreateTenant needs both sites. It may be repeated with the same settings.URLSecret.
func (c *Client) CreateTenant(ctx context.Context, name string, settings protocol.TenantSettings) (TenantChange, error) {
	return sendToSite[TenantChange](ctx, c, cluster.SiteA, http.MethodPut, tenantsPath+"/"+url.PathEscape(name), settings)
}

// UpdateTenant needs only site.
func (c *Client) UpdateTenant(ctx context.Context, site cluster.Site, name string, settings protocol.TenantSettings) (TenantChange, error) {
	return sendToSite[TenantChange](ctx, c, site, http.MethodPatch, tenantsPath+"/"+url.PathEscape(name), settings)
}
