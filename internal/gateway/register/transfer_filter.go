package register

import (
	"slices"

	"github.com/mipic/haystore/internal/protocol"
)

// hasStableHolders is true only if key has the same holders in all of p.Epochs: stable members of three racks outrank
// every changing one. That takes a few dozen scores, whereas listHolderSets takes three for each node of the site.
func (p *placement) hasStableHolders(key protocol.RegisterKey) bool {
	if p.Epochs[0] == 0 { // its placement ignores racks
		return false
	}
	var changingScore uint64
	for _, member := range p.changing {
		changingScore = max(changingScore, member.getScore(key))
	}
	racks := make([]string, 0, holderCount)
	for _, member := range p.stable {
		if member.getScore(key) > changingScore && !slices.Contains(racks, member.Rack) {
			if racks = append(racks, member.Rack); len(racks) == holderCount {
				return true
			}
		}
	}
	return false
}
