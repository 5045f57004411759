package state

import (
	"bytes"

	"github.com/mipic/haystore/internal/protocol"
)

// TrimTombstones raises Meta.TrimmedVersion, and removes the trimmable tombstones up to it from one page. It selects them
// itself, because a write may have replaced one since the proposal.
type TrimTombstones struct {
	Version uint64 `cbor:"Version"`
	// Start is the digest of the first.
	Start    []byte `cbor:"Start,omitempty"`
	MaxBytes int    `cbor:"MaxBytes"`
}

// ListTrimmedKeys returns the keys in the database that c would remove, and the Start of the next page, or nil after the last.
func (v View) ListTrimmedKeys(c TrimTombstones) (keys [][]byte, next []byte, err error) {
	next, err = readPage(v, makeKey(prefixTombstone, c.Start), []byte{prefixTombstone + 1}, c.MaxBytes, func(key []byte, tombstone protocol.TableRow) {
		if tombstone.IsTrimmable && tombstone.Version <= c.Version {
			keys = append(keys, bytes.Clone(key))
		}
	})
	return keys, bytes.TrimPrefix(next, []byte{prefixTombstone}), err
}

func (t *transaction) applyTombstoneTrim(c TrimTombstones) {
	t.meta.TrimmedVersion = max(t.meta.TrimmedVersion, c.Version)
	t.storeRowVersion()
	keys, _, err := View{t.batch}.ListTrimmedKeys(c)
	t.recordError(err)
	for _, key := range keys {
		t.recordError(t.batch.Delete(key, nil))
	}
}

// FindTrimmedRows returns deletions for the rows up to page.TrimmedVersion whose keys the peer's page would have, but
// peerKeys lacks. It reads about maxBytes from start on, and returns the next position, or nil at the end of the page.
func (v View) FindTrimmedRows(page protocol.TablePage, peerKeys map[string]bool, start []byte, maxBytes int) (deletions []protocol.TableRow, next []byte, _ error) {
	end := []byte{prefixRow + 1}
	if len(page.End) > 0 && bytes.Compare(page.End, end) < 0 {
		end = page.End
	}
	if len(start) == 0 {
		start = []byte{prefixRow}
	}
	meta, err := v.GetMeta()
	if err != nil || start[0] != prefixRow || bytes.Compare(start, end) >= 0 {
		return nil, nil, err
	}
	next, err = readPage(v, start, end, maxBytes, func(key []byte, row protocol.TableRow) {
		isTrimmed := row.Version <= page.TrimmedVersion && page.VersionGaps.FindVersion(row.Version) < 0
		if row.Key = key[1:]; isTrimmed && !peerKeys[string(row.Key)] && meta.Bounds.OwnsRow(row) {
			deletions = append(deletions, protocol.TableRow{Key: bytes.Clone(row.Key), Version: row.Version, HashRange: row.HashRange, IsDeleted: true, IsTrimmable: true})
		}
	})
	return deletions, next, err
}
