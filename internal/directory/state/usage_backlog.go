package state

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
)

// From cluster version 6 a delete only adds its IDs to a backlog, under a version that precedes its tombstones. The leader
// reads outside the Raft goroutine which of them had an earlier tombstone. See journal/decisions/directory/delete-backlog.md.

func (t *transaction) queueUncountedDeletes(ids []objectid.ID) {
	encoded := objectid.AppendUnsigned(nil, ids...)
	t.setValue(makeKey(prefixUncountedDelete, t.advanceVersion()), encoded)
	t.meta.UncountedBytes += int64(len(encoded))
}

// GetFirstUncountedVersion returns a version that separates the tombstones of counted deletes from the others. It is
// math.MaxUint64 if the backlog is empty.
func (v View) GetFirstUncountedVersion() (version uint64, _ error) {
	meta, err := v.GetMeta()
	if version = math.MaxUint64; err == nil && meta.UncountedBytes > 0 {
		err = v.scanBacklog(meta, func(entryVersion uint64, _ []byte) (bool, error) {
			version = entryVersion
			return false, nil
		})
	}
	return version, err
}

// scanBacklog starts after the deleted entries, over which Pebble would have to step.
func (v View) scanBacklog(meta Meta, visit func(version uint64, ids []byte) (bool, error)) error {
	return v.scanKeys(makeKey(prefixUncountedDelete), makeKey(prefixUncountedDelete, meta.CountedVersion+1), func(key, value []byte) (bool, error) {
		return visit(getKeyPart(key, 0), value)
	})
}

// CountDeletes subtracts the objects of the backlog's first entries from the usage.
type CountDeletes struct {
	// StartVersion is the Meta.CountedVersion that precedes the entries, and EndVersion that of the last one.
	StartVersion uint64 `cbor:"StartVersion"`
	EndVersion   uint64 `cbor:"EndVersion"`
	// Repeats has the ascending indexes, among all IDs of the entries, of the objects that were deleted before.
	Repeats []uint32 `cbor:"Repeats,omitempty"`
	// Unsettled has the indexes of the other objects whose upload may not be counted yet.
	Unsettled []uint32 `cbor:"Unsettled,omitempty"`
}

func (c CountDeletes) applyTo(t *transaction) error {
	if c.StartVersion != t.meta.CountedVersion {
		return newConflict("the deletes are counted up to version %d, expected %d", t.meta.CountedVersion, c.StartVersion)
	}
	var encoded []byte
	t.recordError(t.view.scanBacklog(t.meta, func(version uint64, ids []byte) (bool, error) {
		encoded = append(encoded, ids...)
		t.deleteKey(makeKey(prefixUncountedDelete, version))
		return version < c.EndVersion, nil
	}))
	t.meta.CountedVersion, t.meta.UncountedBytes, t.keepsVersion = c.EndVersion, t.meta.UncountedBytes-int64(len(encoded)), true
	ids, err := objectid.ParseUnsignedList(encoded)
	t.recordError(err)
	var unsettled []objectid.ID
	for _, index := range c.Unsettled {
		unsettled = append(unsettled, ids[index])
	}
	t.recordUnsettledDeletes(unsettled)
	first := ids[:0]
	for index, id := range ids {
		if len(c.Repeats) > 0 && int(c.Repeats[0]) == index {
			c.Repeats = c.Repeats[1:]
		} else {
			first = append(first, id)
		}
	}
	t.subtractObjects(t.getUsageStatus(), first)
	return nil
}

// commandIDCount is the number of IDs after which a CountDeletes takes no further entry. It applies in a few milliseconds.
const commandIDCount = 1 << 14

// queuedDelete is one ID of the backlog. Its index is that in the command at commandIndex.
type queuedDelete struct {
	needle                cluster.NeedleKey
	version               uint64
	commandIndex, index   uint32
	isRepeat, isUnsettled bool
}

// PlanDeleteCounts returns the commands that count about maxIDCount of the backlog's IDs. It reads each volume's tombstones once,
// on up to workerCount goroutines.
func (v View) PlanDeleteCounts(maxIDCount, workerCount int) ([]CountDeletes, error) {
	commands, deletes, err := v.readBacklog(maxIDCount)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(deletes, func(left, right queuedDelete) int {
		if left.needle.Volume != right.needle.Volume {
			return cmp.Compare(left.needle.Volume, right.needle.Volume)
		}
		return cmp.Or(cmp.Compare(left.needle.Sequence, right.needle.Sequence), cmp.Compare(left.version, right.version))
	})
	const minShareLength = 256
	var workers errgroup.Group
	for rest := deletes; len(rest) > 0; {
		share := takeWholeVolumes(&rest, max(len(deletes)/workerCount, minShareLength))
		workers.Go(func() error { return v.classifyDeletes(share) })
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	for _, queued := range deletes {
		if command := &commands[queued.commandIndex]; queued.isRepeat {
			command.Repeats = append(command.Repeats, queued.index)
		} else if queued.isUnsettled {
			command.Unsettled = append(command.Unsettled, queued.index)
		}
	}
	for _, command := range commands {
		slices.Sort(command.Repeats)
	}
	return commands, nil
}

func (v View) readBacklog(maxIDCount int) (commands []CountDeletes, deletes []queuedDelete, _ error) {
	meta, err := v.GetMeta()
	if err != nil {
		return nil, nil, err
	}
	previousVersion, index := meta.CountedVersion, uint32(commandIDCount)
	err = v.scanBacklog(meta, func(version uint64, encoded []byte) (bool, error) {
		if index >= commandIDCount {
			commands, index = append(commands, CountDeletes{StartVersion: previousVersion}), 0
		}
		commands[len(commands)-1].EndVersion, previousVersion = version, version
		ids, err := objectid.ParseUnsignedList(encoded)
		for _, id := range ids {
			deletes, index = append(deletes, queuedDelete{needle: id.Needle, version: version, commandIndex: uint32(len(commands) - 1), index: index}), index+1
		}
		return len(deletes) < maxIDCount, err
	})
	return commands, deletes, err
}

// takeWholeVolumes removes at least minLength of the sorted deletes, or all, and never part of a volume.
func takeWholeVolumes(deletes *[]queuedDelete, minLength int) []queuedDelete {
	all := *deletes
	length := min(minLength, len(all))
	for length < len(all) && all[length].needle.Volume == all[length-1].needle.Volume {
		length++
	}
	*deletes = all[length:]
	return all[:length]
}

// classifyDeletes sets isRepeat and isUnsettled.
func (v View) classifyDeletes(deletes []queuedDelete) (err error) {
	reader, err := v.OpenTombstones(0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	entry := roaring.New()
	for len(deletes) > 0 && err == nil {
		ofVolume := takeWholeVolumes(&deletes, 1)
		err = errors.Join(reader.markRepeats(ofVolume, entry), v.markUnsettled(ofVolume))
	}
	return err
}

// markRepeats takes the sorted deletes of one volume, and a bitmap to reuse.
func (r TombstoneReader) markRepeats(deletes []queuedDelete, entry *roaring.Bitmap) error {
	var endVersion uint64
	for index := range deletes {
		deletes[index].isRepeat = index > 0 && deletes[index].needle == deletes[index-1].needle
		endVersion = max(endVersion, deletes[index].version)
	}
	var version uint64
	markSequence := func(sequence uint32) bool {
		index, isFound := slices.BinarySearchFunc(deletes, cluster.Sequence(sequence), func(queued queuedDelete, sequence cluster.Sequence) int {
			return cmp.Compare(queued.needle.Sequence, sequence)
		})
		if isFound && version < deletes[index].version {
			deletes[index].isRepeat = true
		}
		return true
	}
	for r.seekVolume(deletes[0].needle.Volume, 0); r.iterator.Valid(); r.iterator.Next() {
		if version = getKeyPart(r.iterator.Key(), 1); version > endVersion {
			break
		}
		if _, err := entry.FromBuffer(r.iterator.Value()); err != nil {
			return fmt.Errorf("decode tombstones: %w", err)
		}
		if entry.GetCardinality() < uint64(len(deletes)) {
			entry.Iterate(markSequence)
			continue
		}
		for index := range deletes {
			if queued := &deletes[index]; version < queued.version && entry.Contains(uint32(queued.needle.Sequence)) {
				queued.isRepeat = true
			}
		}
	}
	return r.iterator.Error()
}

// markUnsettled takes the deletes of one volume. The small index spares it the record of a settled volume.
func (v View) markUnsettled(deletes []queuedDelete) error {
	id := deletes[0].needle.Volume
	if indexed, err := getRecord[UnsettledVolume](v, makeKey(prefixUnsettledVolume, uint64(id))); indexed == nil {
		return err
	}
	volume, err := v.GetVolume(id)
	for index := range deletes {
		deletes[index].isUnsettled = volume.isUnsettled() && deletes[index].needle.Sequence >= volume.SettledCount
	}
	return err
}
