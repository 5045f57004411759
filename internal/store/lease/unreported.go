package lease

import (
	"context"
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A restored directory lacks the tombstones that only an absent disk held. A store finds them when a directory that is
// new to a volume sends its whole set, and deletes those needles again. That is always safe, because a tombstone is final.

// emptiedPageSize bounds the emptied volumes of one disk that one renewal compares with a new directory.
const emptiedPageSize = 64

// advanceCursor records that the volume has reached a cursor by receiving some tombstones. These are all that the
// directory has if the previous cursor is of another incarnation.
func (m *machine) advanceCursor(volume *Volume, site cluster.Site, reached metadata.Cursor, received *roaring.Bitmap) {
	if previous := volume.cursors[site].Incarnation; previous != reached.Incarnation {
		queue := m.unreported
		if site == m.failover.localSite && previous == 0 {
			queue = m.inTransit
		}
		queue.addTombstones(volume.id, roaring.AndNot(volume.tombstones.getBitmap(), received))
	}
	volume.cursors[site] = reached
}

// compareEmptied subscribes a page of uncomparedEmptied again. takeChanges drops each once its tombstones are reported.
func (t *tracker) compareEmptied() {
	page := t.uncomparedEmptied[:min(len(t.uncomparedEmptied), emptiedPageSize)]
	t.uncomparedEmptied = t.uncomparedEmptied[len(page):]
	for _, entry := range page {
		entry.State = tombstonefile.Incomplete
		t.loadEntry(entry, t.machine.lastSentAt)
	}
}

// tombstoneQueue has the tombstones that wait for a call.
type tombstoneQueue map[cluster.VolumeID]*roaring.Bitmap

func (q tombstoneQueue) addTombstones(id cluster.VolumeID, tombstones *roaring.Bitmap) {
	if queued := q[id]; queued != nil {
		queued.Or(tombstones)
	} else if !tombstones.IsEmpty() {
		q[id] = tombstones
	}
}

func (q tombstoneQueue) listPage() (needles []cluster.NeedleKey) {
	for id, tombstones := range q {
		for sequence := range roaring.Values(tombstones) {
			if needles = append(needles, cluster.NeedleKey{Volume: id, Sequence: cluster.Sequence(sequence)}); len(needles) == maxPageSize {
				return needles
			}
		}
	}
	return needles
}

// removePage takes a result of listPage.
func (q tombstoneQueue) removePage(needles []cluster.NeedleKey) {
	for _, key := range needles {
		tombstones := q[key.Volume]
		if tombstones.Remove(uint32(key.Sequence)); tombstones.IsEmpty() {
			delete(q, key.Volume)
		}
	}
}

// drainQueue repeats sendPage for each page of queue until it succeeds, and returns when ctx ends.
func (c *Client) drainQueue(ctx context.Context, queue tombstoneQueue, queued wakeup.Signal, sendPage func(context.Context, []cluster.NeedleKey) error) {
	for ctx.Err() == nil {
		c.mutex.Lock()
		needles := queue.listPage()
		c.mutex.Unlock()
		if len(needles) == 0 {
			queued.WaitIndefinitely(ctx)
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, maxCallTimeout)
		err := sendPage(callCtx, needles)
		cancel()
		if err != nil {
			c.logger.Debug("cannot report tombstones that a directory lacks", "error", err)
			wakeup.Sleep(ctx, maxBackoff)
			continue
		}
		c.mutex.Lock()
		queue.removePage(needles)
		c.mutex.Unlock()
	}
}

// reportTombstones returns nil once both directories have committed needles.
func (c *Client) reportTombstones(ctx context.Context, needles []cluster.NeedleKey) error {
	_, err := rpc.CallDirectory(ctx, c.directories[c.site], protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: needles, IsFromStore: true})
	if err == nil {
		c.logger.Info("reported tombstones that a directory lacked", "needle_count", len(needles))
	}
	return err
}

// verifyInTransit queues a report of those needles whose tombstones the other site's directory lacks too.
func (c *Client) verifyInTransit(ctx context.Context, needles []cluster.NeedleKey) error {
	request := protocol.EarlierDeletesRequest{Needles: needles, BeforeUnix: math.MaxInt64}
	deleted, err := rpc.CallDirectory(ctx, c.directories[c.site.GetPeer()], protocol.FindEarlierDeletes, request)
	if err != nil {
		return err
	}
	isInTransit := map[cluster.NeedleKey]bool{}
	for _, key := range deleted.Needles {
		isInTransit[key] = true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range needles {
		if !isInTransit[key] {
			c.machine.unreported.addTombstones(key.Volume, roaring.BitmapOf(uint32(key.Sequence)))
		}
	}
	c.reportWakeup.Notify()
	return nil
}
