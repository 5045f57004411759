package metadata

import "github.com/mipic/haystore/internal/cluster"

// NewAdoptedVolume returns the record of a volume that is known only from closed shards.
func NewAdoptedVolume(id cluster.VolumeID, salt, expiresUnix uint32, length cluster.Sequence) VolumeSyncRecord {
	return VolumeSyncRecord{Volume: cluster.Volume{ID: id, Salt: salt, ExpiresUnix: expiresUnix}, Sealed: true, FinalLength: length}
}

// IsAdopted reports whether the record comes from NewAdoptedVolume, and so names no writer node and no write replica.
func (r VolumeSyncRecord) IsAdopted() bool {
	return r.Sealed && r.Volume == cluster.Volume{ID: r.Volume.ID, Salt: r.Volume.Salt, ExpiresUnix: r.Volume.ExpiresUnix, StoredWriter: r.Volume.StoredWriter}
}

// CompleteFrom returns an adopted record with what another record of the volume knows of its creation.
func (r VolumeSyncRecord) CompleteFrom(other VolumeSyncRecord) VolumeSyncRecord {
	if r.IsAdopted() && !other.IsAdopted() && !r.IsSummary && !other.IsSummary {
		if r.Volume, r.Spare = other.Volume, other.Spare; !r.IsExact {
			for site := range cluster.Site(2) {
				for index := range r.Volume.CountWriteReplicas(site) {
					r.Unanswered |= NewWriteReplicaSet(site, index)
				}
			}
		}
	}
	return r
}
