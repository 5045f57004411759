package directory

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// checkUnansweredReplicas fails if one of the disks has a write replica for whose count one of the unconfirmed volumes waits.
// All other write replicas have restarted or are silent then, and may have come from old disks.
func (l *leader) checkUnansweredReplicas(subject string, disks []cluster.DiskID, unconfirmed []cluster.VolumeID) error {
	site := l.options.Endpoint.Site
	for _, id := range unconfirmed {
		volume, err := l.state.GetVolume(id)
		if err != nil {
			return err
		}
		for index, writeReplica := range volume.Volume.ListWriteReplicas(site) {
			if slices.Contains(disks, writeReplica.Disk) && (!volume.Sealed || volume.Unanswered&metadata.NewWriteReplicaSet(site, index) != 0) {
				return errcode.Errorf(errcode.Conflict, "%s may hold the last copy of the newest objects of volume %s; bring it back, or give that data up with --force", subject, id)
			}
		}
	}
	return nil
}
