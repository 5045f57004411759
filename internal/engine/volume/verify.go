package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// Report is the result of Verify.
type Report struct {
	// BadNeedles is ascending. PatchNeedle repairs each.
	BadNeedles []cluster.Sequence
	// BadRanges lists the bad blocks of a parity fragment, ascending. PatchRange repairs each.
	BadRanges []index.Extent
	// MetadataErr describes a damaged superblock or index file. Verify has rewritten it unless the disk is read-only.
	MetadataErr   error
	VerifiedBytes int64

	partsAndManifests []cluster.Sequence
	earlierAttempts   []needle.Attempt
}

// HasBadData reports whether the shard needs patches.
func (r Report) HasBadData() bool { return len(r.BadNeedles) > 0 || len(r.BadRanges) > 0 }

// Verify reads the whole shard from the disk, past the page cache, and checks every checksum. Unreadable sectors
// count as bad data. An error that wraps ErrCorrupt means damage that no patch can repair.
func (sh *Shard) Verify(ctx context.Context, pace Pacer) (Report, error) {
	var report Report
	var err error
	verified := sh.contents.Load()
	if report.MetadataErr, err = sh.verifyMetadata(pace.bindContext(ctx)); err == nil {
		err = sh.verifyData(pace.bindContext(ctx), &report)
	}
	if report.HasBadData() {
		sh.dismissPurgedRanges(verified, pace.bindContext(ctx), &report)
	}
	if err == nil {
		err = sh.GetState().CheckComplete()
	}
	return report, err
}

func (sh *Shard) verifyData(pace boundPacer, report *Report) error {
	if sh.super.isParity() {
		return sh.verifyParity(pace, report)
	}
	state := sh.GetState()
	return sh.verifyNeedles(state.First, state.End, pace, report)
}

// isDamage tells lost bytes from a failure to look at them, such as a lack of descriptors.
func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || vfs.IsMediumError(err) }

// verifyNeedles checks the needles from first up to, and excluding, end.
func (sh *Shard) verifyNeedles(first, end cluster.Sequence, pace boundPacer, report *Report) error {
	// One unreadable sector fails a whole piece, so the needles before singleEnd are read one by one.
	for singleEnd := first; first < end; {
		maxBytes := streamBytes
		if first < singleEnd {
			maxBytes = 0
		}
		run, err := sh.planRun(first, end, maxBytes)
		if err == nil {
			first, err = sh.verifyRun(run, pace, report)
		}
		switch {
		case err == nil:
		case !isDamage(err):
			return err
		case run.End == run.First+1:
			report.BadNeedles, first = append(report.BadNeedles, run.First), run.End
		default:
			failed, _ := run.contents.index.Locate(first)
			singleEnd = min(run.End, run.contents.index.FindSequence(failed.End()+iosched.PieceBytes)+1)
		}
	}
	return nil
}

// verifyRun reads and checks a planned run, and returns the first needle that it has not checked.
func (sh *Shard) verifyRun(run Run, pace boundPacer, report *Report) (next cluster.Sequence, err error) {
	var maxRecordBytes int64
	for sequence, extent := range run.contents.index.IterateFrom(run.First) {
		if sequence >= run.End {
			break
		}
		maxRecordBytes = max(maxRecordBytes, extent.Length)
	}
	next = run.First
	runEnd := run.offset + int64(run.length)
	err = sh.streamRange(index.Extent{Offset: run.offset, Length: int64(run.length)}, maxRecordBytes, pace, func(offset int64, data []byte) (usedBytes int) {
		run.offset, run.Data.Bytes, usedBytes = offset, data, len(data)
		for dataEnd := offset + int64(len(data)); next < run.End; next++ {
			if extent, _ := run.contents.index.Locate(next); min(extent.End(), runEnd) > dataEnd {
				usedBytes = int(min(extent.Offset, dataEnd) - offset)
				break
			}
			report.checkNeedle(run, next)
		}
		report.VerifiedBytes += int64(usedBytes)
		return usedBytes
	})
	return next, err
}

func (r *Report) checkNeedle(run Run, sequence cluster.Sequence) {
	record, header, err := run.verifyRecord(sequence)
	if err == nil {
		r.earlierAttempts = append(r.earlierAttempts, header.Layout.ListEarlierAttempts(record)...)
	}
	switch {
	case errors.Is(err, ErrDropped):
	case err != nil:
		r.BadNeedles = append(r.BadNeedles, sequence)
	case header.Kind != needle.KindObject:
		r.partsAndManifests = append(r.partsAndManifests, sequence)
	}
}

// verifyParity reads the file in order, and so compares the checksums only when it has reached the trailer.
func (sh *Shard) verifyParity(pace boundPacer, report *Report) error {
	actualTable := make([]byte, sh.super.getChecksumTableBytes())
	isRead := make([]bool, len(actualTable)/checksumSize)
	var trailer []byte
	for next := int64(0); next < sh.super.areaBytes; {
		extent := index.Extent{Offset: next, Length: min(streamBytes, sh.super.areaBytes-next)}
		if extent.End() == sh.super.areaBytes { // a separate read of the trailer would wait for a rotation
			extent.Length += sh.super.trailerBytes
		}
		err := sh.streamRange(extent, ParityBlockSize, pace, func(offset int64, data []byte) int {
			if offset+int64(len(data)) < sh.super.areaBytes {
				data = data[:roundDown(int64(len(data)), ParityBlockSize)]
			}
			parityLength := min(int64(len(data)), max(sh.super.areaBytes-offset, 0))
			trailer = append(trailer, data[parityLength:]...)
			for block := range slices.Chunk(data[:parityLength], ParityBlockSize) {
				endian.PutUint32(actualTable[next/ParityBlockSize*checksumSize:], needle.UpdateChecksum(0, block))
				isRead[next/ParityBlockSize] = true
				next += int64(len(block))
			}
			return len(data)
		})
		if isDamage(err) {
			next = min(next+iosched.PieceBytes+ParityBlockSize, sh.super.areaBytes)
		} else if err != nil {
			return err
		}
		report.VerifiedBytes += next - extent.Offset
	}
	if int64(len(trailer)) < sh.super.trailerBytes { // the area is empty, or its end is unreadable
		stored, err := sh.readUncached(areaOffset+sh.super.areaBytes, int(sh.super.trailerBytes), pace)
		if err != nil {
			return err
		}
		defer stored.Release()
		trailer = stored.Bytes
	}
	if _, err := sh.parseStripeIndexes(trailer[len(actualTable):]); err != nil {
		return err
	}
	if sh.isPartial { // a trial decode reads the last blocks next
		firstBlock := max(len(isRead)-checksumReadAheadCount, 0)
		sh.recentChecksums.Store(&checksumRange{sh.contents.Load(), int64(firstBlock), slices.Clone(trailer[firstBlock*checksumSize : len(actualTable)])})
	}
	for block := range isRead {
		if !isRead[block] || endian.Uint32(actualTable[block*checksumSize:]) != endian.Uint32(trailer[block*checksumSize:]) {
			offset := int64(block) * ParityBlockSize
			report.BadRanges = append(report.BadRanges, index.Extent{Offset: offset, Length: min(ParityBlockSize, sh.super.areaBytes-offset)})
		}
	}
	return nil
}

// verifyMetadata compares the superblock and the index file with the state in memory, and rewrites what differs.
func (sh *Shard) verifyMetadata(pace boundPacer) (damage, err error) {
	if sh.contents.Load().isIncomplete {
		return nil, nil // the state in memory must not replace what the next mount may be able to read
	}
	superblockDamage, err := sh.verifySuperblock(pace)
	if err != nil {
		return superblockDamage, err
	}
	indexDamage, err := sh.verifyIndexFile()
	return errors.Join(superblockDamage, indexDamage), err
}

func (sh *Shard) verifySuperblock(pace boundPacer) (damage, err error) {
	stored, damage := sh.readSuperblock(pace)
	switch {
	case damage != nil && !isDamage(damage):
		return nil, damage
	case damage == nil && stored != sh.super:
		damage = fmt.Errorf("%w: superblock differs from the one in the index file", ErrCorrupt)
	}
	if damage == nil || sh.disk.options.ReadOnly {
		return damage, nil
	}
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	return damage, sh.rewriteDataFile(sh.writeSuperblock)
}

func (sh *Shard) verifyIndexFile() (damage, err error) {
	// An open write replica replaces its checkpoint soon, and its appends must not wait for this check.
	if sh.contents.Load().isOpen {
		return nil, nil
	}
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	if sh.isClosed.Load() {
		return nil, ErrClosed
	}
	stored, damage := vfs.ReadFile(sh.disk.fileSystem, sh.disk.getPath(sh.getName(), IndexSuffix))
	if damage != nil && !isDamage(damage) && !errors.Is(damage, fs.ErrNotExist) {
		return nil, damage
	}
	if sh.disk.options.ReadOnly {
		// Recovery has not saved its result, so a checkpoint, or none, is what a sound write replica may have.
		if damage == nil {
			_, _, damage = sh.disk.readIndexFile(sh.getName())
		} else if sh.super.info.WriteReplica && errors.Is(damage, fs.ErrNotExist) {
			damage = nil
		}
		return damage, nil
	}
	current := sh.contents.Load()
	if current.hasTornTail { // the mount has kept an older checkpoint, or none, and PurgeTornTail replaces it
		return nil, nil
	}
	if damage == nil && !bytes.Equal(stored, encodeIndexFile(sh.super, current)) {
		damage = fmt.Errorf("%w: index file differs from the index in memory", ErrCorrupt)
	}
	if damage == nil {
		return nil, nil
	}
	return damage, sh.writeIndexFile(current)
}
