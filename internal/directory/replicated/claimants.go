package replicated

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// ListClaimants returns each node that has a disk whose identity file holds id. There are several after cloning.
func (t *Topology) ListClaimants(id cluster.DiskID) (claimants []state.Node) {
	for _, claim := range append([]cluster.DiskID{id}, t.Disks[id].Claims...) {
		owner, exists := t.FindOwner(claim)
		if exists && !slices.ContainsFunc(claimants, func(other state.Node) bool { return other.Node.Name == owner.Node.Name }) {
			claimants = append(claimants, owner)
		}
	}
	return claimants
}
