// Package attempts discards the appends that got no ID. See journal/decisions/gateway/last-attempt-wins.md.
package attempts

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const maxConcurrentVolumes = 16

// Discarder lasts for one term of a leader.
type Discarder struct {
	Term    context.Context
	State   *replicated.State
	Client  *rpc.Client
	Logger  *slog.Logger
	GetDisk func(cluster.DiskID) fleet.Disk
	// FindPurgeBlocker describes a file of the volume that no store can be asked about, or returns "".
	FindPurgeBlocker func(state.View, *state.Volume) (string, error)

	// commitMutex is held during a commit, so the requests that arrive meanwhile share the next.
	commitMutex sync.Mutex
	mutex       sync.Mutex
	next        *commit
	deliveries  deliveryTimes
}

// commit is one command. commitMutex guards isDone and err.
type commit struct {
	needles []cluster.NeedleKey
	links   []metadata.CopyLink
	isDone  bool
	err     error
}

// DiscardAttempts serves protocol.DiscardAttempts.
func (d *Discarder) DiscardAttempts(ctx context.Context, request []protocol.LosingAttempt) ([]protocol.AttemptOutcome, error) {
	if len(request) > protocol.MaxAttemptBatch || slices.ContainsFunc(request, func(losing protocol.LosingAttempt) bool { return losing.Attempt.Key.Sequence >= cluster.MaxNeedleCount }) {
		return nil, errcode.Errorf(errcode.Invalid, "expected at most %d attempts, with sequence numbers below %d", protocol.MaxAttemptBatch, cluster.MaxNeedleCount)
	}
	if _, err := d.State.AwaitImportedBarrier(ctx); err != nil {
		return nil, err
	}
	indexesByVolume, outcomes := map[cluster.VolumeID][]int{}, make([]protocol.AttemptOutcome, len(request))
	for index, losing := range request {
		indexesByVolume[losing.Attempt.Key.Volume] = append(indexesByVolume[losing.Attempt.Key.Volume], index)
	}
	var volumes errgroup.Group
	volumes.SetLimit(maxConcurrentVolumes)
	for _, id := range slices.Sorted(maps.Keys(indexesByVolume)) {
		volumes.Go(func() error { return d.discardInVolume(ctx, id, request, indexesByVolume[id], outcomes) })
	}
	return outcomes, volumes.Wait()
}

// discardInVolume fills outcomes at indexes, which select the attempts of request in one volume.
func (d *Discarder) discardInVolume(ctx context.Context, id cluster.VolumeID, request []protocol.LosingAttempt, indexes []int, outcomes []protocol.AttemptOutcome) error {
	record, err := d.readRecord(id)
	if err != nil {
		return err
	}
	var unverified []needle.Attempt
	var successors []cluster.VolumeID
	for _, index := range indexes {
		awaitsSettlement := request[index].SuccessorVolume != 0 && record.Tombstones.Contains(uint32(request[index].Attempt.Key.Sequence))
		if outcomes[index] = record.DecideAttempt(request[index]); outcomes[index] == protocol.AttemptUnverified || awaitsSettlement {
			unverified = append(unverified, request[index].Attempt)
		}
		if successor := request[index].SuccessorVolume; successor != 0 && !slices.Contains(successors, successor) {
			successors = append(successors, successor)
		}
	}
	checked := d.checkWithStores(ctx, record.Volume, unverified)
	var needles []cluster.NeedleKey
	for _, index := range indexes {
		attempt := request[index].Attempt
		if outcomes[index] = max(outcomes[index], checked[attempt]); outcomes[index] == protocol.AttemptKept {
			// In the other site the writer's count can overtake its tombstone, because pushes are concurrent.
			if checked[attempt] == protocol.AttemptKept || id.GetIncarnation().GetSite() == d.State.GetMeta().Incarnation.GetSite() {
				d.Logger.Error("a needle that may be acknowledged is kept; its writer has resumed from a snapshot of its memory", "needle", attempt.Key, "node", record.Volume.Volume.WriterNode)
			}
		} else if outcomes[index] == protocol.AttemptDiscarded && record.NeedsTombstone(request[index]) {
			needles = append(needles, attempt.Key, attempt.Key.WithFlag(cluster.DiscardMark))
		} else if record.IsAbsent {
			outcomes[index] = protocol.AttemptSettled
		}
		if outcomes[index] == protocol.AttemptDiscarded && d.isSettledWithoutStore(record.Volume, request[index], time.Now()) {
			outcomes[index] = protocol.AttemptSettled
		}
	}
	links, err := d.listMissingLinks(successors, record.Volume)
	if err != nil || len(needles)+len(links) == 0 {
		return err
	}
	return d.commitChanges(needles, links)
}

// isSettledWithoutStore reports whether no store of this site is expected to confirm the tombstone of a discarded attempt.
func (d *Discarder) isSettledWithoutStore(volume *state.Volume, losing protocol.LosingAttempt, now time.Time) bool {
	return losing.SuccessorVolume != 0 && (len(volume.Shards) == 0 || d.deliveries.hasTimedOut(losing.Attempt.Key, now))
}

func (d *Discarder) readRecord(id cluster.VolumeID) (record VolumeRecord, err error) {
	err = d.State.View(func(view state.View) error {
		volume, volumeErr := view.GetVolume(id)
		tombstones, err := view.GetTombstones(id, 0)
		if volume == nil {
			volume = &state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: id}}}
		}
		if record = (VolumeRecord{Volume: volume, Tombstones: tombstones}); volumeErr != nil || err != nil || len(volume.Shards) > 0 {
			return errors.Join(volumeErr, err)
		}
		blocker, err := d.FindPurgeBlocker(view, volume)
		record.IsAbsent = blocker == ""
		return err
	})
	return record, err
}

func (d *Discarder) listMissingLinks(successors []cluster.VolumeID, earlier *state.Volume) (links []metadata.CopyLink, err error) {
	err = d.State.View(func(view state.View) error {
		for _, successor := range successors {
			linked, err := view.ListLinkedVolumes(successor)
			if err != nil {
				return err
			}
			if !slices.Contains(linked, earlier.Volume.ID) {
				links = append(links, state.NewVolumeLink(successor, earlier.Volume))
			}
		}
		return nil
	})
	return links, err
}

func (d *Discarder) commitChanges(needles []cluster.NeedleKey, links []metadata.CopyLink) error {
	d.mutex.Lock()
	if d.next == nil {
		d.next = &commit{}
	}
	joined := d.next
	joined.needles, joined.links = append(joined.needles, needles...), append(joined.links, links...)
	d.mutex.Unlock()

	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if !joined.isDone {
		d.mutex.Lock()
		d.next = nil
		d.mutex.Unlock()
		command := state.NewDeleteNeedles(joined.needles)
		command.CopyLinks = joined.links
		_, joined.err = d.State.Propose(d.Term, command)
		joined.isDone = true
	}
	return joined.err
}

// CheckTornTail serves protocol.CheckTornTail.
func (d *Discarder) CheckTornTail(ctx context.Context, first cluster.NeedleKey) (bool, error) {
	if _, err := d.State.AwaitImportedBarrier(ctx); err != nil {
		return false, err
	}
	record, err := d.readRecord(first.Volume)
	if err != nil || !record.Volume.IsLengthConfirmed() {
		return false, err
	}
	live := roaring.New()
	live.AddRange(uint64(first.Sequence), uint64(record.Volume.FinalLength))
	live.AndNot(record.Tombstones)
	return live.IsEmpty(), nil
}
