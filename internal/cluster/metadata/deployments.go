package metadata

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// Deployment is one generation of a site. Its flags are never cleared, so records merge in any order.
type Deployment struct {
	Site       cluster.Site           `cbor:"Site" json:"site"`
	Generation cluster.SiteGeneration `cbor:"Generation" json:"generation"`
	// Members has the sorted addresses of its directory members at its first and last use.
	Members []string `cbor:"Members,omitempty" json:"directory_members"`
	// FirstDirectory is the incarnation that its directory had as a standby.
	FirstDirectory cluster.Incarnation `cbor:"FirstDirectory,omitempty" json:"-"`
	// IsActive is set once no volume with a write replica in an earlier generation takes appends.
	IsActive bool `cbor:"IsActive,omitempty" json:"active"`
	// HasSkippedVolumes is set if IsActive relies on an attestation, because a volume could not be sealed.
	HasSkippedVolumes bool `cbor:"HasSkippedVolumes,omitempty" json:"-"`
	// IsComplete is set once it has had a shard of every volume.
	IsComplete bool `cbor:"IsComplete,omitempty" json:"complete"`
	// IsFenced is set once its directory and its name table have committed that they serve nothing.
	IsFenced bool `cbor:"IsFenced,omitempty" json:"fenced"`
	// IsAttested is set once an operator has stated that it is unreachable.
	IsAttested bool `cbor:"IsAttested,omitempty" json:"confirmed_unreachable"`
}

// Deployments is sorted by site and generation. It is empty until a site is substituted, and is not modified in place.
type Deployments []Deployment

func compareDeployments(first, second Deployment) int {
	return cmp.Or(cmp.Compare(first.Site, second.Site), cmp.Compare(first.Generation, second.Generation))
}

// FindDeployment returns the record of a generation, or one without flags.
func (d Deployments) FindDeployment(site cluster.Site, generation cluster.SiteGeneration) Deployment {
	key := Deployment{Site: site, Generation: generation}
	if index, exists := slices.BinarySearchFunc(d, key, compareDeployments); exists {
		return d[index]
	}
	return key
}

// GetCurrent returns the highest generation of site.
func (d Deployments) GetCurrent(site cluster.Site) Deployment {
	for _, deployment := range slices.Backward(d) {
		if deployment.Site == site {
			return deployment
		}
	}
	return Deployment{Site: site}
}

// ListReplaced returns the generations of both sites that have a successor.
func (d Deployments) ListReplaced() (replaced Deployments) {
	for _, deployment := range d {
		if deployment.Generation < d.GetCurrent(deployment.Site).Generation {
			replaced = append(replaced, deployment)
		}
	}
	return replaced
}

// MergeRecords returns the union of d and records.
func (d Deployments) MergeRecords(records ...Deployment) Deployments {
	merged := slices.Clone(d)
	for _, record := range records {
		index, exists := slices.BinarySearchFunc(merged, record, compareDeployments)
		if !exists {
			merged = slices.Insert(merged, index, record)
		}
		known := &merged[index]
		known.Members = slices.Compact(slices.Sorted(slices.Values(slices.Concat(known.Members, record.Members))))
		known.FirstDirectory = max(known.FirstDirectory, record.FirstDirectory)
		known.IsActive, known.IsComplete = known.IsActive || record.IsActive, known.IsComplete || record.IsComplete
		known.HasSkippedVolumes = known.HasSkippedVolumes || record.HasSkippedVolumes
		known.IsFenced, known.IsAttested = known.IsFenced || record.IsFenced, known.IsAttested || record.IsAttested
	}
	return merged
}
