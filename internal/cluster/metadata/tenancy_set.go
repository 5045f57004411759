package metadata

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/google/btree"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	tenancyBucketCount = 32
	// maxRecentChanges bounds the changes of one bucket that a set remembers.
	maxRecentChanges     = 128
	credentialTreeDegree = 8
)

// TenancyDigests has the XOR of the records' hashes in each bucket. Two sets exchange only the buckets that differ.
type TenancyDigests [tenancyBucketCount]uint64

// TenancySet is the immutable merge of some TenancyRecords. It shares its credentials with the set that it came from.
type TenancySet struct {
	Tenants   map[cluster.TenantID]Tenant
	Digests   TenancyDigests
	idsByName map[string]cluster.TenantID
	// cloneMutex guards the Clone of credentials, which lookups may overlap.
	cloneMutex  sync.Mutex
	credentials *btree.BTreeG[bucketedCredential]
	// recentChanges has the latest of each bucket, the oldest first.
	recentChanges [tenancyBucketCount][]tenancyChange
}

type bucketedCredential struct {
	bucket    int
	accessKey string
	record    *Credential
}

func newBucketedCredential(record Credential) bucketedCredential {
	return bucketedCredential{record.getBucket(), record.AccessKey, &record}
}

// tenancyChange names a credential, or with isTenant a tenant.
type tenancyChange struct {
	previousDigest uint64
	accessKey      string
	tenant         cluster.TenantID
	isTenant       bool
}

// NewTenancySet returns the set of a new cluster, which has the default tenant.
func NewTenancySet() *TenancySet {
	empty := TenancySet{Tenants: map[cluster.TenantID]Tenant{}, credentials: btree.NewG(credentialTreeDegree, func(left, right bucketedCredential) bool {
		return left.bucket < right.bucket || left.bucket == right.bucket && left.accessKey < right.accessKey
	})}
	return empty.MergeRecords(TenancyRecords{Tenants: []Tenant{{Name: cluster.DefaultTenantName}}})
}

type tenancyRecord[Record any] interface {
	MergeWith(Record) Record
	getBucket() int
}

func (t Tenant) getBucket() int     { return int(t.ID % tenancyBucketCount) }
func (c Credential) getBucket() int { return int(xxhash.Sum64String(c.AccessKey) % tenancyBucketCount) }

func hashRecord(record any) uint64 {
	encoded, _ := cbor.Marshal(record) // it holds only strings and numbers
	return xxhash.Sum64(encoded)
}

// mergeRecord returns the record that the caller has to store in s.
func mergeRecord[Record tenancyRecord[Record]](s *TenancySet, known Record, exists bool, record Record, change tenancyChange) Record {
	bucket := record.getBucket()
	change.previousDigest = s.Digests[bucket]
	if s.recentChanges[bucket] = append(s.recentChanges[bucket], change); exists {
		s.Digests[bucket] ^= hashRecord(known)
		record = known.MergeWith(record)
	}
	s.Digests[bucket] ^= hashRecord(record)
	return record
}

// MergeRecords returns s itself if records add nothing to it.
func (s *TenancySet) MergeRecords(records TenancyRecords) *TenancySet {
	if records = s.SelectNewRecords(records); records.IsEmpty() {
		return s
	}
	s.cloneMutex.Lock()
	merged := &TenancySet{Tenants: s.Tenants, idsByName: s.idsByName, credentials: s.credentials.Clone(), Digests: s.Digests, recentChanges: s.recentChanges}
	s.cloneMutex.Unlock()
	if len(records.Tenants) > 0 {
		merged.mergeTenants(records.Tenants)
	}
	for _, credential := range records.Credentials {
		known, exists := merged.FindCredential(credential.AccessKey)
		merged.credentials.ReplaceOrInsert(newBucketedCredential(mergeRecord(merged, known, exists, credential, tenancyChange{accessKey: credential.AccessKey})))
	}
	for bucket, changes := range merged.recentChanges {
		merged.recentChanges[bucket] = slices.Clip(changes[max(len(changes)-maxRecentChanges, 0):]) // so that no later set appends to this array
	}
	return merged
}

// mergeTenants copies the maps, which cluster.MaxTenantID bounds.
func (s *TenancySet) mergeTenants(tenants []Tenant) {
	s.Tenants, s.idsByName = maps.Clone(s.Tenants), map[string]cluster.TenantID{}
	for _, tenant := range tenants {
		known, exists := s.Tenants[tenant.ID]
		s.Tenants[tenant.ID] = mergeRecord(s, known, exists, tenant, tenancyChange{tenant: tenant.ID, isTenant: true})
	}
	for id, tenant := range s.Tenants {
		s.idsByName[tenant.Name] = max(s.idsByName[tenant.Name], id)
	}
}

// SelectNewRecords returns those of records that would change the set.
func (s *TenancySet) SelectNewRecords(records TenancyRecords) (selected TenancyRecords) {
	for _, tenant := range records.Tenants {
		if known, exists := s.Tenants[tenant.ID]; !exists || known.MergeWith(tenant) != known {
			selected.Tenants = append(selected.Tenants, tenant)
		}
	}
	for _, credential := range records.Credentials {
		if known, exists := s.FindCredential(credential.AccessKey); !exists || known.MergeWith(credential) != known {
			selected.Credentials = append(selected.Credentials, credential)
		}
	}
	return selected
}

// ListRecords returns all records, in the order of their keys.
func (s *TenancySet) ListRecords() TenancyRecords { return s.ListDifferingRecords(TenancyDigests{}) }

// ListDifferingRecords returns, in the order of their keys, the records of each bucket whose digest differs from that
// in other. If the bucket has had that digest recently, it returns only those that have changed since.
func (s *TenancySet) ListDifferingRecords(other TenancyDigests) (records TenancyRecords) {
	var isWhole [tenancyBucketCount]bool
	for bucket, changes := range s.recentChanges {
		if other[bucket] == s.Digests[bucket] {
			continue
		}
		index := slices.IndexFunc(changes, func(change tenancyChange) bool { return change.previousDigest == other[bucket] })
		if isWhole[bucket] = index < 0; isWhole[bucket] {
			s.credentials.AscendRange(bucketedCredential{bucket: bucket}, bucketedCredential{bucket: bucket + 1}, func(entry bucketedCredential) bool {
				records.Credentials = append(records.Credentials, *entry.record)
				return true
			})
			continue
		}
		for _, change := range changes[index:] {
			if change.isTenant {
				records.Tenants = append(records.Tenants, s.Tenants[change.tenant])
			} else {
				credential, _ := s.FindCredential(change.accessKey)
				records.Credentials = append(records.Credentials, credential)
			}
		}
	}
	if slices.Contains(isWhole[:], true) {
		for _, tenant := range s.Tenants {
			if isWhole[tenant.getBucket()] {
				records.Tenants = append(records.Tenants, tenant)
			}
		}
	}
	slices.SortFunc(records.Tenants, func(left, right Tenant) int { return cmp.Compare(left.ID, right.ID) })
	slices.SortFunc(records.Credentials, func(left, right Credential) int { return cmp.Compare(left.AccessKey, right.AccessKey) })
	return TenancyRecords{Tenants: slices.Compact(records.Tenants), Credentials: slices.Compact(records.Credentials)}
}

// FindCredential looks a credential up by its access key.
func (s *TenancySet) FindCredential(accessKey string) (_ Credential, exists bool) {
	entry, exists := s.credentials.Get(bucketedCredential{bucket: Credential{AccessKey: accessKey}.getBucket(), accessKey: accessKey})
	if !exists {
		return Credential{}, false
	}
	return *entry.record, true
}

// CountCredentials includes the revoked ones.
func (s *TenancySet) CountCredentials() int { return s.credentials.Len() }

// FindTenant looks a tenant up by its name.
func (s *TenancySet) FindTenant(name string) (_ Tenant, exists bool) {
	if id, exists := s.idsByName[name]; exists {
		return s.Tenants[id], true
	}
	return Tenant{ID: cluster.UnresolvedTenant}, false
}
