// Package metadata has the records that processes both store and exchange. A change to one is a change of a stored format.
package metadata

import (
	"github.com/mipic/haystore/internal/cluster"
)

// WriteReplicaSet has one bit for each write replica: bits 0 to 3 for cluster.Volume.WriteReplicas, and 4 and 5 for ThirdReplicas.
type WriteReplicaSet uint8

// NewWriteReplicaSet returns the set with one write replica.
func NewWriteReplicaSet(site cluster.Site, index int) WriteReplicaSet {
	if index == cluster.ReplicasPerSite {
		return 1 << (2*cluster.ReplicasPerSite + site)
	}
	return 1 << (int(site)*cluster.ReplicasPerSite + index)
}

// Merge returns what follows from two sync records about one volume. It is commutative, associative and idempotent.
// Every exact length covers all acknowledged needles, so the least one does. A provisional length only says that its
// needles were seen, so the greatest one counts.
func (r VolumeSyncRecord) Merge(other VolumeSyncRecord) VolumeSyncRecord {
	switch {
	case !other.Sealed || r.IsExact && !other.IsExact:
	case !r.Sealed || other.IsExact && !r.IsExact:
		r.Sealed, r.IsExact, r.FinalLength, r.Unanswered = true, other.IsExact, other.FinalLength, other.Unanswered
	case r.IsExact:
		r.FinalLength = min(r.FinalLength, other.FinalLength)
	default:
		r.FinalLength, r.Unanswered = max(r.FinalLength, other.FinalLength), r.Unanswered&other.Unanswered
	}
	if r.MinLength = max(r.MinLength, other.MinLength); r.Sealed {
		r.FinalLength = max(r.FinalLength, r.MinLength)
	}
	r.TracksOutcomes, r.SettledCount = r.TracksOutcomes || other.TracksOutcomes, max(r.SettledCount, other.SettledCount)
	r.ReportedCount = max(r.ReportedCount, other.ReportedCount)
	r.MayHaveTail = r.MayHaveTail || other.MayHaveTail
	r.HasSentCount, r.SentCount = r.HasSentCount || other.HasSentCount, max(r.SentCount, other.SentCount)
	if other.LossEpoch > r.LossEpoch {
		r.Unacknowledged, r.AcceptedLoss, r.LossEpoch = other.Unacknowledged, other.AcceptedLoss, other.LossEpoch
	} else if other.LossEpoch == r.LossEpoch {
		r.Unacknowledged, r.AcceptedLoss = r.Unacknowledged.Union(other.Unacknowledged), r.AcceptedLoss.Union(other.AcceptedLoss)
	}
	// An expired volume has no needle to keep.
	if r.ExpiryVotes |= other.ExpiryVotes; r.IsExpired() {
		r.Sealed, r.IsExact, r.FinalLength, r.MinLength, r.Unanswered = true, true, 0, 0, 0
	}
	if r.Tail = max(r.Tail, other.Tail); r.IsExact {
		r.Tail = TailUnassessed
	}
	return r
}

// IsSameVolume is false if a rolled-back directory has issued the ID of the two records twice.
func (r VolumeSyncRecord) IsSameVolume(other VolumeSyncRecord) bool {
	if r.IsSummary || other.IsSummary {
		return r.Volume.Salt == other.Volume.Salt && r.Volume.WriterProcess == other.Volume.WriterProcess
	}
	return r.Volume == other.Volume
}

// HasWriterReportedAll reports whether the writer has closed the volume, and has reported the outcome of each of its appends.
func (r VolumeSyncRecord) HasWriterReportedAll() bool {
	return r.HasSentCount && r.ReportedCount >= r.SentCount
}

// HasExpiryVote reports whether a site has seen the volume's expiry pass.
func (r VolumeSyncRecord) HasExpiryVote(site cluster.Site) bool { return r.ExpiryVotes&(1<<site) != 0 }

// IsExpired reports whether both sites have.
func (r VolumeSyncRecord) IsExpired() bool {
	return r.Volume.ExpiresUnix != 0 && r.HasExpiryVote(cluster.SiteA) && r.HasExpiryVote(cluster.SiteB)
}

// TailState says whether needles beyond a provisional length may have been acknowledged. The greater one wins a merge.
type TailState uint8

// The states.
const (
	TailUnassessed TailState = iota
	// TailUnverified means that the length rests only on disks, which may all be old.
	TailUnverified
	// TailVerified means that it covers the count of a process that has run since the volume's creation, or that an
	// operator has confirmed the disks.
	TailVerified
)

// HasUnverifiedTail is false once an operator has accepted the length.
func (r VolumeSyncRecord) HasUnverifiedTail() bool {
	return r.Tail == TailUnverified && !r.AcceptedLoss.ToBitmap().Contains(uint32(r.FinalLength))
}

// IsLengthConfirmed reports whether the length is exact, or every write replica has answered or was given up.
func (r VolumeSyncRecord) IsLengthConfirmed() bool { return r.Sealed && r.Unanswered == 0 }

// ListUnansweredNodes returns the nodes on which the write replicas in Unanswered were created.
func (r VolumeSyncRecord) ListUnansweredNodes() (names []string) {
	for site := range cluster.Site(2) {
		for index, writeReplica := range r.Volume.ListWriteReplicas(site) {
			if r.Unanswered&NewWriteReplicaSet(site, index) != 0 {
				names = append(names, writeReplica.Node)
			}
		}
	}
	return names
}
