package lease

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// Disk supplies the frames of one disk's tombstone file. It performs no I/O and is safe for concurrent use.
type Disk struct {
	client  *Client
	tracker *tracker
}

// AddDisk takes over the contents of a disk's file, and subscribes to its volumes from the saved cursor.
func (c *Client) AddDisk(contents tombstonefile.Contents) Disk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.wakeup.Notify()
	return Disk{client: c, tracker: c.machine.addTracker(contents, c.clock.Now())}
}

// AddShard keeps the volume's tombstones in the file until a matching RemoveShard.
func (d Disk) AddShard(id cluster.VolumeID) {
	d.client.mutex.Lock()
	defer d.client.mutex.Unlock()
	d.tracker.addShard(id, d.client.clock.Now())
	d.tracker.changed.Notify()
}

// RemoveShard ends one AddShard.
func (d Disk) RemoveShard(id cluster.VolumeID) {
	d.client.mutex.Lock()
	defer d.client.mutex.Unlock()
	d.tracker.removeShard(id, d.client.clock.Now())
}

// Release ends the subscriptions that only this disk needed. No frame may be taken afterwards.
func (d Disk) Release() {
	d.client.mutex.Lock()
	defer d.client.mutex.Unlock()
	m := d.tracker.machine
	m.trackers = slices.DeleteFunc(m.trackers, func(other *tracker) bool { return other == d.tracker })
	for _, tracked := range d.tracker.volumes {
		m.releaseVolume(tracked.Volume)
	}
}

// GetSignal returns the signal that is notified when TakeChanges may have a result.
func (d Disk) GetSignal() wakeup.Signal { return d.tracker.changed }

// TakeChanges returns the next frame. Unless isDue is set, the frame only advances the cursor and may be dropped. If a
// frame that is due is not written, the next write must be of GetSnapshot. The disk's shards must have been added.
func (d Disk) TakeChanges() (frame tombstonefile.Frame, isDue bool) {
	d.client.mutex.Lock()
	defer d.client.mutex.Unlock()
	return d.tracker.takeChanges()
}

// GetSnapshot returns one frame that replaces all that TakeChanges has returned.
func (d Disk) GetSnapshot() tombstonefile.Frame {
	d.client.mutex.Lock()
	buildFrame := d.tracker.prepareSnapshot()
	d.client.mutex.Unlock()
	return buildFrame()
}

// ListVolumes returns, in ascending order, the acquired volumes and the emptied ones that the disks remember.
func (c *Client) ListVolumes() []cluster.VolumeID {
	c.mutex.Lock()
	ids := slices.Collect(maps.Keys(c.machine.volumes))
	for _, disk := range c.machine.trackers {
		for _, entry := range disk.emptied {
			ids = append(ids, entry.Volume)
		}
	}
	c.mutex.Unlock()
	slices.Sort(ids)
	return slices.Compact(ids)
}

// GetTombstones returns all of a volume's tombstones that the store knows.
func (c *Client) GetTombstones(id cluster.VolumeID) *roaring.Bitmap {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tombstones := roaring.New()
	if volume := c.machine.volumes[id]; volume != nil {
		tombstones = volume.tombstones.getBitmap()
	}
	for _, disk := range c.machine.trackers {
		for _, entry := range disk.emptied {
			if entry.Volume == id {
				tombstones.Or(entry.Tombstones)
			}
		}
	}
	return tombstones
}
