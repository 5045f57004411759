package registerlayout

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// getSiteLossEpoch returns the EndEpoch of the layout's site loss, or zero if it has none that precedes all its epochs.
func getSiteLossEpoch(layout *metadata.RegisterLayout) uint64 {
	for _, member := range layout.Members {
		if member.IsSiteLoss() && member.EndEpoch <= layout.Epochs[0] {
			return member.EndEpoch
		}
	}
	return 0
}

// precedesSiteLossLocked reports whether revision precedes a site loss of the last maxRegistrationTimeout.
func (c *Coordinator) precedesSiteLossLocked(revision uint64) bool {
	if revision == 0 || revision >= c.layout.GetRevision() {
		return false
	}
	lossEpoch := getSiteLossEpoch(c.layout)
	return revision < lossEpoch && c.clock.GetWallTime().Sub(time.UnixMilli(int64(lossEpoch))) < maxRegistrationTimeout
}

// canMergeLocked reports whether earlier can replace the site loss. No member of earlier may have received a later
// layout, because its TransferredEpoch would then cover values that it has not sent.
func (c *Coordinator) canMergeLocked(earlier *metadata.RegisterLayout) bool {
	if !c.precedesSiteLossLocked(earlier.GetRevision()) {
		return false
	}
	isKnownLog := map[uint64]bool{}
	for _, member := range c.layout.Members {
		isKnownLog[member.LogID] = true
	}
	for _, latest := range c.reports {
		isKnownLog[latest.LogID] = true
	}
	return !slices.ContainsFunc(earlier.Members, func(member metadata.RegisterMember) bool { return member.LogID != 0 && isKnownLog[member.LogID] })
}

// mergeLayouts replaces the site loss of current with the epochs of earlier, whose members end at the loss and have
// yet to transfer their values.
func mergeLayouts(earlier, current *metadata.RegisterLayout) *metadata.RegisterLayout {
	lossEpoch := getSiteLossEpoch(current)
	merged := &metadata.RegisterLayout{Revision: current.Revision + 1, Epochs: slices.Concat(earlier.Epochs, current.Epochs)}
	for _, member := range earlier.Members {
		if member.EndEpoch == 0 {
			member.EndEpoch = lossEpoch
		}
		merged.Members = append(merged.Members, member)
	}
	for _, member := range current.Members {
		if !member.IsSiteLoss() {
			member.FirstEpoch = max(member.FirstEpoch, lossEpoch)
			merged.Members = append(merged.Members, member)
		}
	}
	return merged
}
