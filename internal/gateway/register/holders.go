package register

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

const holderCount = 3

// candidate is a possible holder.
type candidate struct {
	*metadata.RegisterMember
	nameHash uint64
}

func newCandidate(member *metadata.RegisterMember) candidate {
	return candidate{member, uint64(crc32.ChecksumIEEE([]byte(member.Name)))}
}

func (c candidate) getScore(key protocol.RegisterKey) uint64 {
	return rand.NewPCG(binary.LittleEndian.Uint64(key[:]), c.nameHash).Uint64()
}

// selectCandidates selects a register's holders by rendezvous hashing: in distinct racks if spreadsRacks is set and
// there are enough, and otherwise on distinct machines if possible.
func selectCandidates(key protocol.RegisterKey, candidates []candidate, spreadsRacks bool) (selected []candidate) {
	const sameNode, sameMachine, sameRack, otherRack = 0, 1, 2, 3
	for range min(holderCount, len(candidates)) {
		var best candidate
		bestDistance, bestScore := sameNode, uint64(0)
		for _, next := range candidates {
			distance, score := otherRack, next.getScore(key)
			if bestDistance == otherRack && score <= bestScore {
				continue
			}
			for _, holder := range selected {
				switch {
				case holder == next:
					distance = sameNode
				case holder.Machine == next.Machine && (!spreadsRacks || holder.Rack == next.Rack):
					distance = min(distance, sameMachine)
				case spreadsRacks && holder.Rack == next.Rack:
					distance = min(distance, sameRack)
				}
			}
			if distance > bestDistance || distance == bestDistance && score > bestScore {
				best, bestDistance, bestScore = next, distance, score
			}
		}
		selected = append(selected, best)
	}
	return selected
}

// placement is an immutable layout, indexed so that a key costs one pass over the site, however many epochs there are.
type placement struct {
	*metadata.RegisterLayout
	// stable has the members of every listed epoch, and changing the others.
	stable, changing []candidate
	// siteLossUnix is when the site was rebuilt without any log, or zero.
	siteLossUnix int64
	// siteLossRedatedUnix is siteLossUnix by its member's RedatedUnixMilli, if that is set.
	siteLossRedatedUnix int64
	hasRedatedMember    bool
	// departureEpoch is the result of findDepartureEpoch, and holdingEpoch is protocol.RegisterState.HoldingEpoch.
	departureEpoch, holdingEpoch uint64
}

func newPlacement(layout *metadata.RegisterLayout) *placement {
	p := &placement{RegisterLayout: layout}
	for index := range layout.Members {
		p.hasRedatedMember = p.hasRedatedMember || layout.Members[index].RedatedUnixMilli != 0
		if member := newCandidate(&layout.Members[index]); member.IsSiteLoss() {
			p.siteLossUnix = time.UnixMilli(int64(member.EndEpoch)).Unix()
			p.siteLossRedatedUnix = getRedatedUnix(member.RegisterMember)
		} else if member.IsInEpoch(layout.Epochs[0]) && member.EndEpoch == 0 {
			p.stable = append(p.stable, member)
		} else {
			p.changing = append(p.changing, member)
		}
	}
	return p
}

// listHolderSets returns the holders of key in each of p.Epochs.
func (p *placement) listHolderSets(key protocol.RegisterKey) [][]*metadata.RegisterMember {
	sets, bestStable := make([][]*metadata.RegisterMember, len(p.Epochs)), selectCandidates(key, p.stable, true)
	for index, epoch := range p.Epochs {
		candidates := slices.Clone(bestStable)
		if epoch == 0 {
			candidates = selectCandidates(key, p.stable, false)
		}
		for _, member := range p.changing {
			if member.IsInEpoch(epoch) {
				candidates = append(candidates, member)
			}
		}
		for _, holder := range selectCandidates(key, candidates, epoch > 0) {
			sets[index] = append(sets[index], holder.RegisterMember)
		}
	}
	return sets
}

func getMajority(count int) int { return count/2 + 1 }

// newQuorum returns a majority of members, or all that are left of them.
func newQuorum(members []*metadata.RegisterMember) (quorum protocol.RegisterQuorum) {
	for _, member := range members {
		if !member.IsLost {
			quorum.Holders = append(quorum.Holders, protocol.RegisterHolder{Endpoint: member.Endpoint, LogID: member.LogID})
		}
	}
	quorum.Size = min(getMajority(len(members)), len(quorum.Holders))
	return quorum
}

// locateHolders includes an earlier epoch's holders until each majority of them has one that has transferred its value.
func (p *placement) locateHolders(key protocol.RegisterKey) protocol.RegisterHolders {
	sets, last := p.listHolderSets(key), len(p.Epochs)-1
	holders := protocol.RegisterHolders{Epoch: p.GetEpoch(), Quorums: []protocol.RegisterQuorum{newQuorum(sets[last])}, LossUnix: p.siteLossUnix, IsSiteLoss: p.siteLossUnix != 0}
	for index, members := range sets[:last] {
		pendingCount, lostCount := metadata.CountUntransferred(members, p.Epochs[index])
		if pendingCount > 0 && pendingCount+lostCount >= getMajority(len(members)) && !slices.Equal(members, sets[last]) {
			holders.Quorums = append(holders.Quorums, newQuorum(members))
		}
		if sources, restartUnixMilli := metadata.FindRefillSources(members, p.Epochs[index]); len(sources) > 0 {
			holders.RefillSources = append(holders.RefillSources, newQuorum(sources).Holders...)
			holders.RestartUnix = max(holders.RestartUnix, getLatestUnix(restartUnixMilli))
		}
		if lossUnixMilli := metadata.GetLossUnixMilli(members, p.Epochs[index], getMajority(len(members))); lossUnixMilli != 0 {
			holders.LossUnix, holders.IsSiteLoss = max(holders.LossUnix, getLatestUnix(lossUnixMilli)), false
		}
	}
	holders.RedatedUnix = p.findRedatedUnix(sets[:last])
	return holders
}

// findRedatedUnix returns a time after the site's loss, and each loss and restart in sets. It is zero if no member is redated.
func (p *placement) findRedatedUnix(sets [][]*metadata.RegisterMember) int64 {
	if !p.hasRedatedMember {
		return 0
	}
	redatedUnix := p.siteLossRedatedUnix
	for _, member := range slices.Concat(sets...) {
		if member.IsLost || member.UnverifiedEpoch != 0 {
			redatedUnix = max(redatedUnix, getRedatedUnix(member))
		}
	}
	return redatedUnix
}

func getRedatedUnix(member *metadata.RegisterMember) int64 {
	return getLatestUnix(cmp.Or(member.RedatedUnixMilli, member.EndEpoch))
}

// getLatestUnix returns the latest time that a gateway's clock may have shown when an epoch began.
func getLatestUnix(epoch uint64) int64 {
	return time.UnixMilli(int64(epoch)).Add(protocol.ClockTolerance).Unix()
}
