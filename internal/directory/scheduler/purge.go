package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxPurgesPerDisk applies to each priority. A purge uses one of its disks at a time, for a few seeks.
	maxPurgesPerDisk = 4
	// A rewrite is tried too after maxPurgeFailures consecutive failures, which outlast the detection of a dead store, or after
	// maxCorruptPurges if the last one met bad bytes.
	maxPurgeFailures = 7
	maxCorruptPurges = 2
	// purgeTimeout ends a call to a hung disk. The next attempt continues where this one stopped.
	purgeTimeout = 30 * time.Minute
	// The end of a purge wakes those of maxWakeupCandidates waiting volumes that can start. The others wait for purgeSlotTimeout.
	maxWakeupCandidates = 256
	purgeSlotTimeout    = 10 * time.Second
	// peakChecksPerDeadline has a purge that yields examined every 15 minutes by default.
	peakChecksPerDeadline = 2880
	purgePurpose          = "purge"
)

// purgeProgress is the part of an entry that concerns purges in place.
type purgeProgress struct {
	retryAt time.Time
	// attemptCount counts the consecutive purges that have failed or changed nothing.
	attemptCount int
}

type purgeSlot struct {
	disk     cluster.DiskID
	priority metadata.JobPriority
}

// purgeTable bounds the purges that run on each disk.
type purgeTable struct {
	slotCounts map[purgeSlot]int64
	waiting    map[cluster.VolumeID][]purgeSlot
}

func newPurgeTable() purgeTable {
	return purgeTable{slotCounts: map[purgeSlot]int64{}, waiting: map[cluster.VolumeID][]purgeSlot{}}
}

func listPurgeSlots(purge *planner.Purge) (slots []purgeSlot) {
	for _, stored := range slices.Concat(purge.Parity, purge.Data) {
		slots = append(slots, purgeSlot{stored.Disk, purge.Priority})
	}
	return slots
}

func (t purgeTable) hasCapacity(slots []purgeSlot) bool {
	return !slices.ContainsFunc(slots, func(slot purgeSlot) bool { return t.slotCounts[slot] >= maxPurgesPerDisk })
}

func (t purgeTable) addSlots(slots []purgeSlot, sign int64) {
	for _, slot := range slots {
		addToCounter(t.slotCounts, slot, sign)
	}
}

// ResumeErasure examines a volume that has erase marks. After an election, only the sweep would find it.
func (s *Scheduler) ResumeErasure(id cluster.VolumeID, tombstones *roaring.Bitmap) {
	if !state.ListEraseMarks(tombstones).IsEmpty() {
		s.inbox.recordEvent(func(e *events) { e.volumes = append(e.volumes, id) })
	}
}

// schedulePurge returns when to attempt the decision's purge, or zero if there is none.
func (s *Scheduler) schedulePurge(e *entry, assessed *assessment) time.Time {
	delete(s.purges.waiting, e.volume)
	switch {
	case assessed.Purge == nil || assessed.Volume.Job != nil:
		e.purge = purgeProgress{}
		return time.Time{}
	case assessed.Now.Before(e.purge.retryAt):
		return e.purge.retryAt
	case assessed.Now.Before(assessed.Purge.YieldsUntil) && s.options.Fleet.ShouldJobsYield():
		return planner.GetEarliest(assessed.Purge.YieldsUntil, assessed.Now.Add(max(assessed.Policy.EraseDeadline/peakChecksPerDeadline, time.Second)))
	}
	if slots := listPurgeSlots(assessed.Purge); !s.purges.hasCapacity(slots) {
		s.purges.waiting[e.volume] = slots
		return assessed.Now.Add(purgeSlotTimeout)
	}
	return assessed.Now
}

func (s *Scheduler) wakeWaitingPurges() {
	candidateCount := 0
	for id, slots := range s.purges.waiting {
		if s.purges.hasCapacity(slots) {
			delete(s.purges.waiting, id)
			s.scheduleEntry(s.getEntry(id), time.Now())
			s.purges.addSlots(slots, 1)
			defer s.purges.addSlots(slots, -1)
		}
		if candidateCount++; candidateCount == maxWakeupCandidates {
			return
		}
	}
}

func (s *Scheduler) startPurge(e *entry, assessed *assessment) {
	slots := listPurgeSlots(assessed.Purge)
	s.purges.addSlots(slots, 1)
	ctx, cancel := context.WithCancelCause(s.term)
	if !assessed.isRepairDue() {
		e.preemptJob = cancel
	}
	s.actions.Go(func() { cancel(s.watchPurge(ctx, slots)) })
	s.startAction(e, func() func() {
		hasProgress, err := s.runPurge(ctx, assessed)
		cancel(nil)
		return func() {
			s.purges.addSlots(slots, -1)
			s.wakeWaitingPurges()
			s.recordPurgeResult(e, hasProgress, err)
		}
	})
}

func (s *Scheduler) recordPurgeResult(e *entry, hasProgress bool, err error) {
	e.purge = purgeProgress{retryAt: time.Now().Add(getBackoff(e.purge.attemptCount, maxBackoff)), attemptCount: e.purge.attemptCount + 1}
	switch {
	case err == nil && hasProgress:
		e.purge = purgeProgress{}
		s.options.FinishedJobs.WithLabelValues(purgePurpose, "completed").Inc()
	case err != nil && s.term.Err() == nil:
		s.jobs.lastFailure = "purge of volume " + e.volume.String() + ": " + err.Error()
		s.options.FinishedJobs.WithLabelValues(purgePurpose, "failed").Inc()
		s.options.Logger.Warn("purge failed", "volume", e.volume, "failure_count", e.purge.attemptCount, "error", err)
	}
	e.history.CannotPatch = e.purge.attemptCount >= maxPurgeFailures || e.purge.attemptCount >= maxCorruptPurges && errcode.GetCode(err) == errcode.Corrupt
}

// watchPurge returns once a disk is down or the purge has timed out, or ctx ends.
func (s *Scheduler) watchPurge(ctx context.Context, slots []purgeSlot) error {
	for startedAt := time.Now(); ctx.Err() == nil && time.Since(startedAt) < purgeTimeout; wakeup.Sleep(ctx, jobWatchInterval) {
		for _, slot := range slots {
			if disk := s.options.Fleet.GetDisk(slot.disk); disk.Availability != planner.Available {
				return fmt.Errorf("disk %s of node %s is down", slot.disk, disk.Node)
			}
		}
	}
	return context.DeadlineExceeded
}

// runPurge patches the parity, then purges the other shards, and records those that have answered.
func (s *Scheduler) runPurge(ctx context.Context, assessed *assessment) (hasProgress bool, _ error) {
	purge := assessed.Purge
	command := assessed.NewPurgeRecord(purge)
	var mutex sync.Mutex
	// purgeShards returns the needles that each shard has purged.
	purgeShards := func(shards []state.Shard, needles *roaring.Bitmap, holders []cluster.Endpoint) (results []*roaring.Bitmap, err error) {
		encoded := metadata.NewNeedleSet(needles)
		err = s.callHolders(shards, func(stored state.Shard, disk fleet.Disk) error {
			request := protocol.PurgeShardRequest{Shard: assessed.getAddress(stored, disk), Needles: encoded, Priority: purge.Priority, Holders: holders}
			response, err := rpc.Call(ctx, s.options.Client, disk.Endpoint, protocol.PurgeShard, request)
			if err != nil {
				return err
			}
			purged := response.Purged.ToBitmap()
			result := state.PurgedShard{Shard: stored.GetKey(), Process: disk.Process, Purged: metadata.NewPurgeSummary(purged)}
			mutex.Lock()
			defer mutex.Unlock()
			results, command.Shards = append(results, purged), append(command.Shards, result)
			hasProgress = hasProgress || result.Purged != stored.Purged || stored.EraseMarkCount != command.EraseMarkCount
			return nil
		})
		return results, err
	}
	needles := assessed.ListNeedlesToPurge(purge)
	patched, err := purgeShards(purge.Parity, needles, s.listParitySources(assessed))
	if err == nil {
		if len(patched) > 0 {
			needles = roaring.FastAnd(patched...)
		}
		_, err = purgeShards(purge.Data, needles, nil)
	}
	if len(command.Shards) > 0 {
		_, proposeErr := s.options.State.Propose(s.term, command)
		err = errors.Join(err, proposeErr)
	}
	return hasProgress, err
}

// listParitySources asks the other site only if the stripe cannot replace a bad needle by itself.
func (s *Scheduler) listParitySources(assessed *assessment) (holders []cluster.Endpoint) {
	purge := assessed.Purge
	if len(purge.Parity) == 0 {
		return nil
	}
	for _, stored := range slices.Concat(purge.Data, purge.Parity) {
		holders = append(holders, s.options.Fleet.GetDisk(stored.Disk).Endpoint)
	}
	if len(holders) <= purge.Parity[0].Stripe.GetWidth() {
		remote, _ := s.describeRemotely(assessed.Volume.Volume)
		for _, source := range remote.Sources {
			holders = append(holders, source.Endpoint)
		}
	}
	return holders
}
