// Package sealing decides when a volume's write replicas are fenced, and what their answers say about its length.
// It performs no I/O.
//
// A needle is acknowledged only once all four write replicas have synced it, so one fence ends the acknowledgements.
// The count of a process that has run since the volume's creation covers them all, unless its VM was rolled back with its
// memory. So a length is exact once two such counts are within it. A restarted process may have an old or damaged file, so
// its count is only a lower bound.
package sealing

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// FenceResult is what one attempt found out about a write replica.
type FenceResult struct {
	// Responses has an element for each node that claims the replica's disk, with the zero value for a silent one.
	Responses []protocol.FenceResponse
	// IsGivenUp is set if the replica's node was removed, its disk replaced or its site rebuilt.
	IsGivenUp bool
}

// FenceResults parallels cluster.Volume.WriteReplicas.
type FenceResults [2][cluster.ReplicasPerSite]FenceResult

func (r FenceResult) isFenced() bool {
	isSilent := func(response protocol.FenceResponse) bool { return response.LengthSource == protocol.DiskAbsent }
	return len(r.Responses) > 0 && !slices.ContainsFunc(r.Responses, isSilent)
}

func (r FenceResult) isExact() bool {
	return len(r.Responses) == 1 && r.Responses[0].LengthSource == protocol.Authoritative
}

func (r FenceResult) isAnswered() bool {
	return r.isFenced() && !slices.ContainsFunc(r.Responses, func(response protocol.FenceResponse) bool { return response.LengthSource == protocol.PartlyRead })
}

func (r FenceResult) getNeedleCount() (needleCount cluster.Sequence) {
	for _, response := range r.Responses {
		needleCount = max(needleCount, response.NeedleCount)
	}
	return needleCount
}

// FindLeastExactCount returns the least count of a process in site that has run since the volume's creation, or nil.
func (r FenceResults) FindLeastExactCount(site cluster.Site) (least *cluster.Sequence) {
	for _, result := range r[site] {
		if needleCount := result.getNeedleCount(); result.isExact() && (least == nil || needleCount < *least) {
			least = &needleCount
		}
	}
	return least
}

// AssessTail returns the state of a provisional length that covers the results.
func (r FenceResults) AssessTail() metadata.TailState {
	if r.FindLeastExactCount(cluster.SiteA) == nil && r.FindLeastExactCount(cluster.SiteB) == nil {
		return metadata.TailUnverified
	}
	return metadata.TailVerified
}

// DecideSeal returns the command that records the results in site, or nil if the volume may still take appends.
func DecideSeal(volume *state.Volume, site cluster.Site, results FenceResults) *state.SealVolume {
	var exactCounts []cluster.Sequence
	provisional := metadata.VolumeSyncRecord{Sealed: volume.Sealed || slices.ContainsFunc(volume.Shards, func(stored state.Shard) bool { return !stored.Open })}
	var fenced []state.FencedShard
	for replicaSite, siteResults := range results {
		for index, result := range siteResults {
			needleCount := result.getNeedleCount()
			provisional.Sealed, provisional.FinalLength = provisional.Sealed || result.isFenced(), max(provisional.FinalLength, needleCount)
			if !result.isAnswered() && !result.IsGivenUp {
				provisional.Unanswered |= metadata.NewWriteReplicaSet(cluster.Site(replicaSite), index)
			}
			if result.isExact() {
				exactCounts = append(exactCounts, needleCount)
			}
			if result.isFenced() && cluster.Site(replicaSite) == site {
				fenced = append(fenced, state.FencedShard{Shard: volume.Volume.WriteReplicas[site][index].Shard, End: needleCount})
			}
		}
	}
	syncRecord := provisional
	if slices.Sort(exactCounts); len(exactCounts) > 1 {
		syncRecord = metadata.VolumeSyncRecord{Sealed: true, IsExact: true, FinalLength: exactCounts[1]}
	} else if len(exactCounts) == 1 {
		syncRecord.Unanswered = 0 // nobody is awaited, but a longer shard still raises the length
	}
	if !syncRecord.Sealed {
		return nil
	}
	return &state.SealVolume{Volume: volume.Volume.ID, FinalLength: &syncRecord.FinalLength, IsExact: syncRecord.IsExact, Unanswered: syncRecord.Unanswered, Fenced: fenced}
}

// DecideWriterSeal is DecideSeal for the writer's own count. That is exact if the writer knows of every needle that another
// process has confirmed, which a writer that was rolled back with its memory does not.
func DecideWriterSeal(volume *state.Volume, site cluster.Site, results FenceResults, request protocol.SealVolumeRequest) state.SealVolume {
	command := state.SealVolume{Volume: volume.Volume.ID, FinalLength: request.NeedleCount}
	for replicaSite, siteResults := range results {
		for index, result := range siteResults {
			isIndependent := result.isExact() && volume.Volume.WriteReplicas[replicaSite][index].Process != request.WriterProcess
			command.IsExact = command.IsExact || isIndependent && result.getNeedleCount() <= max(*request.NeedleCount, request.AppendedCount)
		}
	}
	if fenced := DecideSeal(volume, site, results); !command.IsExact && fenced != nil {
		command.FinalLength, command.IsExact = new(max(*fenced.FinalLength, *request.NeedleCount)), fenced.IsExact
	}
	return command
}

// Need says whether a volume's write replicas have to be fenced.
type Need uint8

// The needs.
const (
	// NotNeeded also covers a link outage, which only suspends a volume.
	NotNeeded Need = iota
	// NeededOnce asks for one attempt, whatever its result.
	NeededOnce
	// NeededUnlessResolved leaves time for the writer's length or a store's report, which may be under way.
	NeededUnlessResolved
	NeededNow
)

// SealInput is what the leader knows about a volume beyond its record.
type SealInput struct {
	// HasWriterExited is set if the writer was in this site and its process is replaced, down or removed.
	HasWriterExited bool
	// IsReachable and IsDraining describe the disks of this site.
	IsReachable, IsDraining func(cluster.DiskID) bool
	// IsOverdue is set if the volume has been open for too long, or an administrator has asked to seal it.
	IsOverdue bool
}

// AssessVolume decides whether to fence. Fencing is always safe, but ends the volume's appends.
func AssessVolume(volume *state.Volume, input SealInput) Need {
	if volume.Sealed {
		return assessSealedVolume(volume, input)
	}
	if input.HasWriterExited || input.IsOverdue {
		return NeededNow
	}
	openCount := 0
	for _, stored := range volume.Shards {
		if stored.Open && !stored.Damaged && input.IsReachable(stored.Disk) && !input.IsDraining(stored.Disk) {
			openCount++
		}
	}
	if openCount < cluster.ReplicasPerSite {
		return NeededUnlessResolved
	}
	return NotNeeded
}

func assessSealedVolume(volume *state.Volume, input SealInput) Need {
	// A write replica that was never created is never reported closed.
	isOpen := func(stored state.Shard) bool { return stored.Open && input.IsReachable(stored.Disk) }
	// The length may include unacknowledged needles. If a shorter write replica is exact, it needs no repair.
	isShort := func(stored state.Shard) bool {
		return stored.WriteReplica && !stored.Retired && stored.End < volume.FinalLength && input.IsReachable(stored.Disk)
	}
	switch {
	case !volume.IsLengthConfirmed() || slices.ContainsFunc(volume.Shards, isOpen):
		return NeededUnlessResolved
	case slices.ContainsFunc(volume.Shards, isShort):
		return NeededOnce
	}
	return NotNeeded
}
