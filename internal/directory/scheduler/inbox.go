package scheduler

import (
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// Volumes with new tombstones are examined in batches, at a bounded rate. The sweep finds what overflows.
	tombstoneInterval   = time.Second
	maxTombstonedBatch  = 100
	maxTombstonedQueued = 1 << 17
)

// inbox collects events from the Raft goroutine and the fleet without making them wait for a round.
type inbox struct {
	signal wakeup.Signal

	mutex        sync.Mutex
	events       events
	tombstoned   map[cluster.VolumeID]struct{}
	tombstonedAt time.Time
	// elapsedUnixMilli is the last committed time.
	elapsedUnixMilli int64
}

type events struct {
	volumes       []cluster.VolumeID
	disks         []cluster.DiskID
	nodes         []string
	hasSiteGrown  bool
	hasTimeJumped bool
}

func newInbox() *inbox {
	return &inbox{signal: wakeup.NewSignal(), tombstoned: map[cluster.VolumeID]struct{}{}}
}

func (i *inbox) recordEvent(record func(*events)) {
	i.mutex.Lock()
	record(&i.events)
	i.mutex.Unlock()
	i.signal.Notify()
}

func (i *inbox) HandleChanges(changes state.Changes) {
	if !changes.Meta.IsImported() {
		return // the scan of the pending-work index begins after the import
	}
	if len(changes.Volumes) > 0 {
		i.recordEvent(func(e *events) { e.volumes = append(e.volumes, changes.Volumes...) })
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	elapsedUnixMilli := changes.Meta.Time.Count.UnixMilli
	if i.elapsedUnixMilli != 0 && (time.Duration(elapsedUnixMilli-i.elapsedUnixMilli)*time.Millisecond).Abs() > sitetime.MaxShortGap {
		i.events.hasTimeJumped = true
	}
	i.elapsedUnixMilli = elapsedUnixMilli
	for _, set := range changes.Tombstones {
		if len(i.tombstoned) < maxTombstonedQueued {
			i.tombstoned[set.Volume] = struct{}{}
		}
	}
}

func (i *inbox) HandleRestore() {}

func (i *inbox) HandleDiskChange(disk cluster.DiskID) {
	i.recordEvent(func(e *events) { e.disks = append(e.disks, disk) })
}

func (i *inbox) HandleProcessChange(node string) {
	i.recordEvent(func(e *events) { e.nodes = append(e.nodes, node) })
}

func (i *inbox) HandleSiteGrowth() { i.recordEvent(func(e *events) { e.hasSiteGrown = true }) }

func (i *inbox) takeEvents(now time.Time) events {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken := i.events
	i.events = events{}
	if now.Sub(i.tombstonedAt) >= tombstoneInterval {
		i.tombstonedAt = now
		limit := len(taken.volumes) + maxTombstonedBatch
		for id := range i.tombstoned {
			if len(taken.volumes) == limit {
				break
			}
			taken.volumes = append(taken.volumes, id)
			delete(i.tombstoned, id)
		}
	}
	return taken
}

func (s *Scheduler) drainInbox(now time.Time) {
	taken := s.inbox.takeEvents(now)
	for _, id := range taken.volumes {
		s.scheduleEntry(s.getEntry(id), now)
	}
	for _, name := range taken.nodes {
		for id := range s.writers[name] {
			s.scheduleEntry(s.getEntry(id), now)
		}
	}
	for _, disk := range taken.disks {
		s.scans.addDiskScan(disk)
	}
	if taken.hasSiteGrown || taken.hasTimeJumped {
		s.scans.sweep = sweep{isPartial: s.scans.sweep.next != 0, next: s.scans.sweep.next}
	}
}
