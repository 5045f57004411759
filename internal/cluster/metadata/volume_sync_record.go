// Package metadata has the records that processes both store and exchange. A change to one is a change of a stored format.
package metadata

import (
	"github.com/mipic/haystore/internal/cluster"
)

// WriteReplicaSet has one bit for each element of cluster.Volume.WriteReplicas.
type WriteReplicaSet uint8

// NewWriteReplicaSet returns the set with one write replica.
func NewWriteReplicaSet(site cluster.Site, index int) WriteReplicaSet {
	return 1 << (int(site)*cluster.ReplicasPerSite + index)
}

// Merge returns what follows from two sync records about one volume. It is commutative, associative and idempotent.
// Every exact length covers all acknowledged needles, so the least one does. A provisional length only says that its
// needles were seen, so the greatest one counts.
func (f VolumeSyncRecord) Merge(other VolumeSyncRecord) VolumeSyncRecord {
	switch {
	case !other.Sealed || f.IsExact && !other.IsExact:
	case !f.Sealed || other.IsExact && !f.IsExact:
		f.Sealed, f.IsExact, f.FinalLength, f.Unanswered = true, other.IsExact, other.FinalLength, other.Unanswered
	case f.IsExact:
		f.FinalLength = min(f.FinalLength, other.FinalLength)
	default:
		f.FinalLength, f.Unanswered = max(f.FinalLength, other.FinalLength), f.Unanswered&other.Unanswered
	}
	if f.MinLength = max(f.MinLength, other.MinLength); f.Sealed {
		f.FinalLength = max(f.FinalLength, f.MinLength)
	}
	if other.LossEpoch > f.LossEpoch {
		f.Unacknowledged, f.AcceptedLoss, f.LossEpoch = other.Unacknowledged, other.AcceptedLoss, other.LossEpoch
	} else if other.LossEpoch == f.LossEpoch {
		f.Unacknowledged, f.AcceptedLoss = f.Unacknowledged.Union(other.Unacknowledged), f.AcceptedLoss.Union(other.AcceptedLoss)
	}
	// An expired volume has no needle to keep.
	if f.ExpiryVotes |= other.ExpiryVotes; f.IsExpired() {
		f.Sealed, f.IsExact, f.FinalLength, f.MinLength, f.Unanswered = true, true, 0, 0, 0
	}
	return f
}

// IsSameVolume is false if a rolled-back directory has issued the ID of the two records twice.
func (f VolumeSyncRecord) IsSameVolume(other VolumeSyncRecord) bool {
	if f.IsSummary || other.IsSummary {
		return f.Volume.Salt == other.Volume.Salt && f.Volume.WriterProcess == other.Volume.WriterProcess
	}
	return f.Volume == other.Volume
}

// HasExpiryVote reports whether a site has seen the volume's expiry pass.
func (f VolumeSyncRecord) HasExpiryVote(site cluster.Site) bool { return f.ExpiryVotes&(1<<site) != 0 }

// IsExpired reports whether both sites have.
func (f VolumeSyncRecord) IsExpired() bool {
	return f.Volume.ExpiresUnix != 0 && f.HasExpiryVote(cluster.SiteA) && f.HasExpiryVote(cluster.SiteB)
}

// IsLengthConfirmed reports whether the length is exact, or every write replica has answered or was given up.
func (f VolumeSyncRecord) IsLengthConfirmed() bool { return f.Sealed && f.Unanswered == 0 }

// ListUnansweredNodes returns the nodes on which the write replicas in Unanswered were created.
func (f VolumeSyncRecord) ListUnansweredNodes() (names []string) {
	for site, writeReplicas := range f.Volume.WriteReplicas {
		for index, writeReplica := range writeReplicas {
			if f.Unanswered&NewWriteReplicaSet(cluster.Site(site), index) != 0 {
				names = append(names, writeReplica.Node)
			}
		}
	}
	return names
}
