package register

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// findDepartureEpoch returns an epoch since which the site has had no node that layout's current epoch lacks, as far
// as layout and its predecessor previous show. A restart is no departure. previous may be nil.
func findDepartureEpoch(layout *metadata.RegisterLayout, previous *placement) (epoch uint64) {
	members := layout.Members
	if previous != nil {
		epoch, members = previous.departureEpoch, slices.Concat(members, previous.listCurrentMembers())
	}
	isPresent := map[[3]string]bool{}
	for _, member := range layout.Members {
		if member.EndEpoch == 0 {
			isPresent[[3]string{member.Name, member.Machine, member.Rack}] = true
		}
	}
	for _, member := range members {
		if !isPresent[[3]string{member.Name, member.Machine, member.Rack}] {
			epoch = max(epoch, cmp.Or(member.EndEpoch, layout.GetEpoch()))
		}
	}
	return epoch
}

func (p *placement) listCurrentMembers() []metadata.RegisterMember {
	return slices.DeleteFunc(slices.Clone(p.Members), func(member metadata.RegisterMember) bool { return member.EndEpoch != 0 })
}

// advanceEpochLocked raises t.epoch to epoch. An epoch that the table knew only from requests may have had other
// holders, which no later layout shows after a rollback of the directory.
func (t *Table) advanceEpochLocked(epoch uint64) {
	if epoch <= t.epoch {
		return
	}
	if layout := t.GetLayout(); t.epoch > 0 && (layout == nil || layout.GetEpoch() != t.epoch) {
		t.continuousSinceEpoch.Store(epoch)
	}
	t.epoch = epoch
}

// storePlacementLocked makes layout the table's.
func (t *Table) storePlacementLocked(layout *metadata.RegisterLayout) {
	p, previous := newPlacement(layout), t.placement.Load()
	p.departureEpoch, p.holdingEpoch = findDepartureEpoch(layout, previous), layout.GetEpoch()
	for _, member := range p.listCurrentMembers() {
		if member.LogID == t.logID.Load() {
			// The holders among more nodes are also the holders among any fewer that include them.
			p.holdingEpoch = max(member.FirstEpoch, p.departureEpoch)
		}
	}
	if previous != nil { // a rolled-back directory may have forgotten that the node has joined again
		p.holdingEpoch = max(p.holdingEpoch, previous.holdingEpoch)
	}
	t.placement.Store(p)
}
