package planner

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// minReferenceShare keeps a nearly empty site from moving shards over differences that do not matter.
const minReferenceShare = 0.2

// DiskUsage is the content of a disk that can give and take shards.
type DiskUsage struct {
	StoredBytes, CapacityBytes int64
}

func (u DiskUsage) getShare(addedBytes int64) float64 {
	return float64(u.StoredBytes+addedBytes) / float64(u.CapacityBytes)
}

// Balance compares the used share of each disk with the site's mean.
type Balance struct {
	disks                 map[cluster.DiskID]DiskUsage
	mean, lowest, highest float64
}

// NewBalance accepts shares that differ from the mean by at most tolerance times the mean.
func NewBalance(disks map[cluster.DiskID]DiskUsage, tolerance float64) Balance {
	var total DiskUsage
	for _, usage := range disks {
		total.StoredBytes += usage.StoredBytes
		total.CapacityBytes += usage.CapacityBytes
	}
	mean := total.getShare(0)
	margin := tolerance * max(mean, minReferenceShare)
	return Balance{disks: disks, mean: mean, lowest: mean - margin, highest: mean + margin}
}

// ListSources returns the disks that should give up a shard, fullest first.
func (b Balance) ListSources() (sources []cluster.DiskID) {
	threshold := b.highest
	for _, usage := range b.disks {
		if usage.getShare(0) < b.lowest {
			threshold = b.mean
		}
	}
	for id, usage := range b.disks {
		if usage.getShare(0) > threshold {
			sources = append(sources, id)
		}
	}
	slices.SortFunc(sources, func(left, right cluster.DiskID) int {
		return cmp.Or(cmp.Compare(b.disks[right].getShare(0), b.disks[left].getShare(0)), cmp.Compare(left, right))
	})
	return sources
}

// IsUsefulMove reports whether moving sizeBytes helps a disk that is out of bounds. The target stays emptier than
// the source was, so a sequence of such moves ends.
func (b Balance) IsUsefulMove(sourceID, targetID cluster.DiskID, sizeBytes int64) bool {
	source, hasSource := b.disks[sourceID]
	target, hasTarget := b.disks[targetID]
	if !hasSource || !hasTarget || target.getShare(sizeBytes) >= source.getShare(0) {
		return false
	}
	return source.getShare(0) > b.highest && target.getShare(0) < b.mean || source.getShare(0) > b.mean && target.getShare(0) < b.lowest
}

// RecordMove updates the disks for a move that has started. It does not change the mean.
func (b Balance) RecordMove(source, target cluster.DiskID, sizeBytes int64) {
	for id, addedBytes := range map[cluster.DiskID]int64{source: -sizeBytes, target: sizeBytes} {
		if usage, exists := b.disks[id]; exists {
			usage.StoredBytes += addedBytes
			b.disks[id] = usage
		}
	}
}
