package scheduler

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const measurementTimeout = 5 * time.Second

// needsMeasurement lets a measurement precede a repair only if that lacks space, which dropping the garbage may provide.
func (e *entry) needsMeasurement(assessed *assessment) bool {
	return assessed.Measure != nil && (e.lacksSpace || !assessed.isRepairDue())
}

func (s *Scheduler) startMeasurement(e *entry, assessed *assessment) {
	s.actionCount++
	s.startAction(e, func() func() {
		err := s.measureGarbage(assessed)
		return func() {
			s.actionCount--
			// The delay after a success bounds the rate under continuous deletes.
			if e.measureAt = time.Now().Add(commandRetryDelay); err != nil {
				e.measureAt = time.Now().Add(maxRepairBackoff)
				s.options.Logger.Debug("garbage was not measured", "volume", e.volume, "error", err)
			}
		}
	})
}

func (s *Scheduler) measureGarbage(assessed *assessment) error {
	ctx, cancel := context.WithTimeout(s.term, measurementTimeout)
	defer cancel()
	garbage := metadata.NewNeedleSet(planner.ListGarbage(assessed.Volume, assessed.ListPurgeable()))
	command := state.RecordGarbage{Volume: assessed.Volume.Volume.ID, Revision: assessed.Volume.Revision}
	var mutex sync.Mutex
	err := s.callHolders(assessed.Measure, func(stored state.Shard, disk fleet.Disk) error {
		request := protocol.MeasureGarbageRequest{Shard: assessed.getAddress(stored, disk), Garbage: garbage}
		measured, err := rpc.Call(ctx, s.options.Client, disk.Endpoint, protocol.MeasureGarbage, request)
		mutex.Lock()
		defer mutex.Unlock()
		command.Garbage = command.Garbage.Add(measured)
		return err
	})
	if err == nil {
		_, err = s.options.State.Propose(s.term, command)
	}
	return err
}

// garbageAges has the time of the oldest unerased delete of each volume that this leader has examined.
type garbageAges struct {
	// resolution keeps counts small, so that finding the oldest time does not visit every volume.
	resolution time.Duration
	sinceUnix  map[cluster.VolumeID]int64
	counts     map[int64]int64
}

func newGarbageAges(eraseDeadline time.Duration) garbageAges {
	return garbageAges{resolution: eraseDeadline / 100_000, sinceUnix: map[cluster.VolumeID]int64{}, counts: map[int64]int64{}}
}

func (a garbageAges) recordVolume(volume *state.Volume) {
	id := volume.Volume.ID
	if previous, exists := a.sinceUnix[id]; exists {
		addToCounter(a.counts, previous, -1)
		delete(a.sinceUnix, id)
	}
	if sinceUnix := volume.GetOldestGarbageUnix(); sinceUnix != 0 {
		a.sinceUnix[id] = time.Unix(sinceUnix, 0).Truncate(a.resolution).Unix()
		addToCounter(a.counts, a.sinceUnix[id], 1)
	}
}

// GetOldestGarbageAge returns the age of the oldest delete whose bytes a shard of this site still holds, or zero.
func (s *Scheduler) GetOldestGarbageAge(now time.Time) (age time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for sinceUnix := range s.garbageAges.counts {
		age = max(age, now.Sub(time.Unix(sinceUnix, 0)))
	}
	return age
}
