package lease

import (
	"context"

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
	if volume.cursors[site].Incarnation != reached.Incarnation {
		m.queueUnreported(volume, roaring.AndNot(volume.tombstones.getBitmap(), received))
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

func (m *machine) queueUnreported(volume *Volume, tombstones *roaring.Bitmap) {
	if queued := m.unreported[volume.id]; queued != nil {
		queued.Or(tombstones)
	} else if !tombstones.IsEmpty() {
		m.unreported[volume.id] = tombstones
	}
}

func (m *machine) listUnreported() (needles []cluster.NeedleKey) {
	for id, tombstones := range m.unreported {
		for sequence := range roaring.Values(tombstones) {
			if needles = append(needles, cluster.NeedleKey{Volume: id, Sequence: cluster.Sequence(sequence)}); len(needles) == maxPageSize {
				return needles
			}
		}
	}
	return needles
}

// completeReport takes a result of listUnreported that both directories have committed.
func (m *machine) completeReport(needles []cluster.NeedleKey) {
	for _, key := range needles {
		tombstones := m.unreported[key.Volume]
		if tombstones.Remove(uint32(key.Sequence)); tombstones.IsEmpty() {
			delete(m.unreported, key.Volume)
		}
	}
}

// reportTombstones sends the unreported tombstones to the site's directory until ctx ends.
func (c *Client) reportTombstones(ctx context.Context) {
	for ctx.Err() == nil {
		c.mutex.Lock()
		needles := c.machine.listUnreported()
		c.mutex.Unlock()
		if len(needles) == 0 {
			c.reportWakeup.WaitIndefinitely(ctx)
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, maxCallTimeout)
		_, err := rpc.CallDirectory(callCtx, c.directories[c.site], protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: needles})
		cancel()
		if err != nil {
			c.logger.Debug("cannot report tombstones that a directory lacks", "error", err)
			wakeup.Sleep(ctx, maxBackoff)
			continue
		}
		c.logger.Info("reported tombstones that a directory lacked", "needle_count", len(needles))
		c.mutex.Lock()
		c.machine.completeReport(needles)
		c.mutex.Unlock()
	}
}
