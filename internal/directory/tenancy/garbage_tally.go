package tenancy

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// maxSegmentRows bounds the rows that one change makes an update read again.
	maxSegmentRows = 1000
	// rotatedSegmentCount segments of each queue are read again in turn, for the rare changes in its middle: a takedown or a merge.
	rotatedSegmentCount = 8
	// maxCachedVolumeCount bounds the tombstones that one update holds.
	maxCachedVolumeCount = 4096
)

// garbageTally maintains the usage of the objects in the name table's garbage queues, which count as deleted. A queue
// grows at its tail and shrinks at its head, so an update reads the segments there, up to the first one that is unchanged.
type garbageTally struct {
	peerSite    cluster.Site
	readGarbage func(prefix, start []byte) ([]protocol.TableRow, bool, error)
	viewState   func(func(state.View) error) error
	queues      [2]garbageQueue
	// sums is the total of all segments, which is negative.
	sums metadata.UsageCounters
	// tombstones lasts for one update.
	tombstones map[cluster.VolumeID]*roaring.Bitmap
}

type garbageQueue struct {
	// segments ascend. The first one starts at the prefix of the queue's keys.
	segments      []garbageSegment
	rotationIndex int
}

// garbageSegment has the rows from start up to the start of the next one.
type garbageSegment struct {
	start    []byte
	rowCount int
	sums     metadata.UsageCounters
}

func newGarbageTally(peerSite cluster.Site, readGarbage func(prefix, start []byte) ([]protocol.TableRow, bool, error), viewState func(func(state.View) error) error) *garbageTally {
	t := &garbageTally{peerSite: peerSite, readGarbage: readGarbage, viewState: viewState, sums: metadata.UsageCounters{}}
	for site := range t.queues {
		t.queues[site].segments = []garbageSegment{{start: []byte{protocol.GarbageKeyPrefix, byte(site)}}}
	}
	return t
}

// updateSums keeps its progress after an error.
func (t *garbageTally) updateSums(ctx context.Context) error {
	t.tombstones = map[cluster.VolumeID]*roaring.Bitmap{}
	defer func() { t.tombstones = nil }()
	for site := range t.queues {
		queue := &t.queues[site]
		// Concurrent writes add rows just before the last one too.
		if err := t.readChangedSegments(ctx, queue, 0, 1); err != nil {
			return err
		} else if err := t.readChangedSegments(ctx, queue, max(len(queue.segments)-2, 0), 2); err != nil {
			return err
		}
		if queue.rotationIndex >= len(queue.segments) {
			queue.rotationIndex = 0
		}
		if err := t.readChangedSegments(ctx, queue, queue.rotationIndex, rotatedSegmentCount); err != nil {
			return err
		}
		queue.rotationIndex += rotatedSegmentCount
	}
	return nil
}

// readChangedSegments reads at least minCount segments from index on, and continues after each one that has changed.
func (t *garbageTally) readChangedSegments(ctx context.Context, queue *garbageQueue, index, minCount int) error {
	for hasChanged := false; index < len(queue.segments) && (minCount > 0 || hasChanged); minCount-- {
		previous, end := queue.segments[index], []byte(nil)
		if index+1 < len(queue.segments) {
			end = queue.segments[index+1].start
		}
		current, err := t.readSegments(ctx, queue.segments[0].start, previous.start, end)
		if err != nil {
			return err
		}
		hasChanged = len(current) > 1 || current[0].rowCount != previous.rowCount || !maps.Equal(current[0].sums, previous.sums)
		addCounters(t.sums, previous.sums, -1)
		for _, segment := range current {
			addCounters(t.sums, segment.sums, 1)
		}
		if last := len(current) - 1; last == 0 && end != nil && current[0].rowCount < maxSegmentRows/2 { // the rows that a collector has left must not hide the head
			next := &queue.segments[index+1]
			next.start, next.rowCount = previous.start, next.rowCount+current[0].rowCount
			addCounters(next.sums, current[0].sums, 1)
			current, hasChanged = nil, true
		}
		queue.segments = slices.Replace(queue.segments, index, index+1, current...)
		index += len(current)
	}
	return nil
}

func addCounters(sums, added metadata.UsageCounters, sign int64) {
	for key, usage := range added {
		if sums[key] = sums[key].Add(metadata.Usage{ObjectCount: sign * usage.ObjectCount, ByteCount: sign * usage.ByteCount}); sums[key] == (metadata.Usage{}) {
			delete(sums, key)
		}
	}
}

// readSegments returns at least one segment for the keys from start up to end, which is nil for the end of the queue.
func (t *garbageTally) readSegments(ctx context.Context, prefix, start, end []byte) ([]garbageSegment, error) {
	segments := []garbageSegment{{start: start, sums: metadata.UsageCounters{}}}
	for ctx.Err() == nil {
		rows, hasMore, err := t.readGarbage(prefix, start)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			if end != nil && bytes.Compare(row.Key, end) >= 0 {
				return segments, nil
			}
			if segments[len(segments)-1].rowCount == maxSegmentRows {
				segments = append(segments, garbageSegment{start: row.Key, sums: metadata.UsageCounters{}})
			}
			if err := t.addRow(&segments[len(segments)-1], row); err != nil {
				return nil, err
			}
			start = row.GetNextStart()
		}
		if !hasMore {
			return segments, nil
		}
	}
	return nil, context.Cause(ctx)
}

// addRow skips the objects that the other site counts, and those with a tombstone, as after a takedown, whose deletes are counted.
func (t *garbageTally) addRow(segment *garbageSegment, row protocol.TableRow) error {
	segment.rowCount++
	for _, text := range row.ObjectIDs {
		id, err := objectid.Parse(text)
		volume := id.Needle.Volume
		if err != nil || volume.GetIncarnation().GetSite() == t.peerSite {
			continue
		}
		if t.tombstones[volume] == nil {
			if len(t.tombstones) >= maxCachedVolumeCount {
				clear(t.tombstones)
			}
			if err := t.viewState(func(view state.View) (err error) {
				t.tombstones[volume], err = view.GetTombstones(volume, 0)
				return err
			}); err != nil {
				return err
			}
		}
		if !t.tombstones[volume].Contains(uint32(id.Needle.Sequence)) {
			segment.sums.AddObject(id.Tenant, 0, id.Size, -1)
		}
	}
	return nil
}

// rangeTallies has a tally for the first key and the end of each range, so a split starts over.
type rangeTallies map[[2]string]*garbageTally

// updateSums takes the last sums of a range that does not answer, so that it cannot stop the updates of the usage.
func (t *rangeTallies) updateSums(ctx context.Context, meter Meter) (sums metadata.UsageCounters, failure error) {
	previous := *t
	*t, sums = rangeTallies{}, metadata.UsageCounters{}
	for _, bounds := range meter.ListRanges() {
		key := [2]string{string(bounds.FirstKey), string(bounds.End)}
		tally := previous[key]
		if tally == nil {
			tally = newGarbageTally(meter.Peer.Site, func(prefix, start []byte) ([]protocol.TableRow, bool, error) {
				return meter.ReadGarbage(bounds.FirstKey, prefix, start)
			}, meter.State.View)
		}
		(*t)[key], failure = tally, cmp.Or(tally.updateSums(ctx), failure)
		addCounters(sums, tally.sums, 1)
	}
	return sums, failure
}
