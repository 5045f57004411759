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

// minRestartedCount is how many originals have to testify if all have restarted, and the others are lost. It
// limits the trust in verdicts of loss, since a disk that was taken for replaced may return.
const minRestartedCount = 3

// Testimonies parallels cluster.Volume.Originals. An original that did not answer has the zero value.
type Testimonies [2][cluster.ReplicasPerSite]rpc.FenceResponse

// Records has what each site's directory knows of the volume. A site that did not answer has the zero value.
type Records [2]rpc.DescribeVolumeResponse

func (r Records) listCopies() []rpc.CopyReport {
	reports := slices.Concat(r[0].Detached, r[1].Detached)
	for _, source := range slices.Concat(r[0].Sources, r[1].Sources) {
		reports = append(reports, source.Report)
	}
	return reports
}

// DecideFinalLength returns a length that covers every acknowledged needle, if the testimonies prove one. Among
// authoritative counts it takes the least, so that few originals end up shorter than the volume. Restarted originals
// may all have been rolled back, so they prove nothing while another one may be intact and has not answered.
func (t Testimonies) DecideFinalLength(records Records) (length cluster.Sequence, isFinal bool) {
	restartedCount, isAnyAwaited := 0, false
	for site, responses := range t {
		for index, response := range responses {
			switch {
			case response.Testimony == rpc.NoTestimony:
				isAnyAwaited = isAnyAwaited || !records[site].IsLost[index]
			case response.Testimony == rpc.Restarted:
				restartedCount++
			case !isFinal || response.NeedleCount < length:
				length, isFinal = response.NeedleCount, true
			}
		}
	}
	if !isFinal && restartedCount >= minRestartedCount && !isAnyAwaited {
		return t.FindLongestLength(records)
	}
	return length, isFinal
}

// FindLongestLength returns the most needles that an original testifies to or that a job has copied. A volume without
// a final length is re-replicated to that length, which is zero if its files seem never to have been created.
func (t Testimonies) FindLongestLength(records Records) (longest cluster.Sequence, isFound bool) {
	absentCount := 0
	for _, response := range slices.Concat(t[0][:], t[1][:]) {
		if response.Testimony != rpc.NoTestimony {
			longest, isFound = max(longest, response.NeedleCount), true
		} else if response.IsAbsent {
			absentCount++
		}
	}
	for _, report := range records.listCopies() {
		if !report.Info.Original && !report.Damaged {
			longest, isFound = max(longest, report.End, report.Info.Stripe.Bounds[cluster.DataFragments]), true
		}
	}
	return longest, isFound || absentCount >= minRestartedCount
}

// ListSilentNodes returns the nodes that the originals without a testimony were created on.
func (t Testimonies) ListSilentNodes(volume cluster.Volume) (names []string) {
	for site, responses := range t {
		for index, response := range responses {
			if response.Testimony == rpc.NoTestimony {
				names = append(names, volume.Originals[site][index].Node)
			}
		}
	}
	return names
}

// ProveUnwritten reports whether no needle of the volume exists anywhere, as after a power loss between its
// allocation and the creation of its files. Sealing it empty then loses nothing. An original's disk that lacks the
// file counts like a restarted original without needles, provided that no copy is recorded with any.
func (t Testimonies) ProveUnwritten(records Records) bool {
	for site, responses := range t {
		for index, response := range responses {
			if response.IsAbsent {
				t[site][index].Testimony = rpc.Restarted
			}
		}
	}
	length, isFinal := t.DecideFinalLength(records)
	wasWritten := func(report rpc.CopyReport) bool { return report.End > 0 }
	return isFinal && length == 0 && !slices.ContainsFunc(records.listCopies(), wasWritten)
}

// MayShorten reports whether the testimonies may lower a final length. Originals that have restarted may all have
// been rolled back, so they do not override a copy that is recorded with every needle and is merely unreachable.
func (t Testimonies) MayShorten(finalLength cluster.Sequence, records Records) bool {
	isAuthoritative := func(response rpc.FenceResponse) bool { return response.Testimony == rpc.Authoritative }
	mayBeComplete := func(report rpc.CopyReport) bool {
		return !report.Damaged && (report.Open || report.Info.Form != cluster.Replica || report.End >= finalLength)
	}
	return slices.ContainsFunc(slices.Concat(t[0][:], t[1][:]), isAuthoritative) ||
		!slices.ContainsFunc(records.listCopies(), mayBeComplete)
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
