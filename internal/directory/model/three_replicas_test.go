package model_test

import (
	"fmt"
	"slices"
	"strings"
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

// newLaggingWorld takes the outcomes of each site's write replicas, as in "running, lost, stopped; running, running". The
// first of three lacks the last acknowledged needle.
func newLaggingWorld(description string, faultBudget int) *world {
	var names [2][]string
	for id, text := range strings.Split(description, "; ") {
		names[id] = strings.Split(text, ", ")
	}
	w := newWorldWithReplicas(4, [2]int{len(names[0]), len(names[1])})
	known := slices.Concat(outcomes, runningStoreFaults)
	for id := range w.sites {
		s := &w.sites[id]
		if lagging := &s.machines[0]; len(names[id]) > cluster.ReplicasPerSite {
			lagging.syncedCount, lagging.isLagging = 0, true
			lagging.appendNeedles(acknowledgedCount - 1)
		}
		for index, name := range names[id] {
			position := slices.IndexFunc(known, func(candidate outcome) bool { return candidate.name == name })
			known[position].apply(s, &s.machines[index])
			s.machines[index].isShortened = position >= len(outcomes)
			// An outcome with a tail gives a lagging replica the needle that it lacked.
			s.machines[index].isLagging = s.machines[index].isLagging && s.machines[index].files[0].listIntact()&(1<<(acknowledgedCount-1)) == 0
		}
	}
	w.faultBudget = faultBudget
	return w
}

// listLaggingWorlds combines every outcome of three write replicas in site a with some in site b.
func listLaggingWorlds(faultBudget int) map[string]*world {
	worlds := map[string]*world{}
	for _, remote := range []string{
		"running, running, running", "running, running, stopped", "running, lost, lost", "lost, lost, lost", "restarted, rolled back, stopped", "running, lost",
	} {
		for _, lagging := range []string{"running", "restarted", "stopped", "lost"} {
			for index, second := range outcomes {
				for _, third := range outcomes[index:] {
					description := fmt.Sprintf("%s, %s, %s; %s", lagging, second.name, third.name, remote)
					worlds[description] = newLaggingWorld(description, faultBudget)
				}
			}
		}
		for _, fault := range runningStoreFaults {
			for _, intact := range outcomes[:3] {
				description := fmt.Sprintf("running, %s, %s; %s", fault.name, intact.name, remote)
				worlds[description] = newLaggingWorld(description, faultBudget)
			}
		}
	}
	return worlds
}

func TestEveryOutcomeOfACrashWithLaggingReplicasHealsSafely(t *testing.T) {
	searchWithinBounds(t, listLaggingWorlds, bound{0, true})
}

func TestVolumeWithLaggingReplicasSurvivesEverySequenceOfFaults(t *testing.T) {
	searchWithinBounds(t, func(faultBudget int) map[string]*world {
		return map[string]*world{"lagging": newLaggingWorld("running, running, running; running, running, running", faultBudget)}
	}, bound{1, true})
}

// sealAtCount takes one of the ascending exact counts for the exact length. selectCounts chooses the results that supply them.
func (r ruleSet) sealAtCount(index int, selectCounts func(sealing.FenceResults) []sealing.FenceResult) ruleSet {
	r.decideSeal = func(w *world, id cluster.Site, results sealing.FenceResults) *state.SealVolume {
		var counts []cluster.Sequence
		for _, result := range selectCounts(results) {
			if len(result.Responses) == 1 && result.Responses[0].LengthSource == protocol.Authoritative {
				counts = append(counts, result.Responses[0].NeedleCount)
			}
		}
		command := currentRules.decideSeal(w, id, results)
		if slices.Sort(counts); command != nil && len(counts) > index {
			command.FinalLength, command.IsExact, command.Unanswered = &counts[index], true, 0
		}
		return command
	}
	return r
}

// countLaggingReplicas audits three write replicas as if each had every acknowledged needle.
func (r ruleSet) countLaggingReplicas() ruleSet {
	r.assessVolume = func(volume *state.Volume, getEvidence func(state.Shard) audit.Evidence) *protocol.UnderReplicatedVolume {
		volume.Volume.ThirdReplicas = [2]cluster.WriteReplica{}
		return audit.AssessVolume(volume, getEvidence)
	}
	return r
}

// removeLastReplica removes the third write replica of a sealed volume without a proof.
func (r ruleSet) removeLastReplica() ruleSet {
	r.decide = func(input planner.Input) planner.Decision {
		if volume := input.Volume; volume.Sealed && len(volume.Shards) > cluster.ReplicasPerSite {
			return planner.Decision{Removal: &planner.Removal{Candidates: volume.Shards[cluster.ReplicasPerSite:]}}
		}
		return planner.Decide(input)
	}
	r.proveRemoval = func(_ *state.Volume, _ *roaring.Bitmap, removal planner.Removal, _ planner.Inspections) planner.Proof {
		return planner.Proof{Removable: removal.Candidates}
	}
	return r
}

func TestModelFindsTheLossFromRulesThatIgnoreALaggingReplica(t *testing.T) {
	t.Parallel()
	selectAll := func(results sealing.FenceResults) []sealing.FenceResult {
		return slices.Concat(results[0][:], results[1][:])
	}
	selectSiteA := func(results sealing.FenceResults) []sealing.FenceResult { return results[0][:] }
	const healthy = "running, running, running"
	for name, test := range map[string]struct {
		start    string
		rules    ruleSet
		expected string
	}{
		"second least count of both sites": {healthy + "; " + healthy, currentRules.sealAtCount(1, selectAll), "acknowledged needle"},
		"two counts of one site":           {"running, rolled back with its memory, running; " + healthy, currentRules.sealAtCount(1, selectSiteA), "acknowledged needle"},
		"audit of two open replicas":       {"running, running, stopped; " + healthy, currentRules.countLaggingReplicas(), falseSafety},
		"removal of a fixed position":      {healthy + "; " + healthy, currentRules.removeLastReplica(), unsafeRemoval},
	} {
		t.Run(name, func(t *testing.T) {
			start := newLaggingWorld(test.start, 0)
			start.hasFixedOrder = true
			_, err := exploreWorld(start, test.rules)
			require.ErrorContains(t, err, test.expected)
		})
	}
}
