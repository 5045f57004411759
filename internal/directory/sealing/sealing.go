// Package sealing decides when a volume needs seal recovery and what its final length is. It performs no I/O.
//
// Recovery fences the four originals. A needle is acknowledged only once all four have synced it, so no needle is
// acknowledged beyond the count of a fenced original, and every original that has lost nothing has all of them.
package sealing

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// minRestartedCount is how many originals have to testify if all have restarted. The longest of three is right
// unless all three were rolled back.
const minRestartedCount = 3

// Testimonies parallels cluster.Volume.Originals. An original that did not answer has the zero value.
type Testimonies [2][cluster.ReplicasPerSite]rpc.FenceResponse

// DecideFinalLength returns a length that covers every acknowledged needle, if the testimonies prove one. Among
// authoritative counts it takes the least, so that few originals end up shorter than the volume.
func (t Testimonies) DecideFinalLength() (length cluster.Sequence, isFinal bool) {
	restartedCount := 0
	for _, site := range t {
		for _, response := range site {
			switch {
			case response.Testimony == rpc.Restarted:
				restartedCount++
			case response.Testimony == rpc.Authoritative && (!isFinal || response.NeedleCount < length):
				length, isFinal = response.NeedleCount, true
			}
		}
	}
	if isFinal {
		return length, true
	}
	if restartedCount >= minRestartedCount {
		return t.getLongestCount(), true
	}
	return 0, false
}

func (t Testimonies) getLongestCount() (longest cluster.Sequence) {
	for _, site := range t {
		for _, response := range site {
			if response.Testimony != rpc.NoTestimony {
				longest = max(longest, response.NeedleCount)
			}
		}
	}
	return longest
}

// Sources lists the copies that each site's directory records, those most likely to be readable first.
type Sources [2][]rpc.JobSource

// ProveUnwritten reports whether no needle of the volume exists anywhere, as after a power loss between its
// allocation and the creation of its files. Sealing it empty then loses nothing. All four original disks have to
// say so, and no repair may have copied it.
func (t Testimonies) ProveUnwritten(sources Sources) bool {
	mayHoldNeedles := func(response rpc.FenceResponse) bool {
		return response.NeedleCount > 0 || response.Testimony == rpc.NoTestimony && !response.IsAbsent
	}
	wasWritten := func(source rpc.JobSource) bool { return !source.Report.Info.Original || source.Report.End > 0 }
	return !slices.ContainsFunc(slices.Concat(t[0][:], t[1][:]), mayHoldNeedles) &&
		!slices.ContainsFunc(slices.Concat(sources[0], sources[1]), wasWritten)
}

// MayShorten reports whether the testimonies may lower a final length. Originals that have restarted may all have
// been rolled back, so they do not override a copy that is recorded with every needle and is merely unreachable.
func (t Testimonies) MayShorten(finalLength cluster.Sequence, sources Sources) bool {
	isAuthoritative := func(response rpc.FenceResponse) bool { return response.Testimony == rpc.Authoritative }
	mayBeComplete := func(source rpc.JobSource) bool {
		report := source.Report
		return !report.Damaged && (report.Open || report.Info.Form != cluster.Replica || report.End >= finalLength)
	}
	return slices.ContainsFunc(slices.Concat(t[0][:], t[1][:]), isAuthoritative) ||
		!slices.ContainsFunc(slices.Concat(sources[0], sources[1]), mayBeComplete)
}

// GetRepairLength returns the length to which a volume without a final length is re-replicated. Once no original
// testifies, the copies of earlier repairs give it.
func (t Testimonies) GetRepairLength(sources Sources) cluster.Sequence {
	longest := t.getLongestCount()
	if longest > 0 {
		return longest
	}
	isRepairCopy := func(source rpc.JobSource) bool { return !source.Report.Info.Original && !source.Report.Damaged }
	for _, site := range sources {
		if index := slices.IndexFunc(site, isRepairCopy); index >= 0 {
			longest = max(longest, site[index].Report.End)
		}
	}
	return longest
}

// Need says whether a volume's originals have to be fenced.
type Need uint8

// The needs.
const (
	// NotNeeded also covers a link outage, which only suspends a volume.
	NotNeeded Need = iota
	// NeededUnlessResolved leaves time for the writer's final length or a store's report, which may be under way.
	NeededUnlessResolved
	NeededNow
)

// Situation is what the leader knows about a volume beyond its record.
type Situation struct {
	// IsWriterGone is set if the writer was in this site and its process is replaced, down or removed.
	IsWriterGone bool
	// IsReachable and IsDraining describe the disks of this site.
	IsReachable, IsDraining func(cluster.DiskID) bool
	// IsOverdue is set if the volume has been open for too long, or an administrator has asked to seal it.
	IsOverdue bool
	// HasRepairFailed is set if the last job for the volume failed.
	HasRepairFailed bool
}

// AssessVolume decides whether to run seal recovery. Running it is always safe, but ends the volume's appends.
func AssessVolume(volume *state.Volume, situation Situation) Need {
	if volume.Sealed {
		return assessSealedVolume(volume, situation)
	}
	if situation.IsWriterGone || situation.IsOverdue {
		return NeededNow
	}
	openCount := 0
	for _, stored := range volume.Copies {
		if stored.Open && situation.IsReachable(stored.Disk) && !situation.IsDraining(stored.Disk) {
			openCount++
		}
	}
	if openCount < cluster.ReplicasPerSite {
		return NeededUnlessResolved
	}
	return NotNeeded
}

func assessSealedVolume(volume *state.Volume, situation Situation) Need {
	hasCompleteCopy := false
	for _, stored := range volume.Copies {
		if stored.Open && situation.IsReachable(stored.Disk) {
			return NeededUnlessResolved // an original that was never created is never reported
		}
		hasCompleteCopy = hasCompleteCopy || volume.IsComplete(stored) && situation.IsReachable(stored.Disk)
	}
	// The final length may include unacknowledged needles that only a lost original had. The others give a lower one.
	if situation.HasRepairFailed && !hasCompleteCopy {
		return NeededUnlessResolved
	}
	return NotNeeded
}

// GetDeadline returns when an open volume becomes overdue.
func GetDeadline(volume *state.Volume, maxOpenDuration time.Duration) time.Time {
	return time.Unix(volume.Volume.CreatedUnix+1, 0).Add(maxOpenDuration)
}
