package tenancy

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// garbageFixture is a tally of one queue, whose objects have 3 bytes each.
type garbageFixture struct {
	*statetest.Machine
	t                      *testing.T
	tally                  *garbageTally
	volume                 cluster.VolumeID
	rows                   []protocol.TableRow
	queuedCount, readCount int
}

func newGarbageFixture(t *testing.T) *garbageFixture {
	machine, _ := statetest.NewPair(t)
	f := &garbageFixture{Machine: machine, t: t, volume: machine.MustApply(state.CreateVolume{}).Volume}
	f.tally = newGarbageTally(cluster.SiteB, func(prefix, start []byte) ([]protocol.TableRow, bool, error) {
		if prefix[1] != 0 {
			return nil, false, nil
		}
		first, _ := slices.BinarySearchFunc(f.rows, start, func(row protocol.TableRow, key []byte) int { return bytes.Compare(row.Key, key) })
		end := min(first+100, len(f.rows))
		f.readCount += end - first
		return f.rows[first:end], end < len(f.rows), nil
	}, func(read func(state.View) error) error { return read(machine.View) })
	return f
}

func (f *garbageFixture) queueRows(count int) {
	for range count {
		id := objectid.ID{Needle: cluster.NeedleKey{Volume: f.volume, Sequence: cluster.Sequence(f.queuedCount)}, Size: 3, MediaCode: 1}
		key := binary.BigEndian.AppendUint32([]byte{protocol.GarbageKeyPrefix, 0}, uint32(f.queuedCount))
		f.rows, f.queuedCount = append(f.rows, protocol.TableRow{Key: key, ObjectIDs: []string{id.String()}}), f.queuedCount+1
	}
}

// requireObjectCount returns the number of rows that updateCount updates have read.
func (f *garbageFixture) requireObjectCount(expected int64, updateCount int) int {
	f.readCount = 0
	for range updateCount {
		require.NoError(f.t, f.tally.updateSums(f.t.Context()))
	}
	require.Equal(f.t, metadata.Usage{ObjectCount: -expected, ByteCount: -3 * expected}, f.tally.sums[metadata.UsageKey{}])
	return f.readCount
}

func TestQueuedGarbageWithATombstoneIsNotSubtractedAgain(t *testing.T) {
	f := newGarbageFixture(t)
	f.queueRows(2)
	f.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: f.volume}}))
	f.requireObjectCount(1, 1)
}

func TestUpdateReadsOnlyTheChangesOfTheGarbageQueue(t *testing.T) {
	f := newGarbageFixture(t)
	f.queueRows(60_000)
	f.requireObjectCount(60_000, 1)
	for range 5 { // a collector leaves the first 3 rows
		f.queueRows(1500)
		f.rows = slices.Delete(f.rows, 3, 1503)
		require.Less(t, f.requireObjectCount(60_000, 1), 20_000)
	}
	f.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: f.volume, Sequence: 30_000}}))
	f.requireObjectCount(59_999, 2+60_000/maxSegmentRows/rotatedSegmentCount)
	f.rows = nil
	f.requireObjectCount(0, 1)
}
