package directory

import (
	"math"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// measureKeptFragments sums the fragments on disk for which planner.FindNeedleAwaitingDecode finds a needle, and returns
// the last such needle. It reads the records of at most volumeLimit volumes.
func measureKeptFragments(view state.View, disk cluster.DiskID, volumeLimit int) (usage protocol.Usage, needle cluster.NeedleKey, _ error) {
	ids, err := view.ListDiskVolumeIDs(disk, 0, volumeLimit)
	if err != nil {
		return usage, needle, err
	}
	for _, id := range ids {
		volume, err := view.GetVolume(id)
		if err != nil {
			return usage, needle, err
		} else if volume == nil || volume.AcceptedLoss.IsZero() {
			continue
		}
		tombstones, err := view.GetTombstones(id, 0)
		if err != nil {
			return usage, needle, err
		}
		for _, stored := range volume.Shards {
			if key, isFound := planner.FindNeedleAwaitingDecode(volume, tombstones, stored); isFound && stored.Disk == disk {
				usage.ShardCount, usage.StoredBytes, needle = usage.ShardCount+1, usage.StoredBytes+stored.SizeBytes, key
			}
		}
	}
	return usage, needle, nil
}

// checkNoKeptFragments fails if one of disks has a fragment that may decode a needle whose loss is accepted.
func (l *leader) checkNoKeptFragments(subject string, disks []cluster.DiskID) error {
	return l.state.View(func(view state.View) error {
		for _, disk := range disks {
			if usage, needle, err := measureKeptFragments(view, disk, math.MaxInt); err != nil {
				return err
			} else if usage.ShardCount > 0 {
				return errcode.Errorf(errcode.Conflict, "%s has a fragment that may still decode the lost needle %s: start the stripe's other holders, "+
					"delete that object, or give it up with --force", subject, needle)
			}
		}
		return nil
	})
}
