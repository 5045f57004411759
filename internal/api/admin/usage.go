package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	usagePath   = "/usage"
	recountPath = usagePath + "/recount"
)

// TenantUsage sums a tenant's live objects.
type TenantUsage struct {
	Name        string `json:"name"`
	ObjectCount int64  `json:"objects"`
	ByteCount   int64  `json:"bytes"`
	QuotaBytes  int64  `json:"quota_bytes"`
	// IsAccurate is false while the tenant's figures are an estimate.
	IsAccurate bool `json:"accurate"`
}

func listUsage(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	response, err := rpc.CallDirectory(r.Context(), directory, protocol.ListTenants, protocol.Empty{})
	totals := response.Usage.SumByTenant()
	var usage []TenantUsage
	for _, tenant := range response.Tenants {
		usage = append(usage, TenantUsage{tenant.Name, totals[tenant.ID].ObjectCount, totals[tenant.ID].ByteCount, tenant.QuotaBytes.Value, response.Usage.IsAccurateFor(tenant.ID)})
	}
	return usage, err
}

func beginRecount(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.BeginRecount, protocol.Empty{})
}

// ListUsage returns the whole cluster's usage, as site knows it.
func (c *Client) ListUsage(ctx context.Context, site cluster.Site) ([]TenantUsage, error) {
	return sendToSite[[]TenantUsage](ctx, c, site, http.MethodGet, usagePath, nil)
}

// BeginRecount makes site count the objects that were uploaded there from their headers.
func (c *Client) BeginRecount(ctx context.Context, site cluster.Site) error {
	return c.sendChange(ctx, site, http.MethodPut, recountPath, nil)
}
