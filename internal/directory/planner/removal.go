package planner

import (
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// Removal proposes to remove surplus shards. It is derived from the record; ProveRemoval decides, from inspections.
//
// The candidates must be inspected before the witnesses. Each inspection cancels the shard's earlier permit, so of two
// removals that rely on each other's candidate, at most one keeps its permit, even if two leaders run them.
type Removal struct {
	Candidates []state.Shard
	// Witnesses is two replicas or a stripe with all its data fragments, on distinct machines, or else empty. If the stripe
	// lacks parity, each candidate is blank or belongs to an earlier stripe that has no more spare fragments.
	Witnesses []state.Shard
	// Trash, unless nil, has the deleted needles for which a candidate is kept too.
	Trash *roaring.Bitmap
}

func (r Removal) hasPartialStripe() bool {
	return len(r.Witnesses) > 0 && r.Witnesses[0].Stripe != nil && len(r.Witnesses) < r.Witnesses[0].Stripe.CountFragments()
}

// Inspections has the answers of the stores. A shard whose store did not answer has none.
type Inspections map[state.ShardKey]protocol.ShardInspection

// Proof is the result of ProveRemoval.
type Proof struct {
	Removable []state.Shard
	// ToVerify lists the witnesses whose bytes the proof assumes to be intact.
	ToVerify []state.Shard
	// Blocker describes a candidate that may hold a needle without full redundancy, or is empty.
	Blocker string
	// HasStrandedTrash is set if a candidate is kept for trash alone.
	HasStrandedTrash bool
}

// ProveRemoval returns the candidates for which each live needle that they may hold is in every witness.
func ProveRemoval(volume *state.Volume, tombstones *roaring.Bitmap, removal Removal, inspections Inspections) (proof Proof) {
	redundant := listRedundantNeedles(removal.Witnesses, inspections)
	for _, candidate := range removal.Candidates {
		inspection, hasAnswered := inspections[candidate.GetKey()]
		if !hasAnswered {
			continue
		}
		needed := listNeededNeedles(volume, tombstones, inspection)
		if removal.Trash != nil && candidate.Generation >= volume.TrashFreeGeneration {
			needed.Or(roaring.FastAnd(removal.Trash, inspection.Held.ToBitmap(), newRange(0, volume.FinalLength)))
		}
		covered := redundant
		if candidate.IsBlank() && removal.hasPartialStripe() { // the output of an aborted job may have more redundancy
			covered = roaring.New()
		}
		if uncovered := roaring.AndNot(needed, covered); !uncovered.IsEmpty() {
			proof.Blocker = fmt.Sprintf("copy %s is kept, because it may hold needle %d, which lacks full redundancy", candidate.ID, uncovered.Minimum())
			proof.HasStrandedTrash = proof.HasStrandedTrash || roaring.AndNot(uncovered, tombstones).IsEmpty()
			continue
		}
		proof.Removable = append(proof.Removable, candidate)
		for _, witness := range removal.Witnesses {
			// A fragment of the witnesses' stripe has the same bytes as one of them, so the others do not matter.
			isOtherFragment := witness.Stripe != nil && candidate.IsInLayout(witness.Stripe) && candidate.Fragment != witness.Fragment
			if !needed.IsEmpty() && !isOtherFragment && !slices.Contains(proof.ToVerify, witness) {
				proof.ToVerify = append(proof.ToVerify, witness)
			}
		}
	}
	return proof
}

// listRedundantNeedles returns the needles that are in both replicas, or in the data fragments of an intact stripe.
func listRedundantNeedles(witnesses []state.Shard, inspections Inspections) *roaring.Bitmap {
	redundant := roaring.New()
	for index, witness := range witnesses {
		inspection := inspections[witness.GetKey()]
		switch {
		case inspection.Report == nil || inspection.Report.Damaged:
			return roaring.New()
		case witness.Stripe != nil || index == 0:
			redundant.Or(inspection.Held.ToBitmap())
		default:
			redundant.And(inspection.Held.ToBitmap())
		}
	}
	if hasStaleParity(witnesses, inspections) {
		return roaring.New()
	}
	return redundant
}

// listNeededNeedles returns the needles that a shard may hold, and that nothing permits to drop.
func listNeededNeedles(volume *state.Volume, tombstones *roaring.Bitmap, inspection protocol.ShardInspection) *roaring.Bitmap {
	needed := newRange(0, cluster.MaxNeedleCount)
	needed.AndNot(inspection.Excluded.ToBitmap())
	dispensable := volume.AcceptedLoss.ToBitmap()
	if report := inspection.Report; report != nil && report.Info.Form != cluster.Replica {
		if report.Info.Form == cluster.ParityFragment {
			needed.Clear() // its store cannot tell which needles the stripe omits
		}
		needed.Or(listDecodableNeedles(volume, report.Info.Stripe, report.Info.Fragment))
		// The record of a stripe's omission ends with its data fragment, and no client can delete an unacknowledged needle.
		dispensable.AndNot(roaring.AndNot(listNeedlesWithEnoughFragments(volume, report.Info.Stripe), volume.Unacknowledged.ToBitmap()))
	}
	// An accepted loss does not extend to a needle that turns out to exist, or that may yet be decoded.
	needed.AndNot(dispensable)
	needed.Or(inspection.Held.ToBitmap())
	needed.AndNot(tombstones)
	if volume.IsExact {
		needed.RemoveRange(uint64(volume.FinalLength), cluster.MaxNeedleCount)
	}
	return needed
}

// listDecodableNeedles returns the needles of a stripe's other fragments, which a fragment may help to decode.
func listDecodableNeedles(volume *state.Volume, stripe cluster.Stripe, fragment uint8) *roaring.Bitmap {
	needles := newRange(0, stripe.GetLength())
	if int(fragment) < stripe.GetWidth() {
		needles.RemoveRange(uint64(stripe.Bounds[fragment]), uint64(stripe.Bounds[fragment+1]))
	}
	for _, stored := range volume.Shards {
		if stored.IsInLayout(&stripe) {
			needles.AndNot(stored.Omitted.ToBitmap())
		}
	}
	return needles
}

// listNeedlesWithEnoughFragments returns the needles of stripe for which the record has enough fragments other than their own.
// An absent fragment counts because it may return, and a damaged one because most of it still decodes.
func listNeedlesWithEnoughFragments(volume *state.Volume, stripe cluster.Stripe) *roaring.Bitmap {
	needles := roaring.New()
	for own := range uint8(stripe.GetWidth()) {
		others := map[uint8]bool{}
		for _, stored := range volume.Shards {
			if stored.IsInLayout(&stripe) && stored.Fragment != own {
				others[stored.Fragment] = true
			}
		}
		if len(others) >= stripe.GetWidth() {
			needles.AddRange(uint64(stripe.Bounds[own]), uint64(stripe.Bounds[own+1]))
		}
	}
	return needles
}

func newRange(start, end cluster.Sequence) *roaring.Bitmap {
	needles := roaring.New()
	needles.AddRange(uint64(start), uint64(end))
	return needles
}

// planRemoval returns nil if no surplus shard can be removed now. isPostponed is set if a store is about to settle.
func (l *layout) planRemoval() (_ *Removal, isPostponed bool) {
	var removal Removal
	hasWitnesses := l.isSettled() && (l.isFull() || slices.ContainsFunc(l.surplus, l.isReplacedByPartialStripe))
	if hasWitnesses {
		removal.Witnesses = l.kept
	}
	for _, stored := range l.surplus {
		switch disk := l.Disks[stored.Disk]; {
		case !isAvailable(disk) || disk.IsContested || !l.isFull() && !stored.IsBlank() && !l.isReplacedByPartialStripe(stored):
		case disk.IsSettled && (hasWitnesses || stored.IsBlank()):
			removal.Candidates = append(removal.Candidates, stored)
		default:
			isPostponed = true
		}
	}
	if len(removal.Candidates) == 0 {
		return nil, isPostponed
	}
	return &removal, isPostponed
}

// isReplacedByPartialStripe reports whether the kept fragments, although they lack parity, survive as many losses as the stripe of stored.
func (l *layout) isReplacedByPartialStripe(stored state.Shard) bool {
	return !l.Now.Before(l.RepairsHeldUntil) && l.isSupersededFragment(stored) &&
		l.hasAllDataFragments() && !l.hasMoreSparesThanKept(stored.Stripe)
}
