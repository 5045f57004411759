package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// maxOrdersPerDisk bounds a heartbeat's response.
const maxOrdersPerDisk = 64

// removals hands out the committed removal orders. A heartbeat for disks without orders reads nothing.
type removals struct {
	state *replicated.State
	delay time.Duration

	mutex sync.Mutex
	// disks holds the disks that may have orders. Its values count up, so that a scan can tell a newer mark.
	disks     map[cluster.DiskID]uint64
	markCount uint64
	// Orders up to dueVersion are older than delay. samples holds later versions and when they were current.
	dueVersion uint64
	samples    []versionSample
}

type versionSample struct {
	version uint64
	takenAt time.Time
}

func newRemovals(local *replicated.State, delay time.Duration) *removals {
	return &removals{state: local, delay: delay, disks: map[cluster.DiskID]uint64{}}
}

func (r *removals) HandleChanges(changes state.Changes) { r.markDisks(changes.RemovalDisks) }

func (r *removals) HandleRestore() {}

func (r *removals) markAllDisks() {
	var ids []cluster.DiskID
	r.state.ReadTopology(func(topology *replicated.Topology) { ids = slices.Collect(maps.Keys(topology.Disks)) })
	r.markDisks(ids)
}

func (r *removals) markDisks(ids []cluster.DiskID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range ids {
		r.markCount++
		r.disks[id] = r.markCount
	}
}

// advanceTime measures the delay on the leader's monotonic clock, so that no clock jump shortens or extends it.
func (r *removals) advanceTime(now time.Time) {
	sample := versionSample{version: r.state.GetMeta().Version, takenAt: now}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, sample)
	for len(r.samples) > 0 && now.Sub(r.samples[0].takenAt) >= r.delay {
		r.dueVersion, r.samples = r.samples[0].version, r.samples[1:]
	}
}

// exchangeOrders commits a node's acknowledgements for its own disks, and returns their orders that are due.
func (r *removals) exchangeOrders(ctx context.Context, disks []cluster.DiskID, removed []rpc.RemovalOrder) ([]rpc.RemovalOrder, error) {
	removed = slices.DeleteFunc(removed, func(order rpc.RemovalOrder) bool { return !slices.Contains(disks, order.Disk) })
	if len(removed) > 0 {
		if _, err := r.state.Propose(ctx, state.AcknowledgeRemovals{Orders: removed}); err != nil {
			return nil, err
		}
	}
	r.mutex.Lock()
	dueVersion := r.dueVersion
	r.mutex.Unlock()
	return r.listOrders(disks, dueVersion)
}

func (r *removals) listOrders(disks []cluster.DiskID, maxVersion uint64) (all []rpc.RemovalOrder, err error) {
	for _, id := range disks {
		r.mutex.Lock()
		mark := r.disks[id]
		r.mutex.Unlock()
		if mark == 0 {
			continue
		}
		err := r.state.View(func(view state.View) error {
			orders, hasAny, err := view.ListRemovalOrders(id, maxVersion, maxOrdersPerDisk)
			all = append(all, orders...)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if err == nil && !hasAny && r.disks[id] == mark {
				delete(r.disks, id)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// HasPendingRemovals reports whether a responding store has yet to remove a copy retired at or before version.
func (f *Fleet) HasPendingRemovals(version uint64) (bool, error) {
	f.removals.mutex.Lock()
	disks := slices.Collect(maps.Keys(f.removals.disks))
	f.removals.mutex.Unlock()
	disks = slices.DeleteFunc(disks, func(id cluster.DiskID) bool { return !f.GetDisk(id).IsSettled })
	orders, err := f.removals.listOrders(disks, version)
	return len(orders) > 0, err
}
