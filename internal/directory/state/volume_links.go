package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// NewVolumeLink returns the link which says that earlier has attempts that needles of successor supersede. There is one for each pair
// of volumes, however many uploads were hedged.
func NewVolumeLink(successor cluster.VolumeID, earlier cluster.Volume) metadata.CopyLink {
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: earlier.ID}, MediaCode: 1, ExpiresUnix: earlier.ExpiresUnix}
	return metadata.CopyLink{Object: cluster.NeedleKey{Volume: successor}.WithFlag(cluster.VolumeLink), CopyID: id.FormatUnsigned()}
}

// ListLinkedVolumes returns the volumes that NewVolumeLink has linked to successor.
func (v View) ListLinkedVolumes(successor cluster.VolumeID) (volumes []cluster.VolumeID, _ error) {
	links, err := v.ListCopyLinks(successor, roaring.BitmapOf(uint32(cluster.VolumeLink)))
	for _, link := range links {
		id, err := objectid.Parse(link.CopyID)
		if err != nil {
			return nil, err
		}
		volumes = append(volumes, id.Needle.Volume)
	}
	return volumes, err
}

// HasAllVolumeLinks reports whether this directory allocated the volume under cluster version 4, and has lost no state since.
func (m Meta) HasAllVolumeLinks(id cluster.VolumeID) bool {
	return id.GetIncarnation() == m.Incarnation && m.FirstLinkedVolume.GetIncarnation() == m.Incarnation && id >= m.FirstLinkedVolume
}

// trackVolumeLinks is called for each volume that enters the state.
func (t *transaction) trackVolumeLinks(record metadata.VolumeSyncRecord) {
	id, hasFirst := record.Volume.ID, t.meta.FirstLinkedVolume.GetIncarnation() == t.meta.Incarnation
	// An adoption reveals lost state, and a volume without StoredWriter was requested under version 3.
	switch isLinked := !record.IsAdopted() && record.Volume.StoredWriter != 0; {
	case id.GetIncarnation() != t.meta.Incarnation:
	case isLinked && !hasFirst:
		t.meta.FirstLinkedVolume = id
	case !isLinked && hasFirst:
		t.meta.FirstLinkedVolume = cluster.NewVolumeID(t.meta.Incarnation, t.meta.VolumeCounter)
	}
}
