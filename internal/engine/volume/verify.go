package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/mipic/haystore/internal/cluster"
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
}

// HasBadData reports whether the shard needs patches.
func (r Report) HasBadData() bool { return len(r.BadNeedles) > 0 || len(r.BadRanges) > 0 }

// Verify reads the whole shard from the disk, past the page cache, and checks every checksum. Unreadable sectors
// count as bad data. An error that wraps ErrCorrupt means damage that no patch can repair.
func (c *Shard) Verify(ctx context.Context, pace Pacer) (Report, error) {
	var report Report
	var err error
	if report.MetadataErr, err = c.verifyMetadata(); err == nil {
		err = c.verifyData(pace.bindContext(ctx), &report)
	}
	if err == nil {
		err = c.GetState().CheckComplete()
	}
	return report, err
}

func (c *Shard) verifyData(pace boundPacer, report *Report) error {
	if c.super.isParity() {
		return c.verifyParity(pace, report)
	}
	state := c.GetState()
	return c.verifyNeedles(state.First, state.End, backgroundTransferBytes, pace, report)
}

// isDamage tells lost bytes from a failure to look at them, such as a lack of descriptors.
func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) }

// verifyNeedles checks the needles from first up to, and excluding, end, in runs of at most maxBytes.
func (c *Shard) verifyNeedles(first, end cluster.Sequence, maxBytes int, pace boundPacer, report *Report) error {
	for first < end {
		run, err := c.readRun(first, end, maxBytes, pace)
		switch {
		case err == nil:
			for sequence := first; sequence < run.End; sequence++ {
				report.checkNeedle(run, sequence)
			}
			report.VerifiedBytes += int64(len(run.Data.Bytes))
			run.Data.Release()
		case !isDamage(err):
			return err
		case run.End == first+1:
			report.BadNeedles = append(report.BadNeedles, first)
		default:
			// One unreadable sector fails a whole run, so its needles are read one by one.
			if err := c.verifyNeedles(first, run.End, 0, pace, report); err != nil {
				return err
			}
		}
		first = run.End
	}
	return nil
}

func (r *Report) checkNeedle(run Run, sequence cluster.Sequence) {
	switch _, header, err := run.verifyRecord(sequence); {
	case errors.Is(err, ErrDropped):
	case err != nil:
		r.BadNeedles = append(r.BadNeedles, sequence)
	case header.Kind != needle.KindObject:
		r.partsAndManifests = append(r.partsAndManifests, sequence)
	}
}

func (c *Shard) verifyParity(pace boundPacer, report *Report) error {
	if _, err := c.readStripeIndexes(); err != nil {
		return err
	}
	checksums, err := c.readBlockChecksums(0, c.super.areaBytes)
	if err != nil {
		return err
	}
	defer checksums.Release()
	for offset := int64(0); offset < c.super.areaBytes; offset += backgroundTransferBytes {
		length := min(backgroundTransferBytes, c.super.areaBytes-offset)
		switch blocks, err := c.readUncached(areaOffset+offset, int(length), pace); {
		case err == nil:
			report.BadRanges = append(report.BadRanges, findBadBlocks(offset, blocks.Bytes, checksums.Bytes[offset/ParityBlockSize*checksumSize:])...)
			blocks.Release()
		case isDamage(err):
			report.BadRanges = append(report.BadRanges, index.Extent{Offset: offset, Length: length})
		default:
			return err
		}
		report.VerifiedBytes += length
	}
	return nil
}

// verifyMetadata compares the superblock and the index file with the state in memory, and rewrites what differs.
func (c *Shard) verifyMetadata() (damage, err error) {
	if c.contents.Load().isIncomplete {
		return nil, nil // the state in memory must not replace what the next mount may be able to read
	}
	superblockDamage, err := c.verifySuperblock()
	if err != nil {
		return superblockDamage, err
	}
	indexDamage, err := c.verifyIndexFile()
	return errors.Join(superblockDamage, indexDamage), err
}

func (c *Shard) verifySuperblock() (damage, err error) {
	stored, damage := c.readSuperblock()
	switch {
	case damage != nil && !isDamage(damage):
		return nil, damage
	case damage == nil && stored != c.super:
		damage = fmt.Errorf("%w: superblock differs from the one in the index file", ErrCorrupt)
	}
	if damage == nil || c.disk.options.ReadOnly {
		return damage, nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return damage, c.rewriteDataFile(c.writeSuperblock)
}

func (c *Shard) verifyIndexFile() (damage, err error) {
	// An open write replica replaces its checkpoint soon, and its appends must not wait for this check.
	if c.contents.Load().isOpen {
		return nil, nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isClosed.Load() {
		return nil, ErrClosed
	}
	stored, damage := vfs.ReadFile(c.disk.fileSystem, c.disk.getPath(c.getName(), IndexSuffix))
	if damage != nil && !isDamage(damage) && !errors.Is(damage, fs.ErrNotExist) {
		return nil, damage
	}
	if c.disk.options.ReadOnly {
		// Recovery has not saved its result, so a checkpoint, or none, is what a sound write replica may have.
		if damage == nil {
			_, _, damage = c.disk.readIndexFile(c.getName())
		} else if c.super.info.WriteReplica && errors.Is(damage, fs.ErrNotExist) {
			damage = nil
		}
		return damage, nil
	}
	current := c.contents.Load()
	if damage == nil && !bytes.Equal(stored, encodeIndexFile(c.super, current)) {
		damage = fmt.Errorf("%w: index file differs from the index in memory", ErrCorrupt)
	}
	if damage == nil {
		return nil, nil
	}
	return damage, c.writeIndexFile(current)
}
