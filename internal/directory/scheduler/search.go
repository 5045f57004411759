package scheduler

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const searchTimeout = time.Minute

// searchProgress is the part of an entry that concerns the search for a source of the volume's missing needles. It
// polls, because a shard may return in the other site.
type searchProgress struct {
	dueAt        time.Time
	attemptCount int
	// revision is that of the volume's record at the latest attempt. A change may have added a source.
	revision uint64
}

// scheduleSearch returns when to look for the missing needles, or zero for never.
func (e *entry) scheduleSearch(assessed *assessment) time.Time {
	if assessed.Missing.IsZero() || assessed.Revise != nil || assessed.isRepairDue() {
		return time.Time{}
	}
	if e.search.revision != assessed.Volume.Revision {
		e.search = searchProgress{dueAt: assessed.Now, revision: assessed.Volume.Revision}
	}
	return e.search.dueAt
}

func (s *Scheduler) startSearch(e *entry, assessed *assessment) {
	s.actionCount++
	s.startAction(e, func() func() {
		isFound := s.findMissingNeedle(assessed)
		if !isFound {
			s.dismissTail(assessed.Volume)
		}
		return func() {
			s.actionCount--
			limit := maxRepairBackoff
			if assessed.Volume.MissingCount == 0 {
				limit = sweepInterval
			}
			e.history.HasFoundMissing, e.search.dueAt = isFound, time.Now().Add(getBackoff(e.search.attemptCount, limit))
			e.search.attemptCount++
		}
	})
}

// findMissingNeedle has one of the volume's holders in this site search the shards of both sites.
func (s *Scheduler) findMissingNeedle(assessed *assessment) bool {
	volume := assessed.Volume
	request := protocol.FindNeedleRequest{Volume: volume.Volume.ID, Salt: volume.Volume.Salt, Needles: assessed.Missing}
	sources, _ := s.listSources(volume)
	for _, source := range sources {
		request.Holders = append(request.Holders, source.Endpoint)
	}
	ctx, cancel := context.WithTimeout(s.term, searchTimeout)
	defer cancel()
	for _, stored := range volume.Shards {
		if disk := s.options.Fleet.GetDisk(stored.Disk); disk.Availability == planner.Available {
			if response, err := rpc.Call(ctx, s.options.Client, disk.Endpoint, protocol.FindNeedle, request); err == nil {
				return response.IsFound
			}
		}
	}
	return false
}

func (s *Scheduler) dismissTail(volume *state.Volume) {
	peer, _ := s.describeLinearizably(volume.Volume)
	if command := planner.PlanTailDismissal(volume, peer); command != nil {
		_, err := s.options.State.Propose(s.term, *command) // the next search repeats it
		s.options.Logger.Warn("missing needles lie beyond every write replica, so they count as unacknowledged",
			"volume", command.Volume, "count", command.Unacknowledged.ToBitmap().GetCardinality(), "error", err)
	}
}
