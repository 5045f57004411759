package volume

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	// maxBisections bounds the failed reads of one window, each of which can take a hard disk seconds. Isolating one
	// unreadable block takes 11.
	maxBisections = 128
	// saltSampleBytes exceeds the content of one needle, in which an uploader could have placed records, several times.
	saltSampleBytes = 4 * needle.MaxContentLength
)

// scanner finds the self-describing records of a record area. It continues past zeros, damage and unreadable blocks.
type scanner struct {
	source *Shard
	// limit is the number of bytes of the record area to scan.
	limit int64
	// expectedSalt, unless nil, settles a dispute between inferred salts.
	expectedSalt *uint32
	// window holds the bytes from windowOffset on.
	window       buffer.Ref
	windowOffset int64
	// unreadBytes counts the bytes before unreadEnd that the disk did not return. They appear as zeros.
	unreadBytes, unreadEnd int64
}

// foundRecord is a record whose header verifies.
type foundRecord struct {
	index.Extent
	sequence        cluster.Sequence
	kind            needle.Kind
	isIntact        bool
	isBlank         bool
	earlierAttempts []needle.Attempt
}

func (s *scanner) releaseWindow() {
	s.window.Release()
	s.window, s.windowOffset = buffer.Ref{}, 0
}

// findRecords returns the records from offset on, in ascending order of offset and without overlaps.
func (s *scanner) findRecords(offset int64) (records []foundRecord, _ error) {
	defer s.releaseWindow()
	for offset+needle.Alignment <= s.limit {
		header, err := s.read(offset, needle.HeaderSize)
		if err != nil {
			return nil, err
		}
		record, err := s.checkRecord(offset, s.source.super.getRecordSalt(header))
		if err != nil {
			return nil, err
		}
		if record.isIntact || record.Length > 0 && !s.source.super.isSaltAmbiguous {
			if last := len(records) - 1; last >= 0 && records[last].End() > offset {
				records = records[:last]
			}
			records = append(records, record)
		}
		// The header of a damaged record may be a misdirected write, so its length is not trusted.
		if offset += needle.Alignment; record.isIntact {
			offset = record.End()
		}
	}
	return records, nil
}

// inferSalt returns the salt with which most bytes at the start of the area verify. isFound is false if none do.
// A damaged header verifies with a salt of its own, so a salt that a second record or one of superblocks confirms comes first.
// If several salts verify and none is confirmed, it returns zero and sets the source's isSaltAmbiguous.
// It sets isSaltUnproven if all records with the returned salt could lie within the content of one damaged needle.
func (s *scanner) inferSalt(superblocks damagedSuperblocks) (bestSalt uint32, isFound bool, _ error) {
	defer s.releaseWindow()
	verifiedBytes, recordCounts := map[uint32]int64{}, map[uint32]int{}
	// The records before contiguousEnd follow one another from the start of the area, so no upload has supplied contiguousSalts.
	contiguousEnd, contiguousSalts := int64(0), map[uint32]bool{}
	for offset := int64(0); offset+needle.Alignment <= s.limit && (verifiedBytes[bestSalt] < saltSampleBytes || recordCounts[bestSalt] < 2); {
		data, err := s.read(offset, needle.HeaderSize)
		var record foundRecord
		salt, hasHeader := needle.InferSalt(data)
		if hasHeader {
			record, err = s.checkRecord(offset, salt)
		}
		if err != nil {
			return 0, false, err
		}
		if offset += needle.Alignment; record.isIntact {
			if offset = record.End(); record.Offset == contiguousEnd {
				contiguousEnd, contiguousSalts[salt] = offset, true
			}
			verifiedBytes[salt], recordCounts[salt] = verifiedBytes[salt]+record.Length, min(recordCounts[salt]+1, 2)
			if recordCounts[salt] == 1 && superblocks.confirmsSalt(salt) {
				recordCounts[salt]++
			}
			if cmp.Or(recordCounts[salt]-recordCounts[bestSalt], cmp.Compare(verifiedBytes[salt], verifiedBytes[bestSalt])) > 0 {
				bestSalt = salt
			}
		}
	}
	if s.source.super.isSaltAmbiguous = len(verifiedBytes) > 1 && recordCounts[bestSalt] < 2; s.source.super.isSaltAmbiguous {
		bestSalt = 0
	}
	isProven := contiguousSalts[bestSalt] || superblocks.confirmsSalt(bestSalt) || verifiedBytes[bestSalt] > 2*needle.MaxContentLength
	s.source.super.isSaltUnproven = !isProven || s.source.super.isSaltAmbiguous
	s.source.super.isSaltDisputed = s.source.super.isSaltUnproven && len(verifiedBytes) > 1
	// The dispute stays recorded, because a restore may have taken expectedSalt from another such file.
	if s.source.super.isSaltDisputed && s.expectedSalt != nil && verifiedBytes[*s.expectedSalt] > 0 {
		bestSalt, s.source.super.isSaltAmbiguous = *s.expectedSalt, false
	}
	return bestSalt, len(verifiedBytes) > 0, nil
}

// checkRecord returns a record of length zero unless a header of the volume, with room for its record, is at offset.
func (s *scanner) checkRecord(offset int64, salt uint32) (foundRecord, error) {
	data, err := s.read(offset, needle.HeaderSize)
	if err != nil {
		return foundRecord{}, err
	}
	if blank, isBlank := needle.ParseBlank(data, salt); isBlank && blank.Key.Volume == s.source.super.info.Volume && offset+blank.Length <= s.limit {
		data, err = s.read(offset, blank.Length)
		isIntact := err == nil && blank.Verify(data, salt) == nil
		return foundRecord{Extent: index.Extent{Offset: offset, Length: blank.Length}, sequence: blank.Key.Sequence, isIntact: isIntact, isBlank: isIntact}, err
	}
	header, err := needle.ParseHeader(data, salt)
	if err != nil && !errors.Is(err, ErrCorrupt) && !s.source.super.isSalvaged {
		return foundRecord{}, fmt.Errorf("%w: %w", ErrUnknownVersion, err)
	}
	extent := index.Extent{Offset: offset, Length: int64(header.Layout.GetRecordLength())}
	if err != nil || header.Key.Volume != s.source.super.info.Volume || extent.End() > s.limit {
		return foundRecord{}, nil
	}
	if data, err = s.read(offset, extent.Length); err != nil {
		return foundRecord{}, err
	}
	_, verifyErr := needle.VerifyRecord(data, header.Key, salt)
	found := foundRecord{Extent: extent, sequence: header.Key.Sequence, kind: header.Kind, isIntact: verifyErr == nil}
	if found.isIntact {
		found.earlierAttempts = header.Layout.ListEarlierAttempts(data)
	}
	return found, nil
}

// read returns bytes that stay valid until the next call. Offsets do not decrease until releaseWindow.
func (s *scanner) read(offset, length int64) (_ []byte, err error) {
	if offset+length > s.windowOffset+int64(len(s.window.Bytes)) {
		s.releaseWindow()
		s.windowOffset = offset - offset%vfs.DirectAlignment
		end := min(max(offset+length, s.windowOffset+backgroundTransferBytes), s.limit)
		bisectionBudget := maxBisections
		if s.window, err = s.readAroundErrors(s.windowOffset, end, &bisectionBudget); err != nil {
			return nil, err
		}
	}
	return s.window.Bytes[offset-s.windowOffset:][:length], nil
}

// readAroundErrors bisects a range that fails to read, and returns zeros for its unreadable blocks.
func (s *scanner) readAroundErrors(start, end int64, bisectionBudget *int) (buffer.Ref, error) {
	data, err := s.source.readUncached(areaOffset+start, int(end-start), transferUnpaced)
	if notify := s.source.disk.options.OnScanRead; notify != nil {
		notify()
	}
	if !isDamage(err) {
		return data, err
	}
	data = buffer.Get(int(end - start))
	if end-start <= vfs.DirectAlignment || *bisectionBudget == 0 {
		clear(data.Bytes)
		s.unreadBytes += max(end-max(start, s.unreadEnd), 0) // windows overlap
		s.unreadEnd = max(s.unreadEnd, end)
		return data, nil
	}
	*bisectionBudget--
	middle := start + roundUp((end-start)/2, vfs.DirectAlignment)
	for _, half := range [][2]int64{{start, middle}, {middle, end}} {
		piece, err := s.readAroundErrors(half[0], half[1], bisectionBudget)
		if err != nil {
			return releaseOnError(data, err)
		}
		copy(data.Bytes[half[0]-start:], piece.Bytes)
		piece.Release()
	}
	return data, nil
}
