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

// FenceResults parallels cluster.Volume.ListWriteReplicas.
type FenceResults [2][cluster.MaxWriteReplicasPerSite]FenceResult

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

// listExactCounts returns the ascending counts of the processes in site that have run since the volume's creation.
func (r FenceResults) listExactCounts(site cluster.Site) (counts []cluster.Sequence) {
	for _, result := range r[site] {
		if result.isExact() {
			counts = append(counts, result.getNeedleCount())
		}
	}
	slices.Sort(counts)
	return counts
}

// FindAcknowledgedBound returns the least length that covers the exact counts of a read quorum in site, or nil.
func (r FenceResults) FindAcknowledgedBound(volume *cluster.Volume, site cluster.Site) *cluster.Sequence {
	if counts, quorum := r.listExactCounts(site), volume.GetReadQuorum(site); len(counts) >= quorum {
		return &counts[quorum-1]
	}
	return nil
}

// findExactLength returns the least length that covers a read quorum in each site, or one more count in either, or nil.
func (r FenceResults) findExactLength(volume *cluster.Volume) *cluster.Sequence {
	var lengths []cluster.Sequence
	for site := range cluster.Site(2) {
		if counts, quorum := r.listExactCounts(site), volume.GetReadQuorum(site); len(counts) > quorum {
			lengths = append(lengths, counts[quorum])
		}
	}
	if boundA, boundB := r.FindAcknowledgedBound(volume, cluster.SiteA), r.FindAcknowledgedBound(volume, cluster.SiteB); boundA != nil && boundB != nil {
		lengths = append(lengths, max(*boundA, *boundB))
	}
	if len(lengths) == 0 {
		return nil
	}
	return new(slices.Min(lengths))
}

// AssessTail returns the state of a provisional length that covers the results.
func (r FenceResults) AssessTail(volume *cluster.Volume) metadata.TailState {
	if r.FindAcknowledgedBound(volume, cluster.SiteA) == nil && r.FindAcknowledgedBound(volume, cluster.SiteB) == nil {
		return metadata.TailUnverified
	}
	return metadata.TailVerified
}

// haveAppendsEnded reports whether a read quorum of one site is closed. Write replicas that were given up count beside a closed one.
func (r FenceResults) haveAppendsEnded(volume *state.Volume) bool {
	isClosed := func(stored state.Shard) bool { return !stored.Open }
	if volume.Sealed || slices.ContainsFunc(volume.Shards, func(stored state.Shard) bool { return isClosed(stored) && !volume.MayLag(stored) }) {
		return true
	}
	for site := range cluster.Site(2) {
		closedCount, givenUpCount := 0, 0
		for index, writeReplica := range volume.Volume.ListWriteReplicas(site) {
			if r[site][index].isFenced() || slices.ContainsFunc(volume.Shards, func(stored state.Shard) bool { return isClosed(stored) && stored.ID == writeReplica.Shard }) {
				closedCount++
			} else if r[site][index].IsGivenUp {
				givenUpCount++
			}
		}
		if closedCount > 0 && closedCount+givenUpCount >= volume.Volume.GetReadQuorum(site) {
			return true
		}
	}
	return false
}

// DecideSeal returns the command that records the results in site, or nil if the volume may still take appends.
func DecideSeal(volume *state.Volume, site cluster.Site, results FenceResults) *state.SealVolume {
	if !results.haveAppendsEnded(volume) {
		return nil
	}
	command := &state.SealVolume{Volume: volume.Volume.ID, FinalLength: new(cluster.Sequence)}
	for replicaSite := range cluster.Site(2) {
		for index, writeReplica := range volume.Volume.ListWriteReplicas(replicaSite) {
			result := results[replicaSite][index]
			*command.FinalLength = max(*command.FinalLength, result.getNeedleCount())
			if !result.isAnswered() && !result.IsGivenUp {
				command.Unanswered |= metadata.NewWriteReplicaSet(replicaSite, index)
			}
			if result.isFenced() && replicaSite == site {
				command.Fenced = append(command.Fenced, state.FencedShard{Shard: writeReplica.Shard, End: result.getNeedleCount()})
			}
		}
	}
	if results.AssessTail(&volume.Volume) == metadata.TailVerified {
		command.Unanswered = 0 // nobody is awaited, but a longer shard still raises a provisional length
	}
	if length := results.findExactLength(&volume.Volume); length != nil {
		command.FinalLength, command.IsExact = length, true
	}
	return command
}

// DecideWriterSeal is DecideSeal for the writer's own count. That is exact if the writer knows of every needle that a read quorum
// of other processes has confirmed, which a writer that was rolled back with its memory does not.
func DecideWriterSeal(volume *state.Volume, site cluster.Site, results FenceResults, request protocol.SealVolumeRequest) state.SealVolume {
	command, independent := state.SealVolume{Volume: volume.Volume.ID, FinalLength: request.NeedleCount}, results
	for replicaSite := range cluster.Site(2) {
		for index, writeReplica := range volume.Volume.ListWriteReplicas(replicaSite) {
			if writeReplica.Process == request.WriterProcess {
				independent[replicaSite][index] = FenceResult{}
			}
		}
		bound := independent.FindAcknowledgedBound(&volume.Volume, replicaSite)
		command.IsExact = command.IsExact || bound != nil && *bound <= max(*request.NeedleCount, request.AppendedCount)
		if bound != nil && request.SentCount != nil && *bound <= *request.SentCount {
			command.HasSentCount, command.SentCount = true, *request.SentCount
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
	Site cluster.Site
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
	if openCount < volume.Volume.CountWriteReplicas(input.Site) {
		return NeededUnlessResolved
	}
	return NotNeeded
}

func assessSealedVolume(volume *state.Volume, input SealInput) Need {
	// A write replica that was never created is never reported closed.
	isOpen := func(stored state.Shard) bool { return stored.Open && input.IsReachable(stored.Disk) }
	// The length may include unacknowledged needles. An exact length may make a shorter write replica complete.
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
