package sealing_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// replicaState is what a write replica has confirmed of one needle, and how it answers a fence.
type replicaState struct {
	confirmedCount cluster.Sequence
	answer         protocol.FenceResponse
}

var replicaStates = []replicaState{
	{0, protocol.FenceResponse{}},
	{1, protocol.FenceResponse{}},
	{0, protocol.FenceResponse{LengthSource: protocol.Authoritative}},
	{1, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 1}},
	{1, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 1}},
	{1, protocol.FenceResponse{LengthSource: protocol.Restarted}}, // an old disk
	rolledBackMemory,
}

var rolledBackMemory = replicaState{1, protocol.FenceResponse{LengthSource: protocol.Authoritative}}

// findSealViolation seals a volume with replicaCounts by rules that assume assumedCounts, in every combination of
// replicaStates with at most one rolled-back memory. The first replica is in the writer's process.
func findSealViolation(replicaCounts, assumedCounts [2]int) error {
	volume := &state.Volume{}
	for site := range cluster.Site(2) {
		replicas := []cluster.WriteReplica{{Shard: 1, Process: 1 + cluster.ProcessID(site)}, {Shard: 2, Process: 3}, {Shard: 3, Process: 4}}
		volume.Volume.SetWriteReplicas(site, replicas[:assumedCounts[site]])
	}
	var visitStates func(states []replicaState) error
	visitStates = func(states []replicaState) error {
		if len(states) == replicaCounts[0]+replicaCounts[1] {
			if violation := checkSeal(volume, [2][]replicaState{states[:replicaCounts[0]], states[replicaCounts[0]:]}); violation != "" {
				return fmt.Errorf("%s: %v", violation, states)
			}
			return nil
		}
		for _, next := range replicaStates {
			if next == rolledBackMemory && slices.Contains(states, next) {
				continue
			}
			if err := visitStates(append(states, next)); err != nil {
				return err
			}
		}
		return nil
	}
	return visitStates(nil)
}

func checkSeal(volume *state.Volume, states [2][]replicaState) (violation string) {
	var results sealing.FenceResults
	var confirmedCounts, unfencedCounts [2]int
	for site := range states {
		for index, replica := range states[site] {
			results[site][index].Responses = []protocol.FenceResponse{replica.answer}
			if confirmedCounts[site] += int(replica.confirmedCount); replica.answer.LengthSource == protocol.DiskAbsent {
				unfencedCounts[site]++
			}
		}
	}
	isAcknowledged := slices.Min(confirmedCounts[:]) >= cluster.ReplicasPerSite
	hasRolledBackStore := slices.Contains(states[0][1:], rolledBackMemory) || slices.Contains(states[1], rolledBackMemory)
	command := sealing.DecideSeal(volume, cluster.SiteA, results)
	writerCommand := sealing.DecideWriterSeal(volume, cluster.SiteA, results, protocol.SealVolumeRequest{WriterProcess: 1, NeedleCount: new(cluster.Sequence)})
	switch {
	case command != nil && slices.Min(unfencedCounts[:]) >= cluster.ReplicasPerSite:
		return "a sealed volume still acknowledges"
	case command == nil && slices.Min(unfencedCounts[:]) < cluster.ReplicasPerSite:
		return "a volume that cannot acknowledge stays open"
	case !isAcknowledged:
	case command != nil && command.IsExact && *command.FinalLength == 0:
		return "an exact length drops the needle"
	case command != nil && *command.FinalLength == 0 && results.FindAcknowledgedBound(&volume.Volume, cluster.SiteB) != nil && !hasRolledBackStore:
		return "a verified length omits the needle"
	case writerCommand.IsExact && *writerCommand.FinalLength == 0 && !hasRolledBackStore:
		return "the length of a rolled-back writer is exact"
	}
	return ""
}

func TestSealEndsAndCoversAllAcknowledgements(t *testing.T) {
	for _, replicaCounts := range [][2]int{{2, 2}, {2, 3}, {3, 2}, {3, 3}} {
		require.NoError(t, findSealViolation(replicaCounts, replicaCounts), "%v", replicaCounts)
	}
}

func TestRulesForTwoWriteReplicasAreUnsafeForThree(t *testing.T) {
	for _, replicaCounts := range [][2]int{{2, 3}, {3, 2}, {3, 3}} {
		require.Error(t, findSealViolation(replicaCounts, [2]int{2, 2}), "%v", replicaCounts)
	}
}
