package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	tenantsPath       = "/tenants"
	revisionParameter = "revision"
)

// Tenant describes a tenant without its secret.
type Tenant struct {
	Name      string           `json:"name"`
	ID        cluster.TenantID `json:"id"`
	IsPrivate bool             `json:"private"`
	// QuotaBytes is zero without a quota, and MaxAgeSeconds nil if gateway.max_age applies.
	QuotaBytes    int64  `json:"quota_bytes"`
	MaxAgeSeconds *int64 `json:"max_age_seconds"`
	// Revision grows with each change.
	Revision int64 `json:"revision"`
}

// TenantChange is a tenant as one site has committed it.
type TenantChange struct {
	Tenant
	// URLSecret is set if the request has changed it.
	URLSecret string `json:"url_secret,omitempty"`
	Replication
}

// Replication says which sites may lack a change of a tenant or a key.
type Replication struct {
	IsInBothSites bool `json:"in_both_sites"`
	// IsFencePending is set while a replaced site may still serve clients without the change.
	IsFencePending bool `json:"fence_pending,omitempty"`
}

func describeReplication(change protocol.TenancyChange) Replication {
	return Replication{change.IsInBothSites, change.IsFencePending}
}

func describeTenant(record metadata.Tenant) Tenant {
	tenant := Tenant{Name: record.Name, ID: record.ID, IsPrivate: record.IsPrivate(), QuotaBytes: record.QuotaBytes.Value, Revision: record.GetRevision()}
	if _, isSet := record.GetMaxAge(); isSet {
		tenant.MaxAgeSeconds = &record.MaxAgeSeconds.Value
	}
	return tenant
}

func listTenants(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return readTenants(r.Context(), directory)
}

func readTenants(ctx context.Context, directory *rpc.DirectoryClient) ([]Tenant, error) {
	response, err := rpc.CallDirectory(ctx, directory, protocol.ListTenants, protocol.Empty{})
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
	var baseRevision *int64
	if r.Method == http.MethodPut {
		method, settings.URLSecret = protocol.CreateTenant, cmp.Or(settings.URLSecret, auth.GenerateToken())
	} else if baseRevision, err = getBaseRevision(r, directory); err != nil {
		return nil, err
	}
	change, err := rpc.CallDirectory(r.Context(), directory, method, protocol.TenantRequest{Name: r.PathValue("name"), Settings: settings, BaseRevision: baseRevision})
	if err != nil {
		return nil, err
	}
	return TenantChange{describeTenant(change.Records.Tenants[0]), settings.URLSecret, describeReplication(change)}, nil
}

// getBaseRevision returns the request's revision, or else one that was current while its client still waited. Either
// precedes every change that the client has made after giving up.
func getBaseRevision(r *http.Request, directory *rpc.DirectoryClient) (*int64, error) {
	if query := r.URL.Query(); query.Has(revisionParameter) {
		revision, err := strconv.ParseInt(query.Get(revisionParameter), 10, 64)
		if err != nil {
			return nil, errcode.Errorf(errcode.Invalid, "%s is %q, expected that of the tenant's listing", revisionParameter, query.Get(revisionParameter))
		}
		return &revision, nil
	}
	tenants, err := readTenants(r.Context(), directory)
	return new(findRevision(tenants, r.PathValue("name"))), cmp.Or(err, checkClientIsWaiting(r))
}

// findRevision returns zero for an unknown name, and for the listing of a build of cluster version 4.
func findRevision(tenants []Tenant, name string) int64 {
	if index := slices.IndexFunc(tenants, func(tenant Tenant) bool { return tenant.Name == name }); index >= 0 {
		return tenants[index].Revision
	}
	return 0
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
	tenants, err := c.ListTenants(ctx, site)
	if err != nil {
		return TenantChange{}, err
	}
	path := tenantsPath + "/" + url.PathEscape(name)
	if revision := findRevision(tenants, name); revision != 0 {
		path += fmt.Sprintf("?%s=%d", revisionParameter, revision)
	}
	return sendToSite[TenantChange](ctx, c, site, http.MethodPatch, path, settings)
}
