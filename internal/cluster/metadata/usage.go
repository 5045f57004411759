package metadata

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// UsageBucketSeconds is how long an object may count after its expiry.
const UsageBucketSeconds = 300

// Usage is an amount of objects, or a change of it.
type Usage struct {
	ObjectCount int64 `cbor:"ObjectCount" json:"ObjectCount"`
	ByteCount   int64 `cbor:"ByteCount" json:"ByteCount"`
}

// Add returns the sum.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.ObjectCount + other.ObjectCount, u.ByteCount + other.ByteCount}
}

// UsageKey identifies a counter.
type UsageKey struct {
	Tenant cluster.TenantID `cbor:"Tenant" json:"Tenant"`
	// ExpiryBucket is zero for permanent objects. The others have expired by its product with UsageBucketSeconds.
	ExpiryBucket uint32 `cbor:"ExpiryBucket" json:"ExpiryBucket"`
}

// UsageCounter is an element of UsageCounters.
type UsageCounter struct {
	Key   UsageKey `cbor:"Key" json:"Key"`
	Usage Usage    `cbor:"Usage" json:"Usage"`
}

// UsageCounters sums objects.
type UsageCounters map[UsageKey]Usage

// AddObject takes the fields of an object's ID, and 1 or -1.
func (c UsageCounters) AddObject(tenant cluster.TenantID, expiresUnix uint32, size, sign int64) {
	key := UsageKey{tenant, uint32((int64(expiresUnix) + UsageBucketSeconds - 1) / UsageBucketSeconds)}
	c[key] = c[key].Add(Usage{sign, sign * size})
}

// ListCounters returns them in the order of their keys.
func (c UsageCounters) ListCounters() (counters []UsageCounter) {
	for _, key := range slices.SortedFunc(maps.Keys(c), func(left, right UsageKey) int {
		return cmp.Or(cmp.Compare(left.Tenant, right.Tenant), cmp.Compare(left.ExpiryBucket, right.ExpiryBucket))
	}) {
		counters = append(counters, UsageCounter{key, c[key]})
	}
	return counters
}

// UsageRange sums the objects of a volume from the previous range up to End. It counts when the volume's settled count passes End.
type UsageRange struct {
	End      cluster.Sequence `cbor:"End"`
	Counters []UsageCounter   `cbor:"Counters"`
}

// SiteUsage sums the live objects in the volumes that one site has allocated.
type SiteUsage struct {
	// Counters has the ExpiryBucket 1 for all objects that expire.
	Counters []UsageCounter `cbor:"Counters" json:"Counters"`
	// IsKnown is false until that site has published a sum, and IsAccurate while it needs a recount or is out of date.
	IsKnown    bool `cbor:"IsKnown" json:"IsKnown"`
	IsAccurate bool `cbor:"IsAccurate" json:"IsAccurate"`
	// UncertainTenants has those whose error may be large for their own usage, although it is small for the site's.
	UncertainTenants []cluster.TenantID `cbor:"UncertainTenants,omitempty" json:"UncertainTenants,omitempty" since:"5"`
}

// ClusterUsage is indexed by the site.
type ClusterUsage [2]SiteUsage

// IsAccurateFor reports whether the total of tenant is more than an estimate.
func (c ClusterUsage) IsAccurateFor(tenant cluster.TenantID) bool {
	return !slices.ContainsFunc(c[:], func(site SiteUsage) bool { return !site.IsAccurate || slices.Contains(site.UncertainTenants, tenant) })
}

// SumByTenant hides a negative total, which occurs while a delete is counted before its upload.
func (c ClusterUsage) SumByTenant() map[cluster.TenantID]Usage {
	totals := map[cluster.TenantID]Usage{}
	for _, counter := range slices.Concat(c[0].Counters, c[1].Counters) {
		totals[counter.Key.Tenant] = totals[counter.Key.Tenant].Add(counter.Usage)
	}
	for tenant, total := range totals {
		totals[tenant] = Usage{max(total.ObjectCount, 0), max(total.ByteCount, 0)}
	}
	return totals
}

// IsObject reports whether the needle is neither a part nor a chunk, and so counts as usage.
func (o UploadOrigin) IsObject() bool { return o.PartGroup == 0 && o.ChunkOwner == 0 }
