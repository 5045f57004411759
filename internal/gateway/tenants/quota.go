package tenants

import (
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

// ErrQuotaExceeded is wrapped by the result of CheckQuota.
var ErrQuotaExceeded = errors.New("quota exceeded")

// CheckQuota refuses an upload that does not fit into what was free at the last sync, less this gateway's unreported
// uploads. size is negative if it is unknown.
func (r *Registry) CheckQuota(id cluster.TenantID, size int64) error {
	if r.leaseEnd.Load() == nil && r.isPolling.Load() { // the default tenant's tokens authenticate before the first sync
		if _, err := r.lookUp(func() bool { return true }); err != nil {
			return err
		}
	}
	freeBytes, hasQuota := (*r.freeBytes.Load())[id]
	if !hasQuota || size == 0 {
		return nil
	}
	if freeBytes = max(freeBytes-r.options.GetUnreportedBytes(id), 0); max(size, 1) <= freeBytes {
		return nil
	}
	tenant := r.records.Load().Tenants[id]
	return fmt.Errorf("%w: tenant %s has %d of its %d bytes left; delete objects, or ask for a larger quota", ErrQuotaExceeded, tenant.Name, freeBytes, tenant.QuotaBytes.Value)
}
