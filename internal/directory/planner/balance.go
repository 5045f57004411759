package planner

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// minReferenceShare keeps a nearly empty or nearly full site from moving shards over differences that do not matter.
	minReferenceShare = 0.2
	// freeShareFactor narrows the margin from two thirds full on, to 2 points at 90% with the default tolerance.
	freeShareFactor = 2
)

// DiskUsage is the content of a disk that can give and take shards. The fields are those of space.Disk.
type DiskUsage struct {
	StoredBytes, CapacityBytes int64
}

// GetShare returns the used share after addedBytes more.
func (u DiskUsage) GetShare(addedBytes int64) float64 {
	if u.CapacityBytes == 0 {
		return 1
	}
	return float64(u.StoredBytes+addedBytes) / float64(u.CapacityBytes)
}

// Balance compares the used share of each disk with the site's mean.
type Balance struct {
	disks                 map[cluster.DiskID]DiskUsage
	mean, lowest, highest float64
}

// NewBalance accepts shares that differ from the mean by at most tolerance times the mean, and by less as the free
// share shrinks.
func NewBalance(disks map[cluster.DiskID]DiskUsage, tolerance float64) Balance {
	var total DiskUsage
	for _, usage := range disks {
		total.StoredBytes += usage.StoredBytes
		total.CapacityBytes += usage.CapacityBytes
	}
	mean := total.GetShare(0)
	margin := tolerance * max(min(mean, freeShareFactor*(1-mean)), minReferenceShare)
	return Balance{disks: disks, mean: mean, lowest: mean - margin, highest: mean + margin}
}

// ListSources returns the disks that should give up a shard, fullest first.
func (b Balance) ListSources() (sources []cluster.DiskID) {
	threshold := b.highest
	for _, usage := range b.disks {
		if usage.GetShare(0) < b.lowest {
			threshold = b.mean
		}
	}
	for id, usage := range b.disks {
		if usage.GetShare(0) > threshold {
			sources = append(sources, id)
		}
	}
	slices.SortFunc(sources, func(left, right cluster.DiskID) int {
		return cmp.Or(cmp.Compare(b.disks[right].GetShare(0), b.disks[left].GetShare(0)), cmp.Compare(left, right))
	})
	return sources
}

// IsUsefulMove reports whether moving sizeBytes helps a disk that is out of bounds. The target stays emptier than
// the source was, so a sequence of such moves ends.
func (b Balance) IsUsefulMove(sourceID, targetID cluster.DiskID, sizeBytes int64) bool {
	source, hasSource := b.disks[sourceID]
	target, hasTarget := b.disks[targetID]
	if !hasSource || !hasTarget || target.GetShare(sizeBytes) >= source.GetShare(0) {
		return false
	}
	return source.GetShare(0) > b.highest && target.GetShare(0) < b.mean || source.GetShare(0) > b.mean && target.GetShare(0) < b.lowest
}

// RecordMove updates the disks for a move that has started. It does not change the mean.
func (b Balance) RecordMove(source, target cluster.DiskID, sizeBytes int64) {
	b.AddBytes(source, -sizeBytes)
	b.AddBytes(target, sizeBytes)
}

// AddBytes changes the content of one disk.
func (b Balance) AddBytes(id cluster.DiskID, addedBytes int64) {
	if usage, exists := b.disks[id]; exists {
		usage.StoredBytes += addedBytes
		b.disks[id] = usage
	}
}
