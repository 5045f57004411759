package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func newTestTransaction(t *testing.T) *transaction {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return &transaction{batch: db.NewIndexedBatch()}
}

func TestTrimKeepsNewerAndPermanentTombstones(t *testing.T) {
	tx := newTestTransaction(t)
	tombstones := []protocol.TableRow{{Key: []byte("trimmed"), Version: 5, IsTrimmable: true}, {Key: []byte("newer"), Version: 6, IsTrimmable: true}, {Key: []byte("cancelled"), Version: 4}}
	for _, row := range tombstones {
		row.IsDeleted = true
		tx.storeRow(row)
	}
	tx.applyTombstoneTrim(TrimTombstones{Version: 5, MaxBytes: 1 << 10})
	require.NoError(t, tx.err)
	for index, expected := range []uint64{0, 6, 4} {
		actual, err := View{tx.batch}.GetTombstoneVersion(tombstones[index])
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestMergeStartsOverOnceThePeerHasTrimmedFurther(t *testing.T) {
	tx := newTestTransaction(t)
	require.True(t, tx.applyImport(Import{Page: &protocol.TablePage{End: []byte("rb"), TrimmedVersion: 5}}))
	require.True(t, tx.applyImport(Import{Page: &protocol.TablePage{Start: []byte("rb"), End: []byte("rc"), TrimmedVersion: 5}}))
	require.True(t, tx.applyImport(Import{Page: &protocol.TablePage{Start: []byte("rc"), TrimmedVersion: 6}}))
	require.Empty(t, tx.meta.MergePosition)
}

func TestVersionGapsExcludeEveryStoredRow(t *testing.T) {
	tx := newTestTransaction(t)
	tx.meta.Mark = protocol.TableMark{Incarnation: 1, Epoch: 1}
	tx.storeRow(protocol.TableRow{Key: []byte("before"), Version: 5})
	for _, minVersion := range []uint64{1e6, 2e6} { // two restarts without a write
		tx.beginEpoch(minVersion, BeginEpoch{MinVersion: minVersion, OpensVersionGap: true})
	}
	for _, version := range []uint64{6, 8, 1e6, 2e6 + 1} { // the peer's epoch may have begun earlier
		tx.storeRow(protocol.TableRow{Key: []byte("after"), Version: version})
	}
	require.Equal(t, protocol.VersionGaps{{Start: 9, End: 1e6}, {Start: 1e6 + 1, End: 2e6 + 1}}, tx.meta.VersionGaps)
}
