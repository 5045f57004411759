package state

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// Each directory archives its own copy of the history. After an import, archives may therefore overlap each other and
// the records in the state. See journal/decisions/directory/history-archives.md.

// MaxArchiveRecords bounds the positions of one archive.
const MaxArchiveRecords = 4096

// ArchiveHistory replaces records by the pointer to a durable object that has them.
type ArchiveHistory struct {
	Archive metadata.HistoryArchive `cbor:"Archive"`
}

func (c ArchiveHistory) applyTo(t *transaction) error {
	archive, site := c.Archive, uint64(c.Archive.Site)
	summary, err := t.view.GetHistorySummary()
	t.recordError(err)
	t.recordError(t.view.scanKeys(makeKey(prefixDeleteFeed, site), makeKey(prefixDeleteFeed, site, archive.FirstSequence), func(key, value []byte) (bool, error) {
		entry, err := decodeValue[DeleteFeedEntry](value)
		if err != nil || getKeyPart(key, 1) >= archive.EndSequence {
			return false, err
		}
		summary.ByteCount -= t.deleteHistoryRecord(entry.HistoryKey)
		return true, nil
	}))
	// The last entry stays, to check a cursor there after the archive has expired.
	t.recordError(t.batch.DeleteRange(makeKey(prefixDeleteFeed, site), makeKey(prefixDeleteFeed, site, archive.EndSequence-1), nil))
	t.putArchive(archive)
	t.setRecord(makeKey(prefixHistorySummary), summary)
	t.keepsVersion = true
	return nil
}

// deleteHistoryRecord returns the record's part of HistorySummary.ByteCount.
func (t *transaction) deleteHistoryRecord(key []byte) int64 {
	value, closer, err := t.batch.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			t.recordError(err)
		}
		return 0
	}
	byteCount := len(key) + len(value)
	t.recordError(closer.Close())
	t.deleteKey(key)
	return int64(byteCount)
}

// makeArchiveKeys returns the keys of the pointer and of its entry in the index by position.
func makeArchiveKeys(archive metadata.HistoryArchive) (key, feedKey []byte) {
	id, _ := objectid.Parse(archive.ObjectID) // a malformed one fails when the archive is read
	volume, sequence := uint64(id.Needle.Volume), uint64(id.Needle.Sequence)
	return makeKey(prefixArchive, uint64(max(archive.LatestUnixMilli, 0)), volume, sequence), makeKey(prefixArchiveFeed, uint64(archive.Site), archive.EndSequence, volume, sequence)
}

func (t *transaction) putArchive(archive metadata.HistoryArchive) {
	key, feedKey := makeArchiveKeys(archive)
	if t.setRecord(key, archive); archive.FirstSequence < archive.EndSequence {
		t.setValue(feedKey, key)
	}
}

// importArchive keeps the positions beyond the head out of the feed, because their numbers may be used again. Unless the
// directory is new, the archive may come from another branch than its own records, which counts as a loss.
func (t *transaction) importArchive(summary *HistorySummary, archive metadata.HistoryArchive) {
	if key, _ := makeArchiveKeys(archive); archive.Site > cluster.SiteB || t.hasKey(key) {
		return
	}
	archive.EndSequence = min(archive.EndSequence, summary.FeedHeads[archive.Site].Sequence+1)
	if t.putArchive(archive); t.meta.IsImported() || t.meta.Origin != 0 {
		summary.LossUnixMilli = max(summary.LossUnixMilli+1, t.nowUnix*1000)
	}
}

// isArchived recognizes the repeated import of a record that has left the state.
func (t *transaction) isArchived(summary HistorySummary, record metadata.DeleteRecord) bool {
	if record.Position.Sequence > summary.FeedHeads[record.Site].Sequence {
		return false
	}
	archive := t.findArchive(record)
	return archive != nil && archive.Epoch == record.Position.Epoch
}

func (t *transaction) findArchive(record metadata.DeleteRecord) *metadata.HistoryArchive {
	archive, err := t.view.FindArchive(record.Site, record.Position.Sequence)
	t.recordError(err)
	return archive
}

// FindArchive returns an archive that has a position, or nil.
func (v View) FindArchive(site cluster.Site, sequence uint64) (found *metadata.HistoryArchive, _ error) {
	err := v.scanFeedArchives(site, sequence, func(archive *metadata.HistoryArchive) bool {
		if archive.FirstSequence <= sequence {
			found = archive
		}
		return found == nil && archive.EndSequence < sequence+MaxArchiveRecords
	})
	return found, err
}

// GetFirstArchivedSequence returns the position at which a site's archives begin, or math.MaxUint64 if it has none.
func (v View) GetFirstArchivedSequence(site cluster.Site) (sequence uint64, _ error) {
	sequence = math.MaxUint64
	err := v.scanFeedArchives(site, 0, func(archive *metadata.HistoryArchive) bool {
		sequence = min(sequence, archive.FirstSequence)
		return archive.EndSequence < sequence+MaxArchiveRecords
	})
	return sequence, err
}

// scanFeedArchives visits the archives that end after sequence, in the order of their ends, until visit returns false.
func (v View) scanFeedArchives(site cluster.Site, sequence uint64, visit func(*metadata.HistoryArchive) bool) error {
	return v.scanKeys(makeKey(prefixArchiveFeed, uint64(site)), makeKey(prefixArchiveFeed, uint64(site), sequence+1), func(_, key []byte) (bool, error) {
		archive, err := getRecord[metadata.HistoryArchive](v, key)
		return err == nil && (archive == nil || visit(archive)), err
	})
}

// MakeArchiveKey returns a key that precedes the archives from a metadata.HistoryArchive.LatestUnixMilli on.
func MakeArchiveKey(unixMilli int64) []byte { return makeKey(prefixArchive, uint64(max(unixMilli, 0))) }

// IsArchiveKey reports whether key is valid for ScanArchives.
func IsArchiveKey(key []byte) bool { return len(key) > 0 && key[0] == prefixArchive }

// ScanArchives visits the archives from the key start on, until visit returns false.
func (v View) ScanArchives(start []byte, visit func(key []byte, archive metadata.HistoryArchive) bool) error {
	return scanRecords(v, start, func(key []byte, archive metadata.HistoryArchive) bool { return visit(slices.Clone(key), archive) })
}

// DropHistoryArchives drops some of the pointers whose records all precede BeforeUnixMilli. Their objects expire by themselves.
type DropHistoryArchives struct {
	BeforeUnixMilli int64 `cbor:"BeforeUnixMilli"`
}

// ListDropped returns the archives that the command would drop.
func (c DropHistoryArchives) ListDropped(view View) (dropped []metadata.HistoryArchive, _ error) {
	const maxDroppedCount = 1024
	err := view.ScanArchives(MakeArchiveKey(0), func(_ []byte, archive metadata.HistoryArchive) bool {
		if archive.LatestUnixMilli < c.BeforeUnixMilli {
			dropped = append(dropped, archive)
		}
		return archive.LatestUnixMilli < c.BeforeUnixMilli && len(dropped) < maxDroppedCount
	})
	return dropped, err
}

func (c DropHistoryArchives) applyTo(t *transaction) error {
	dropped, err := c.ListDropped(t.view)
	t.recordError(err)
	for _, archive := range dropped {
		key, feedKey := makeArchiveKeys(archive)
		t.deleteKey(key)
		t.deleteKey(feedKey)
	}
	if len(dropped) > 0 {
		t.updateHistorySummary(dropped[len(dropped)-1].LatestUnixMilli+1, 0)
	}
	return nil
}
