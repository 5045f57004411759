// Package deletehistory searches, archives and trims the records that commit with the tombstones of clients' deletes. See
// journal/decisions/directory/delete-history.md.
package deletehistory

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	pageBytes = 128 << 10
	// maxSkippedArchives bounds the archives after the searched range that one page steps over.
	maxSkippedArchives = 10_000
)

// pageSearch builds one page.
type pageSearch struct {
	protocol.HistorySearch
	ctx      context.Context
	view     state.View
	archives *Archives
	// startUnixMilli is the least metadata.DeleteRecord.LatestUnixMilli that the search reads.
	startUnixMilli int64
	signers        signerSet
	matches        map[cluster.VolumeID][]objectid.ID
	page           protocol.HistoryPage
}

// SearchPage answers protocol.SearchDeleteHistory. now is no earlier than the time of any command.
func SearchPage(ctx context.Context, view state.View, archives *Archives, request protocol.HistorySearch, now time.Time) (protocol.HistoryPage, error) {
	meta, metaErr := view.GetMeta()
	summary, err := view.GetHistorySummary()
	if err = errors.Join(metaErr, err); err != nil || meta.ClusterVersion < cluster.Version4 {
		return protocol.HistoryPage{Problem: "the delete history needs cluster version 4"}, err
	}
	s := &pageSearch{HistorySearch: request, ctx: ctx, view: view, archives: archives, startUnixMilli: request.SinceUnixMilli, signers: newSignerSet(meta), matches: map[cluster.VolumeID][]objectid.ID{}}
	s.page.IDs, s.page.Excluded = []string{}, map[protocol.Exclusion][]string{}
	// A tombstone before earlierUnix proves an earlier delete. A fold makes tombstones look younger, so the records of that
	// fold's interval are searched too.
	earlierUnix := request.SinceUnixMilli/1000 - 2*state.MaxTombstoneLagSeconds // the other site dates its own tombstone
	if request.ListsConflicts {
		foldStartUnix, _ := state.GetFoldInterval(earlierUnix-1, now.Unix())
		s.startUnixMilli = foldStartUnix * 1000
	}
	if err := s.readPage(); err != nil {
		return s.page, err
	}
	var gapEndUnix int64 // follows the tombstone of each delete without a record
	if summary.StartUnixMilli != 0 {
		_, gapEndUnix = state.GetFoldInterval((summary.StartUnixMilli-1)/1000, now.Unix())
	}
	mayBeRepeats, err := s.selectMatches(earlierUnix, gapEndUnix)
	if mayBeRepeats || summary.StartUnixMilli > max(request.SinceUnixMilli, 0) {
		s.page.Problem = fmt.Sprintf("the delete history is incomplete before %s, because of an upgrade, a restore, a rollback or its limits",
			time.UnixMilli(summary.StartUnixMilli).UTC().Format(time.RFC3339))
	}
	return s.page, err
}

// readPage takes the archives after the records in the state, because those may become archives between two pages.
func (s *pageSearch) readPage() error {
	cursor, err := hex.DecodeString(s.Cursor)
	switch {
	case err != nil:
		return errcode.Errorf(errcode.Invalid, "cursor: %v", err)
	case len(cursor) == 0:
		cursor = state.MakeHistoryKey(s.startUnixMilli)
	case state.IsArchiveKey(cursor) && len(cursor) > archiveIndexBytes:
		keyLength := len(cursor) - archiveIndexBytes
		return s.readArchivePage(cursor[:keyLength], int(binary.BigEndian.Uint32(cursor[keyLength:])))
	}
	records, next, err := s.view.ReadHistoryPage(cursor, pageBytes)
	if err == nil {
		s.page.Next, err = hex.EncodeToString(next), s.addRecords(records)
	}
	if err != nil || next != nil {
		return err
	}
	return s.readArchivePage(state.MakeArchiveKey(s.startUnixMilli), 0)
}

// A cursor in the archives is the key of one, and the index of its next record in archiveIndexBytes.
const archiveIndexBytes = 4

func encodeArchiveCursor(key []byte, index int) string {
	return hex.EncodeToString(binary.BigEndian.AppendUint32(key, uint32(index)))
}

// readArchivePage reads from the first archive from the key start on that may have a match. index belongs to that key.
func (s *pageSearch) readArchivePage(start []byte, index int) error {
	var key []byte
	var found metadata.HistoryArchive
	skippedCount := 0
	err := s.view.ScanArchives(start, func(visitedKey []byte, archive metadata.HistoryArchive) bool {
		switch {
		case key != nil || skippedCount == maxSkippedArchives:
			s.page.Next = encodeArchiveCursor(visitedKey, 0)
			return false
		case s.ListsConflicts || archive.EarliestUnixMilli < s.BeforeUnixMilli:
			key, found = visitedKey, archive
		default:
			skippedCount++
		}
		return true
	})
	if err != nil || key == nil {
		return err
	}
	records, err := s.archives.readRecords(s.ctx, s.view, found)
	if err != nil {
		return err
	} else if records == nil {
		s.page.Problem = fmt.Sprintf("the archive %s of the delete history has expired or is lost", found.ObjectID)
	}
	if !bytes.Equal(key, start) {
		index = 0
	}
	var selected []metadata.DeleteRecord
	for byteCount := 0; index < len(records) && byteCount < pageBytes; index++ {
		if record := records[index]; record.LatestUnixMilli >= s.startUnixMilli {
			selected, byteCount = append(selected, record), byteCount+record.Request.EstimateByteCount()
		}
	}
	if index < len(records) {
		s.page.Next = encodeArchiveCursor(key, index)
	}
	return s.addRecords(selected)
}

func (s *pageSearch) addRecords(records []metadata.DeleteRecord) error {
	for _, record := range records {
		isMatch, exclusion := s.classifyRecord(record)
		if !isMatch && exclusion == "" {
			continue
		}
		ids, err := objectid.ParseUnsignedList(record.Request.IDs)
		if err != nil {
			return err
		}
		for _, id := range slices.DeleteFunc(ids, objectid.ID.IsNamed) { // a recovered copy would have no name
			if id, err = s.signers.signID(id); err != nil {
				return err
			}
			if isMatch {
				s.matches[id.Needle.Volume] = append(s.matches[id.Needle.Volume], id)
			} else {
				s.excludeObject(id, exclusion)
			}
		}
	}
	return nil
}

func (s *pageSearch) excludeObject(id objectid.ID, exclusion protocol.Exclusion) {
	s.page.Excluded[exclusion] = append(s.page.Excluded[exclusion], id.String())
}

// classifyRecord returns zero values for a record that the page omits.
func (s *pageSearch) classifyRecord(record metadata.DeleteRecord) (isMatch bool, _ protocol.Exclusion) {
	earliest, latest := record.LatestUnixMilli-record.UncertaintyMillis, record.LatestUnixMilli
	var conflict protocol.Exclusion
	switch {
	case record.Request.IsTakedown:
		conflict = protocol.TakenDown
	case latest < s.SinceUnixMilli:
		conflict = protocol.DeletedEarlier
	case s.TokenName != "" && s.TokenName != record.Request.TokenName:
		conflict = protocol.DeletedByOtherToken
	case s.ListsConflicts && earliest < s.SinceUnixMilli:
		conflict = protocol.DeleteTimeUncertain
	}
	switch {
	case s.ListsConflicts:
		return false, conflict
	case conflict != "" || earliest >= s.BeforeUnixMilli || s.Site != nil && *s.Site != record.Site:
		return false, ""
	case earliest < s.SinceUnixMilli || latest >= s.BeforeUnixMilli:
		return false, protocol.DeleteTimeUncertain
	}
	return true, ""
}

// selectMatches excludes the matches with a tombstone before earlierUnix. It reports whether another has one before gapEndUnix.
func (s *pageSearch) selectMatches(earlierUnix, gapEndUnix int64) (mayBeRepeats bool, _ error) {
	for volume, ids := range s.matches {
		earlier, err := s.getTombstonesBefore(volume, earlierUnix)
		unrecorded := earlier
		if err == nil && gapEndUnix > earlierUnix {
			unrecorded, err = s.getTombstonesBefore(volume, gapEndUnix)
		}
		if err != nil {
			return false, err
		}
		for _, id := range ids {
			if sequence := uint32(id.Needle.Sequence); earlier.Contains(sequence) {
				s.excludeObject(id, protocol.DeletedEarlier)
			} else {
				s.page.IDs, mayBeRepeats = append(s.page.IDs, id.String()), mayBeRepeats || unrecorded.Contains(sequence)
			}
		}
	}
	return mayBeRepeats, nil
}

func (s *pageSearch) getTombstonesBefore(volume cluster.VolumeID, endUnix int64) (*roaring.Bitmap, error) {
	tombstones, later, err := s.view.GetTrash(volume, endUnix, math.MaxInt64)
	return roaring.AndNot(tombstones, later), err
}
