package model_test

import (
	"math/bits"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/audit"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// ruleSet lets a test replace the decisions by those of cluster version 1.
type ruleSet struct {
	decideSeal   func(*world, cluster.Site, sealing.FenceResults) *state.SealVolume
	decide       func(planner.Input) planner.Decision
	proveRemoval func(*state.Volume, *roaring.Bitmap, planner.Removal, planner.Inspections) planner.Proof
	assessVolume func(*state.Volume, func(state.Shard) audit.Evidence) *protocol.UnderReplicatedVolume
	// soughtViolation, if set, lets the search continue past other kinds.
	soughtViolation string
}

var currentRules = ruleSet{
	decideSeal: func(w *world, id cluster.Site, results sealing.FenceResults) *state.SealVolume {
		return sealing.DecideSeal(w.sites[id].loadRecord(), id, results)
	},
	decide: planner.Decide, proveRemoval: planner.ProveRemoval, assessVolume: audit.AssessVolume,
}

// sealByCounting takes the longest intact prefix for final, once three write replicas answer and any other is lost or
// damaged. With fewer answers, the volume is never sealed.
func (r ruleSet) sealByCounting(minAnswerCount int) ruleSet {
	r.decideSeal = func(w *world, id cluster.Site, results sealing.FenceResults) *state.SealVolume {
		command := currentRules.decideSeal(w, id, results)
		if command == nil || command.IsExact {
			return command
		}
		var length cluster.Sequence
		answerCount := 0
		for position := range 2 * cluster.ReplicasPerSite {
			siteID, index := position/cluster.ReplicasPerSite, position%cluster.ReplicasPerSite
			switch m := &w.sites[siteID].machines[index]; {
			case results[siteID][index].IsGivenUp || m.isStopped && m.files[0].isDamaged:
			case m.isStopped:
				return nil
			default:
				answerCount++
				length = max(length, min(m.files[0].length, cluster.Sequence(bits.TrailingZeros8(uint8(m.files[0].corrupt)))))
			}
		}
		if answerCount < minAnswerCount {
			return nil
		}
		return &state.SealVolume{FinalLength: &length, IsExact: true, Fenced: command.Fenced}
	}
	return r
}

// copyAllOrNothing fails every job that lacks a needle.
func (r ruleSet) copyAllOrNothing() ruleSet {
	r.decide = func(input planner.Input) planner.Decision {
		input.LacksSource = false
		return planner.Decide(input)
	}
	return r
}

// removeWhateverIsRetired never adopts a retired shard again.
func (r ruleSet) removeWhateverIsRetired() ruleSet {
	r.decide = func(input planner.Input) planner.Decision {
		for _, stored := range input.Volume.Shards {
			if stored.Retired && input.Disks[stored.Disk].IsSettled {
				return planner.Decision{Removal: &planner.Removal{Candidates: []state.Shard{stored}}}
			}
		}
		return planner.Decide(input)
	}
	r.proveRemoval = func(volume *state.Volume, tombstones *roaring.Bitmap, removal planner.Removal, inspections planner.Inspections) planner.Proof {
		if first := removal.Candidates[0]; first.Retired && inspections[first.GetKey()].Report != nil {
			return planner.Proof{Removable: removal.Candidates[:1]}
		}
		return planner.ProveRemoval(volume, tombstones, removal, inspections)
	}
	return r
}

// trustIndexes removes a shard without reading the ones that replace it.
func (r ruleSet) trustIndexes() ruleSet {
	r.proveRemoval = func(volume *state.Volume, tombstones *roaring.Bitmap, removal planner.Removal, inspections planner.Inspections) planner.Proof {
		proof := planner.ProveRemoval(volume, tombstones, removal, inspections)
		proof.ToVerify = nil
		return proof
	}
	return r
}

// retireAndAdoptInTurn makes the planner oscillate.
func (r ruleSet) retireAndAdoptInTurn() ruleSet {
	r.decide = func(input planner.Input) planner.Decision {
		if decision := planner.Decide(input); decision.Revise != nil {
			return decision
		}
		return planner.Decision{Revise: &state.ReviseVolume{Retire: state.ListShardKeys(input.Volume.Shards)}}
	}
	return r
}

func TestModelFindsTheFaultsOfOtherRules(t *testing.T) {
	t.Parallel()
	crashed, crashedWithFault := listCrashedWorlds(0), listCrashedWorlds(1)
	for name, test := range map[string]struct {
		start    *world
		rules    ruleSet
		expected string
	}{
		"bit flip in the last replica":       {crashed["lost, lost; lost, bit flip"], currentRules.sealByCounting(1), falseSafety},
		"torn tail and old disks":            {crashedWithFault["rolled back, torn tail; rolled back, rolled back"], currentRules.sealByCounting(3), unsafeRemoval},
		"unsealable after a site's loss":     {crashed["lost, lost; restarted, restarted"], currentRules.sealByCounting(3), stuckRepair},
		"retired last copy":                  {newHealedWorld(4, true, 2), currentRules.removeWhateverIsRetired(), unsafeRemoval},
		"unacknowledged tail blocks repair":  {crashedWithFault["running with a tail, running with a tail; restarted, restarted"], currentRules.copyAllOrNothing(), stuckRepair},
		"bad needle blocks repair":           {crashed["lost, lost; lost, bit flip"], currentRules.copyAllOrNothing(), stuckRepair},
		"bit flip in the replacement":        {newHealedWorld(4, true, 2), currentRules.trustIndexes(), unsafeRemoval},
		"planner that undoes its own change": {newHealedWorld(4, true, 0), currentRules.retireAndAdoptInTurn(), livelock},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			start := *test.start
			start.hasFixedOrder, test.rules.soughtViolation = true, test.expected
			stateCount, err := exploreWorld(&start, test.rules)
			require.ErrorContains(t, err, test.expected)
			t.Logf("after %d states: %v", stateCount, err)
		})
	}
}
