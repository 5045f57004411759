package metadata

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const tenancyBucketCount = 32

// TenancyDigests has the XOR of the records' hashes in each bucket. Two sets exchange only the buckets that differ.
type TenancyDigests [tenancyBucketCount]uint64

// TenancySet is the immutable merge of some TenancyRecords.
type TenancySet struct {
	Tenants     map[cluster.TenantID]Tenant
	Credentials map[string]Credential
	Digests     TenancyDigests
	idsByName   map[string]cluster.TenantID
}

// NewTenancySet returns the set of a new cluster, which has the default tenant.
func NewTenancySet() *TenancySet {
	empty := TenancySet{Tenants: map[cluster.TenantID]Tenant{}, Credentials: map[string]Credential{}}
	return empty.MergeRecords(TenancyRecords{Tenants: []Tenant{{Name: cluster.DefaultTenantName}}})
}

type tenancyRecord[Record any] interface {
	comparable
	MergeWith(Record) Record
	getBucket() int
}

func (t Tenant) getBucket() int     { return int(t.ID % tenancyBucketCount) }
func (c Credential) getBucket() int { return int(xxhash.Sum64String(c.AccessKey) % tenancyBucketCount) }

func hashRecord(record any) uint64 {
	encoded, _ := cbor.Marshal(record) // it holds only strings and numbers
	return xxhash.Sum64(encoded)
}

func mergeRecord[Key comparable, Record tenancyRecord[Record]](records map[Key]Record, key Key, record Record, digests *TenancyDigests) {
	if known, exists := records[key]; exists {
		digests[known.getBucket()] ^= hashRecord(known)
		record = known.MergeWith(record)
	}
	digests[record.getBucket()] ^= hashRecord(record)
	records[key] = record
}

// MergeRecords returns s itself if records add nothing to it.
func (s *TenancySet) MergeRecords(records TenancyRecords) *TenancySet {
	if records = s.SelectNewRecords(records); records.IsEmpty() {
		return s
	}
	merged := &TenancySet{Tenants: maps.Clone(s.Tenants), Credentials: maps.Clone(s.Credentials), Digests: s.Digests, idsByName: map[string]cluster.TenantID{}}
	for _, tenant := range records.Tenants {
		mergeRecord(merged.Tenants, tenant.ID, tenant, &merged.Digests)
	}
	for _, credential := range records.Credentials {
		mergeRecord(merged.Credentials, credential.AccessKey, credential, &merged.Digests)
	}
	for id, tenant := range merged.Tenants {
		merged.idsByName[tenant.Name] = max(merged.idsByName[tenant.Name], id)
	}
	return merged
}

// SelectNewRecords returns those of records that would change the set.
func (s *TenancySet) SelectNewRecords(records TenancyRecords) (selected TenancyRecords) {
	for _, tenant := range records.Tenants {
		if known, exists := s.Tenants[tenant.ID]; !exists || known.MergeWith(tenant) != known {
			selected.Tenants = append(selected.Tenants, tenant)
		}
	}
	for _, credential := range records.Credentials {
		if known, exists := s.Credentials[credential.AccessKey]; !exists || known.MergeWith(credential) != known {
			selected.Credentials = append(selected.Credentials, credential)
		}
	}
	return selected
}

// ListRecords returns all records, in the order of their keys.
func (s *TenancySet) ListRecords() TenancyRecords { return s.ListDifferingRecords(TenancyDigests{}) }

// ListDifferingRecords returns the records of each bucket whose digest differs from that in other.
func (s *TenancySet) ListDifferingRecords(other TenancyDigests) (records TenancyRecords) {
	if other == s.Digests {
		return records
	}
	for _, id := range slices.Sorted(maps.Keys(s.Tenants)) {
		if bucket := s.Tenants[id].getBucket(); other[bucket] != s.Digests[bucket] {
			records.Tenants = append(records.Tenants, s.Tenants[id])
		}
	}
	for _, accessKey := range slices.Sorted(maps.Keys(s.Credentials)) {
		if bucket := s.Credentials[accessKey].getBucket(); other[bucket] != s.Digests[bucket] {
			records.Credentials = append(records.Credentials, s.Credentials[accessKey])
		}
	}
	return records
}

// FindTenant looks a tenant up by its name.
func (s *TenancySet) FindTenant(name string) (_ Tenant, exists bool) {
	if id, exists := s.idsByName[name]; exists {
		return s.Tenants[id], true
	}
	return Tenant{ID: cluster.UnresolvedTenant}, false
}
