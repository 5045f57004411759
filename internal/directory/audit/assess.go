package audit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// Evidence is what is known about a shard beyond its record.
type Evidence struct {
	Node, Machine string
	// Process is the store process that has the disk, or zero if that is unknown.
	Process cluster.ProcessID
	// Problem is empty if the shard counts. Otherwise it is a predicate, such as "is unreachable".
	Problem string
}

// AssessVolume returns nil if every needle that may have been acknowledged has its full redundancy in this site.
func AssessVolume(volume *state.Volume, getEvidence func(state.Shard) Evidence) *protocol.UnderReplicatedVolume {
	isRolledBack := func(stored state.Shard) bool { return mayBeRolledBack(volume, stored, getEvidence(stored).Process) }
	underReplication := assessShards(volume, getEvidence)
	isUnconfirmed := volume.MayBeLonger() || !volume.Sealed && slices.ContainsFunc(volume.Shards, isRolledBack)
	var reasons []string
	switch {
	case underReplication != nil:
		reasons = append(reasons, underReplication.Reason)
	case volume.MissingCount == 0 && !isUnconfirmed && !volume.ViolatesRackSpread:
		return nil
	default:
		underReplication = new(newUnderReplication(volume))
		underReplication.ReadableCount = underReplication.NominalCount
	}
	if underReplication.ViolatesRackSpread = volume.ViolatesRackSpread; volume.ViolatesRackSpread {
		reasons = append(reasons, "too many of its copies are in one rack")
	}
	if volume.MissingCount > 0 && !volume.IncompleteManifests.IsZero() {
		reasons = append(reasons, fmt.Sprintf("%d of its objects have a deleted part or no source", volume.MissingCount))
	} else if volume.MissingCount > 0 {
		reasons = append(reasons, fmt.Sprintf("no job has found a source for %d of its needles", volume.MissingCount))
	}
	switch {
	case volume.Unanswered != 0:
		reasons = append(reasons, "it may have more needles on "+strings.Join(volume.ListUnansweredNodes(), ", "))
	case isUnconfirmed && !volume.Sealed:
		reasons = append(reasons, "a copy may lack needles, because its store restarted before the seal")
	case isUnconfirmed:
		reasons = append(reasons, "it may have more needles in a file that cannot be read")
	}
	underReplication.MissingCount, underReplication.IsUnconfirmed, underReplication.Reason = int(volume.MissingCount), isUnconfirmed, strings.Join(reasons, "; ")
	return underReplication
}

func newUnderReplication(volume *state.Volume) protocol.UnderReplicatedVolume {
	if stripe := volume.FindStripe(); stripe != nil {
		return protocol.UnderReplicatedVolume{Volume: volume.Volume.ID, RequiredCount: stripe.GetWidth(), NominalCount: stripe.CountFragments()}
	}
	return protocol.UnderReplicatedVolume{Volume: volume.Volume.ID, RequiredCount: 1, NominalCount: cluster.ReplicasPerSite}
}

// assessShards returns nil if the volume has its nominal number of shards.
func assessShards(volume *state.Volume, getEvidence func(state.Shard) Evidence) *protocol.UnderReplicatedVolume {
	if volume.Empty {
		return nil
	}
	underReplication, stripe := newUnderReplication(volume), volume.FindStripe()
	var reasons []string
	counted, recordedCount, laggingCount := shardMachines{}, 0, 0
	for _, stored := range volume.Shards {
		if stored.Retired || !stored.IsInLayout(stripe) {
			continue
		}
		recordedCount++
		evidence := getEvidence(stored)
		if problem := describeShardProblem(volume, stored, evidence); problem != "" {
			reasons = append(reasons, fmt.Sprintf("copy %s on node %s %s", stored.ID, evidence.Node, problem))
		} else {
			if counted.addShard(stored, evidence.Machine); volume.MayLag(stored) {
				laggingCount = 1
			}
		}
	}
	independentCount := counted.countIndependent()
	if independentCount-laggingCount >= underReplication.NominalCount {
		return nil
	}
	if independentCount < recordedCount-len(reasons) {
		reasons = append(reasons, "some copies duplicate each other or share a machine")
	}
	if expectedCount := underReplication.NominalCount + laggingCount; recordedCount < expectedCount {
		reasons = append(reasons, fmt.Sprintf("%d of %d copies are on no known disk", expectedCount-recordedCount, expectedCount))
	}
	// Fragments that share a machine give no redundancy, but they still decode.
	underReplication.ReadableCount = max(independentCount-laggingCount, min(len(counted)-laggingCount, underReplication.RequiredCount))
	underReplication.Reason = strings.Join(reasons, "; ")
	return &underReplication
}

func describeShardProblem(volume *state.Volume, stored state.Shard, evidence Evidence) string {
	switch {
	case stored.Damaged:
		return "is damaged"
	case !volume.IsComplete(stored):
		return "lacks needles"
	case evidence.Problem == "" && volume.IsStaleParity(stored):
		return "has missed a purge"
	}
	return evidence.Problem
}

// mayBeRolledBack reports whether a write replica of an unsealed volume has restarted, and may be shorter than another shard.
func mayBeRolledBack(volume *state.Volume, stored state.Shard, process cluster.ProcessID) bool {
	if process == 0 {
		return false
	}
	writeReplicas := slices.Concat(volume.Volume.ListWriteReplicas(cluster.SiteA), volume.Volume.ListWriteReplicas(cluster.SiteB))
	return slices.ContainsFunc(writeReplicas, func(writeReplica cluster.WriteReplica) bool {
		return writeReplica.Shard == stored.ID && writeReplica.Process != process
	})
}

// shardKey is equal for files that cannot stand in for two shards: the reports of one replica, or of one fragment index.
type shardKey struct {
	replica  cluster.ShardID
	fragment uint8
}

// shardMachines lists the machines that hold each shard.
type shardMachines map[shardKey][]string

func (s shardMachines) addShard(stored state.Shard, machine string) {
	key := shardKey{replica: stored.ID}
	if stored.Stripe != nil {
		key = shardKey{fragment: stored.Fragment}
	}
	s[key] = append(s[key], machine)
}

// countIndependent returns the size of a maximum matching of shards and machines, found by augmenting paths.
func (s shardMachines) countIndependent() int {
	matches := map[string]shardKey{}
	var visited []string
	var augmentMatching func(shardKey) bool
	augmentMatching = func(shard shardKey) bool {
		for _, machine := range s[shard] {
			if slices.Contains(visited, machine) {
				continue
			}
			visited = append(visited, machine)
			if matched, isMatched := matches[machine]; !isMatched || augmentMatching(matched) {
				matches[machine] = shard
				return true
			}
		}
		return false
	}
	for shard := range s {
		visited = visited[:0]
		augmentMatching(shard)
	}
	return len(matches)
}
