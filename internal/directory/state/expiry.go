package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// VoteForExpiry records that most clocks of this site have passed a volume's expiry. With the other site's vote, the
// volume gets the exact length 0.
type VoteForExpiry struct {
	Volume cluster.VolumeID `cbor:"Volume"`
}

func (c VoteForExpiry) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err == nil {
		vote := metadata.VolumeSyncRecord{ExpiryVotes: 1 << t.meta.Incarnation.GetSite()}
		t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) { volume.MergeSyncRecord(vote, t.nowUnix) })
	}
	return err
}
