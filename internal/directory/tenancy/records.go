package tenancy

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// Records serves the reads, on every member.
type Records struct {
	State *replicated.State

	// creationMutex makes the choice of a tenant's ID and its commit atomic.
	creationMutex sync.Mutex

	mutex sync.Mutex
	// cached has at least the records of cachedVersion, a state.Meta.TenancyVersion.
	cached        *metadata.TenancySet
	cachedVersion uint64
	// freeBytes is for cached, and was computed at freeBytesTime.
	freeBytes     map[cluster.TenantID]int64
	freeBytesTime time.Time

	// changeMutex is never held for long. changes are those that cached may lack.
	changeMutex sync.Mutex
	changes     []state.TenancyChange
	isRestored  atomic.Bool
}

// maxQueuedChanges bounds those of a member that gets no reads. It reads all records after an overflow.
const maxQueuedChanges = 4096

// HandleChanges implements replicated.Observer.
func (r *Records) HandleChanges(changes state.Changes) {
	if len(changes.Tenancy) == 0 {
		return
	}
	r.changeMutex.Lock()
	defer r.changeMutex.Unlock()
	if r.changes = append(r.changes, changes.Tenancy...); len(r.changes) > maxQueuedChanges {
		r.changes = nil
	}
}

// HandleRestore implements replicated.Observer.
func (r *Records) HandleRestore() { r.isRestored.Store(true) }

// applyChanges needs the mutex.
func (r *Records) applyChanges() {
	r.changeMutex.Lock()
	changes := r.changes
	r.changes = nil
	r.changeMutex.Unlock()
	if r.isRestored.Swap(false) {
		r.cached = nil
	}
	for _, change := range changes {
		if r.cached != nil && change.PreviousVersion == r.cachedVersion {
			if r.cached, r.cachedVersion = r.cached.MergeRecords(change.Records), change.Version; len(change.Records.Tenants) > 0 {
				r.freeBytes = nil
			}
		}
	}
}

// readSet is linearizable.
func (r *Records) readSet(ctx context.Context) (*metadata.TenancySet, error) {
	barrier, err := r.State.AwaitImportedBarrier(ctx)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.applyChanges(); r.cached != nil && r.cachedVersion >= barrier.TenancyVersion {
		return r.cached, nil
	}
	err = r.State.View(func(view state.View) error {
		meta, err := view.GetMeta()
		if err != nil {
			return err
		}
		records, err := view.ListTenancyRecords()
		if err == nil {
			r.cached, r.cachedVersion = metadata.NewTenancySet().MergeRecords(records), meta.TenancyVersion
			r.freeBytes = nil
		}
		return err
	})
	return r.cached, err
}

// SyncTenancy serves protocol.SyncTenancy.
func (r *Records) SyncTenancy(ctx context.Context, digests metadata.TenancyDigests) (response protocol.SyncTenancyResponse, _ error) {
	set, err := r.readSet(ctx)
	if err != nil {
		return response, err
	}
	response.Records, response.Digests = set.ListDifferingRecords(digests), set.Digests
	response.ClusterVersion = r.State.GetMeta().ClusterVersion
	response.FreeBytes, err = r.getFreeBytes(set)
	return response, err
}

// getFreeBytes takes the result of readSet. The calls of one second share its result.
func (r *Records) getFreeBytes(set *metadata.TenancySet) (map[cluster.TenantID]int64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.freeBytes != nil && time.Since(r.freeBytesTime) < time.Second {
		return r.freeBytes, nil
	}
	usage, err := r.readUsage()
	if err != nil {
		return nil, err
	}
	r.freeBytes, r.freeBytesTime = map[cluster.TenantID]int64{}, time.Now()
	totals := usage.SumByTenant()
	for id, tenant := range cmp.Or(r.cached, set).Tenants {
		if tenant.QuotaBytes.Value > 0 {
			r.freeBytes[id] = max(tenant.QuotaBytes.Value-totals[id].ByteCount, 0)
		}
	}
	return r.freeBytes, nil
}

// GetUsage serves protocol.GetUsage. It is linearizable, so that a minority's old sums do not pass for current ones.
func (r *Records) GetUsage(ctx context.Context, _ protocol.Empty) (usage metadata.ClusterUsage, _ error) {
	if _, err := r.State.AwaitImportedBarrier(ctx); err != nil {
		return usage, err
	}
	return r.readUsage()
}

func (r *Records) readUsage() (usage metadata.ClusterUsage, err error) {
	err = r.State.View(func(view state.View) error {
		usage, err = view.GetClusterUsage()
		return err
	})
	return usage, err
}

// ListTenants serves protocol.ListTenants.
func (r *Records) ListTenants(ctx context.Context, _ protocol.Empty) (response protocol.ListTenantsResponse, _ error) {
	set, err := r.readSet(ctx)
	if err != nil {
		return response, err
	}
	response.Tenants = slices.SortedFunc(maps.Values(set.Tenants), func(left, right metadata.Tenant) int { return cmp.Compare(left.Name, right.Name) })
	response.Usage, err = r.readUsage()
	return response, err
}
