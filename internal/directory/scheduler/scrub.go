package scheduler

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// startScrub has all stores verify their shards or, if volume is set, those that hold it.
func (s *Scheduler) startScrub(o *operation, volume *state.Volume) {
	var stores []cluster.Node
	s.options.State.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			holdsShard := func(stored state.Shard) bool { return slices.Contains(node.Node.Disks, stored.Disk) }
			if len(node.Node.Disks) > 0 && (volume == nil || slices.ContainsFunc(volume.Shards, holdsShard)) {
				stores = append(stores, node.Node)
			}
		}
	})
	o.progress.TotalCount, o.pendingCount, o.isEnumerated = len(stores), len(stores), true
	go func() {
		var scrubs errgroup.Group
		scrubs.SetLimit(maxScrubbingStores)
		for _, store := range stores {
			scrubs.Go(func() error {
				result, err := s.scrubStore(store)
				s.recordScrub(o, store.Name, result, err)
				return nil
			})
		}
	}()
}

// scrubStore has no timeout, because a full store takes hours, but fails once the store is down.
func (s *Scheduler) scrubStore(store cluster.Node) (protocol.ScrubResult, error) {
	ctx, cancel := context.WithCancelCause(s.term)
	defer cancel(nil)
	go func() {
		isAvailable := func(id cluster.DiskID) bool { return s.options.Fleet.GetDisk(id).Availability == planner.Available }
		for ctx.Err() == nil && slices.ContainsFunc(store.Disks, isAvailable) {
			wakeup.Sleep(ctx, jobWatchInterval)
		}
		cancel(fmt.Errorf("node %s is down", store.Name))
	}()
	return rpc.Call(ctx, s.options.Client, store.Endpoint, protocol.ScrubDisks, protocol.Empty{})
}

func (s *Scheduler) recordScrub(o *operation, node string, result protocol.ScrubResult, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.inbox.signal.Notify()
	o.pendingCount--
	if err != nil {
		o.recordProblem(&o.progress.FailedCount, "node "+node, err.Error())
		return
	}
	o.progress.DoneCount++
	o.progress.Scrub.VerifiedBytes += result.VerifiedBytes
	o.progress.Scrub.RepairedNeedles += result.RepairedNeedles
	o.progress.Scrub.DamagedShards += result.DamagedShards
}
