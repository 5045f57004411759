package tenants

import (
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

// ErrQuotaExceeded is wrapped by the result of CheckQuota.
var ErrQuotaExceeded = errors.New("quota exceeded")

// CheckQuota refuses an upload that does not fit into what was free at the last sync. size is negative if it is unknown.
func (r *Registry) CheckQuota(id cluster.TenantID, size int64) error {
	freeBytes, hasQuota := (*r.freeBytes.Load())[id]
	if !hasQuota || max(size, 1) <= freeBytes {
		return nil
	}
	tenant := r.records.Load().Tenants[id]
	return fmt.Errorf("%w: tenant %s has %d of its %d bytes left; delete objects, or ask for a larger quota", ErrQuotaExceeded, tenant.Name, freeBytes, tenant.QuotaBytes.Value)
}
