package lease

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// tracker is the part of the machine that derives the frames of one disk's tombstone file.
type tracker struct {
	machine *machine
	// changed is notified when there may be a frame to take.
	changed wakeup.Signal
	// cursor and volumes describe the file after the last frame. Each of the volumes is acquired once.
	cursor  metadata.Cursor
	volumes map[cluster.VolumeID]*trackedVolume
	// emptied outlives the shards, so that a restore learns why no store holds these volumes.
	emptied []tombstonefile.Entry
	// uncomparedEmptied has those of emptied that the incarnation of cursor may lack.
	uncomparedEmptied []tombstonefile.Entry
}

type trackedVolume struct {
	*Volume
	shardCount int
	// removedAt is when shardCount was last set to zero.
	removedAt clock.Instant
	state     tombstonefile.State
	// unsaved has the tombstones that no frame has had, or is nil.
	unsaved *roaring.Bitmap
}

// addTracker loads a disk's file.
func (m *machine) addTracker(contents tombstonefile.Contents, now clock.Instant) *tracker {
	t := &tracker{
		machine: m, changed: wakeup.NewSignal(),
		cursor: contents.Cursor, volumes: map[cluster.VolumeID]*trackedVolume{}, emptied: contents.Emptied,
	}
	for _, id := range slices.Sorted(maps.Keys(contents.Volumes)) {
		t.loadEntry(contents.Volumes[id], now)
	}
	if m.mark.Incarnation == 0 || m.mark.Incarnation == contents.Cursor.Incarnation && m.mark.Version < contents.Cursor.Version {
		m.mark = contents.Cursor
	}
	m.trackers = append(m.trackers, t)
	return t
}

func (t *tracker) loadEntry(saved tombstonefile.Entry, now clock.Instant) {
	m := t.machine
	isKnown := m.volumes[saved.Volume] != nil
	tracked := t.trackVolume(saved.Volume, now)
	tracked.state = saved.State
	if isKnown { // its cursors exist already, so no comparison with a directory would cover this disk's tombstones
		m.unreported.addTombstones(saved.Volume, roaring.AndNot(saved.Tombstones, tracked.tombstones.getBitmap()))
	} else if saved.State == tombstonefile.Complete {
		tracked.cursors[m.failover.localSite] = t.cursor
		m.unverified = append(m.unverified, tracked.Volume)
	}
	m.addTombstones(tracked.Volume, saved.Tombstones)
}

func (t *tracker) trackVolume(id cluster.VolumeID, now clock.Instant) *trackedVolume {
	tracked := t.volumes[id]
	if tracked == nil {
		tracked = &trackedVolume{Volume: t.machine.acquireVolume(id, now), removedAt: now}
		t.volumes[id] = tracked
		tracked.addUnsaved(tracked.tombstones.getBitmap())
	}
	return tracked
}

func (v *trackedVolume) addUnsaved(tombstones *roaring.Bitmap) {
	switch {
	case tombstones.IsEmpty():
	case v.unsaved == nil:
		v.unsaved = tombstones.Clone()
	default:
		v.unsaved.Or(tombstones)
	}
}

func (t *tracker) addShard(id cluster.VolumeID, now clock.Instant) {
	t.trackVolume(id, now).shardCount++
}

func (t *tracker) removeShard(id cluster.VolumeID, now clock.Instant) {
	t.volumes[id].shardCount--
	t.volumes[id].removedAt = now
}

// takeChanges returns the next frame. Unless isDue is set, the frame only advances the cursor and may be dropped.
func (t *tracker) takeChanges() (frame tombstonefile.Frame, isDue bool) {
	// Only in a settled session does one cursor hold for all volumes.
	m, previous := t.machine, t.cursor
	canAdvance := m.isSettled() && m.session.member.site == m.failover.localSite && m.session.cursor.Version > 0
	if canAdvance {
		t.cursor = m.session.cursor
	}
	if frame.Cursor = t.cursor; t.cursor.Incarnation != previous.Incarnation {
		t.uncomparedEmptied = slices.Clone(t.emptied)
	}
	for id, tracked := range t.volumes {
		state, isUnreported := tracked.state, m.unreported[id] != nil || m.inTransit[id] != nil
		switch {
		case tracked.shardCount == 0 && !isUnreported && tracked.isLeased(tracked.removedAt.Add(protocol.LeaseDuration)):
			// The lease began after the removal, so the volume has the tombstones that caused it.
			frame.Entries = append(frame.Entries, t.dropVolume(tracked))
			continue
		case isUnreported:
			state = tombstonefile.Incomplete // a restart then compares the volume with the directory again
		case canAdvance:
			state = tombstonefile.Complete
		}
		if state != tracked.state || tracked.unsaved != nil {
			frame.Entries = append(frame.Entries, tombstonefile.Entry{Volume: id, State: state, Tombstones: tracked.unsaved})
			tracked.state, tracked.unsaved = state, nil
		}
	}
	if canAdvance {
		t.compareEmptied()
	}
	return frame, len(frame.Entries) > 0 || (len(t.volumes) > 0 && t.cursor.Incarnation != previous.Incarnation)
}

func (t *tracker) dropVolume(tracked *trackedVolume) tombstonefile.Entry {
	delete(t.volumes, tracked.id)
	t.machine.releaseVolume(tracked.Volume)
	tombstones := tracked.tombstones.getBitmap()
	// Upload fences and takedown marks are no needles.
	deletedCount := tombstones.CardinalityInRange(0, uint64(cluster.SequenceLimit))
	if deletedCount == 0 || tombstones.CardinalityInRange(0, deletedCount) < deletedCount {
		return tombstonefile.Entry{Volume: tracked.id, State: tombstonefile.Removed}
	}
	tombstones.RunOptimize()
	entry := tombstonefile.Entry{Volume: tracked.id, State: tombstonefile.Emptied, Tombstones: tombstones}
	t.emptied = tombstonefile.AppendEmptied(t.emptied, entry)
	return entry
}

// prepareSnapshot returns a function that builds the one frame which replaces all frames taken so far. That function
// is slow, and needs no lock.
func (t *tracker) prepareSnapshot() func() tombstonefile.Frame {
	frame := tombstonefile.Frame{Cursor: t.cursor, Entries: slices.Clone(t.emptied)}
	volumes := make([]trackedVolume, 0, len(t.volumes))
	for _, tracked := range t.volumes {
		volumes = append(volumes, *tracked)
	}
	return func() tombstonefile.Frame {
		for _, tracked := range volumes {
			frame.Entries = append(frame.Entries, tombstonefile.Entry{Volume: tracked.id, State: tracked.state, Tombstones: tracked.tombstones.getBitmap()})
		}
		return frame
	}
}
