package outcomes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// clockMarginSeconds exceeds the usual difference between two leaders' clocks.
const clockMarginSeconds = 600

// blockedVolume is a volume with the reason why it is still unexamined.
type blockedVolume struct {
	state.UnexaminedVolume
	cause error
}

// examineVolumes asks the stores of the unexamined volumes for unrecorded needles, and returns the volumes that remain.
func (r *Recorder) examineVolumes(ctx context.Context) (blocked []blockedVolume, _ error) {
	var volumes []state.UnexaminedVolume
	err := r.State.View(func(view state.View) (err error) {
		volumes, err = view.ListUnexaminedVolumes()
		return err
	})
	causes := make([]error, len(volumes))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentVolumes)
	for index, volume := range volumes {
		checks.Go(func() error {
			causes[index] = r.examineVolume(ctx, volume)
			return nil
		})
	}
	err = errors.Join(err, checks.Wait())
	var examined []cluster.VolumeID
	for index, volume := range volumes {
		if causes[index] == nil {
			examined = append(examined, volume.ID)
		} else {
			blocked = append(blocked, blockedVolume{volume, causes[index]})
		}
	}
	for batch := range slices.Chunk(examined, protocol.MaxOutcomeBatch) {
		_, _ = r.State.Propose(ctx, state.MarkVolumesExamined{Volumes: batch}) // after a failure, the next pass examines them again
	}
	return blocked, err
}

// absentDiskError means that a write replica's store cannot be asked.
type absentDiskError struct{ error }

// examineVolume returns nil if no write replica in this site can have an unrecorded needle. That is known of an absent one if the writer
// has reported all its appends. It is also known of the writer's own, if the others have recorded all that they received.
func (r *Recorder) examineVolume(ctx context.Context, unexamined state.UnexaminedVolume) error {
	volume, err := r.readVolume(unexamined.ID)
	if err != nil {
		return err
	}
	var ownReplicaErr error
	areOthersWitnesses := true
	for _, replica := range unexamined.WriteReplicas {
		isWitness, err := r.examineWriteReplica(ctx, unexamined.ID, replica)
		switch _, isAbsent := errors.AsType[absentDiskError](err); {
		case err == nil:
			areOthersWitnesses = areOthersWitnesses && isWitness
		case !isAbsent || volume == nil:
			return err
		case volume.HasWriterReportedAll():
		case volume.Volume.DefersOwnReplica && replica.Process == volume.Volume.WriterProcess:
			ownReplicaErr = err
		default:
			return err
		}
	}
	if areOthersWitnesses {
		return nil
	}
	return ownReplicaErr
}

// examineWriteReplica returns nil if the replica's disk has no unrecorded needle of the volume, or is destroyed. isWitness means
// that its process has run since the volume's creation, and has received no unrecorded needle either.
func (r *Recorder) examineWriteReplica(ctx context.Context, id cluster.VolumeID, replica cluster.WriteReplica) (isWitness bool, _ error) {
	var owner state.Node
	var hasOwner, isRegistered bool
	r.State.ReadTopology(func(topology *replicated.Topology) {
		owner, hasOwner = topology.FindOwner(replica.Disk)
		disk, isKnown := topology.Disks[replica.Disk]
		isRegistered = isKnown && !disk.Abandoned
	})
	site := r.State.GetMeta().Incarnation.GetSite()
	errAbsent := absentDiskError{fmt.Errorf("disk %s of node %s may have an unfinished append: start the node, or remove the disk, destroy it and run \"admin confirm-destroyed %[2]s --only-site %s\"",
		replica.Disk, replica.Node, site)}
	if !isRegistered {
		return false, r.State.View(func(view state.View) error {
			departed, err := view.SelectDepartedDisks(site, []cluster.DiskID{replica.Disk})
			if len(departed) > 0 && !departed[0].IsDestroyed {
				return errAbsent
			}
			return err
		})
	}
	if !hasOwner || owner.Health == cluster.Down {
		return false, errAbsent
	}
	volume, err := r.readVolume(id)
	if err != nil || volume == nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	fenced, err := rpc.Call(ctx, r.Client, owner.Node.Endpoint, protocol.FenceShard, protocol.FenceRequest{Volume: id, WriteReplica: replica})
	if err != nil || fenced.LengthSource == protocol.DiskAbsent {
		return false, errAbsent
	}
	tail := roaring.BitmapOf(cluster.MaxNeedleCount - 1) // a store reports that one for a torn append, which the count omits
	if volume.IsExact {
		tail.AddRange(uint64(volume.GetUnrecordedTailStart()), cluster.MaxNeedleCount)
	}
	stored, err := rpc.Call(ctx, r.Client, owner.Node.Endpoint, protocol.FindStoredNeedles, protocol.FindStoredNeedlesRequest{Volume: id, Needles: metadata.NewNeedleSet(tail)})
	// An authoritative count outlasts the file, and the tail of a removed shard is never recorded.
	isRemoved := volume.IsExact && fenced.LengthSource == protocol.Authoritative &&
		!slices.ContainsFunc(volume.Shards, func(shard state.Shard) bool { return shard.ID == replica.Shard })
	if err != nil || !isRemoved && fenced.NeedleCount > volume.GetUnrecordedTailStart() || !stored.Needles.IsZero() {
		return false, fmt.Errorf("the last appends to volume %s on node %s are still unread: try again", id, owner.Node.Name)
	}
	return fenced.LengthSource == protocol.Authoritative && fenced.NeedleCount+fenced.UnconfirmedCount <= volume.GetUnrecordedTailStart(), nil
}

// listPossibleRepeats returns those of volumes that may have an upload from after the creation of a blocked volume.
func (r *Recorder) listPossibleRepeats(volumes []cluster.VolumeID, blocked []blockedVolume) (repeats protocol.PossibleRepeats, _ error) {
	if len(blocked) == 0 {
		return repeats, nil
	}
	oldest := slices.MinFunc(blocked, func(left, right blockedVolume) int { return cmp.Compare(left.CreatedUnix, right.CreatedUnix) })
	for _, id := range volumes {
		volume, err := r.readVolume(id)
		if err != nil {
			return repeats, err
		}
		if volume == nil || !volume.Sealed || r.State.GetMeta().CorrectBackdating(volume.SealedUnix)+clockMarginSeconds >= oldest.CreatedUnix {
			repeats.Volumes, repeats.Blocker = append(repeats.Volumes, id), oldest.cause.Error()
		}
	}
	return repeats, nil
}
