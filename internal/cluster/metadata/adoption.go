package metadata

import "github.com/mipic/haystore/internal/cluster"

const allWriteReplicas WriteReplicaSet = 1<<(2*cluster.ReplicasPerSite) - 1

// NewAdoptedVolume returns the record of a volume that is known only from closed shards.
func NewAdoptedVolume(id cluster.VolumeID, salt, expiresUnix uint32, length cluster.Sequence) VolumeSyncRecord {
	return VolumeSyncRecord{Volume: cluster.Volume{ID: id, Salt: salt, ExpiresUnix: expiresUnix}, Sealed: true, FinalLength: length}
}

// IsAdopted reports whether the record comes from NewAdoptedVolume, and so names no writer and no write replica.
func (f VolumeSyncRecord) IsAdopted() bool {
	return f.Sealed && f.Volume == cluster.Volume{ID: f.Volume.ID, Salt: f.Volume.Salt, ExpiresUnix: f.Volume.ExpiresUnix}
}

// CompleteFrom returns an adopted record with what another record of the volume knows of its creation.
func (f VolumeSyncRecord) CompleteFrom(other VolumeSyncRecord) VolumeSyncRecord {
	if f.IsAdopted() && !other.IsAdopted() && !f.IsSummary && !other.IsSummary {
		if f.Volume, f.Spare = other.Volume, other.Spare; !f.IsExact {
			f.Unanswered = allWriteReplicas
		}
	}
	return f
}
