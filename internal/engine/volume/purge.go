package volume

import (
	"context"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func (c *contents) isPurged(sequence cluster.Sequence) bool {
	return c.purged != nil && c.purged.Contains(uint32(sequence))
}

func (c *contents) listPurged() *roaring.Bitmap {
	if c.purged == nil {
		return roaring.New()
	}
	return c.purged
}

func (c *contents) setPurged(purged *roaring.Bitmap) {
	if !purged.IsEmpty() {
		c.purged, c.purgeSummary = purged, metadata.NewPurgeSummary(purged)
	}
}

// ListPurgedNeedles returns the needles that the shard durably stores, or as parity encodes, as blank records. The result is read-only.
func (sh *Shard) ListPurgedNeedles() *roaring.Bitmap { return sh.contents.Load().listPurged() }

// LocateRecord returns the extent of a needle, purged or not, in the shard or in a parity fragment's stripe. Its length is
// zero if there is none.
func (sh *Shard) LocateRecord(sequence cluster.Sequence) (extent index.Extent, _ error) {
	needles := sh.GetIndex()
	if sh.super.isParity() {
		indexes, err := sh.LoadStripeIndexes()
		if err != nil {
			return extent, err
		}
		needles = indexes[sh.super.info.Stripe.FindFragment(sequence)]
	}
	extent, _ = needles.Locate(sequence)
	return extent, nil
}

// RoundToParityBlocks extends a range of a parity fragment to whole blocks.
func (sh *Shard) RoundToParityBlocks(extent index.Extent) index.Extent {
	start := roundDown(extent.Offset, ParityBlockSize)
	return index.Extent{Offset: start, Length: min(roundUp(extent.End(), ParityBlockSize), sh.super.areaBytes) - start}
}

// PurgeNeedles atomically replaces needles by blank records. A parity fragment needs parity: the new content of all
// blocks that they overlap. The caller bounds the needles' bytes, which are held in memory.
//
// After an error the shard is unchanged, unless State.HasIntent is set. The next mount or purge then completes this one.
func (sh *Shard) PurgeNeedles(ctx context.Context, needles *roaring.Bitmap, parity []Patch, pace Pacer) error {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	editor := blockEditor{shard: sh, pace: pace.bindContext(ctx), blocks: map[int64][]byte{}}
	// A cancellation must not leave a running store with half an intent applied.
	uncancelled := pace.bindContext(context.WithoutCancel(ctx))
	if state := sh.GetState(); sh.isClosed.Load() {
		return ErrClosed
	} else if state.IsOpen || state.IsIncomplete {
		return fmt.Errorf("%w: it is open or incomplete", ErrCannotPatch)
	}
	err := sh.applyIntent(uncancelled)
	if err == nil && sh.super.isParity() {
		err = editor.addParity(parity)
	} else if err == nil {
		err = editor.addBlanks(needles)
	}
	if err != nil {
		return err
	}
	intended := *sh.contents.Load()
	intended.intent = &purgeIntent{purged: roaring.Or(intended.listPurged(), needles), blocks: editor.listBlocks()}
	if err := sh.replaceIndexFile(&intended, editor.pace); err != nil {
		return err
	}
	if err := uncancelled.runOperation(iosched.SyncAccess, sh.disk.syncDirectory); err != nil {
		return err
	}
	sh.contents.Store(&intended)
	return sh.applyIntent(uncancelled)
}

func (sh *Shard) buildBlank(sequence cluster.Sequence, length int64) []byte {
	record := make([]byte, length)
	needle.Blank{Key: sh.getKey(sequence), Length: length}.Fill(record, 0, sh.super.info.Salt)
	return record
}

func (e blockEditor) addBlanks(needles *roaring.Bitmap) error {
	for sequence := range roaring.Values(needles) {
		extent, err := e.shard.contents.Load().locateRecord(cluster.Sequence(sequence))
		if err != nil { // the extent of a bad needle may be an estimate
			return fmt.Errorf("%w: needle %d: %w", ErrCannotPatch, sequence, err)
		}
		if err := e.addPatch(extent.Offset, e.shard.buildBlank(cluster.Sequence(sequence), extent.Length)); err != nil {
			return err
		}
	}
	return nil
}

func (e blockEditor) addParity(patches []Patch) error {
	for _, patch := range patches {
		if extent := (index.Extent{Offset: patch.Offset, Length: int64(len(patch.Data))}); patch.Offset < 0 || e.shard.RoundToParityBlocks(extent) != extent {
			return fmt.Errorf("%w: %d bytes at offset %d are not whole blocks of %d", ErrOutOfRange, extent.Length, extent.Offset, ParityBlockSize)
		}
		var checksums []byte
		for block := range slices.Chunk(patch.Data, ParityBlockSize) {
			checksums = endian.AppendUint32(checksums, needle.UpdateChecksum(0, block))
		}
		if err := e.addPatch(patch.Offset, patch.Data); err != nil {
			return err
		}
		if err := e.addPatch(e.shard.super.areaBytes+patch.Offset/ParityBlockSize*checksumSize, checksums); err != nil {
			return err
		}
	}
	return nil
}

// applyIntent does nothing without an intent. The caller holds writeMutex. A repetition after a failed sync is safe, because
// it writes every block again.
func (sh *Shard) applyIntent(pace boundPacer) error {
	applied := *sh.contents.Load()
	intent := applied.intent
	if intent == nil {
		return nil
	}
	if err := sh.rewriteDataFile(func(file vfs.File) error {
		if err := intent.writeBlocks(file, pace); err != nil {
			return err
		}
		return pace.runOperation(iosched.SyncAccess, file.Sync)
	}); err != nil {
		return err
	}
	applied.intent = nil
	applied.setPurged(intent.purged)
	sh.contents.Store(&applied)
	return sh.replaceIndexFile(&applied, pace) // if a power loss undoes this, the next mount applies the intent again
}

// recoverIntent completes an interrupted purge. If that fails, the shard serves what verifies, and has to be replaced.
func (sh *Shard) recoverIntent() {
	if sh.disk.options.ReadOnly {
		return
	}
	err := sh.applyIntent(transferUnpaced)
	if err != nil {
		sh.disk.options.Logger.Warn("completing an interrupted purge failed", "copy", sh.getName(), "error", err)
	}
	if recovered := *sh.contents.Load(); recovered.intent != nil {
		recovered.isIncomplete = true
		sh.contents.Store(&recovered)
	}
}

// dismissPurgedRanges removes from report what a purge has changed since the verification of verified began.
func (sh *Shard) dismissPurgedRanges(verified *contents, pace boundPacer, report *Report) {
	sh.writeMutex.Lock()
	current := sh.contents.Load()
	sh.writeMutex.Unlock()
	if intent := current.intent; intent != nil && sh.disk.options.ReadOnly { // the next mount writes these blocks
		report.BadNeedles = slices.DeleteFunc(report.BadNeedles, func(sequence cluster.Sequence) bool { return intent.purged.Contains(uint32(sequence)) })
		report.BadRanges = slices.DeleteFunc(report.BadRanges, func(bad index.Extent) bool {
			return slices.ContainsFunc(intent.blocks, func(block Patch) bool { return block.Offset == areaOffset+bad.Offset })
		})
	}
	if current.purged == verified.purged {
		return
	}
	report.BadNeedles = slices.DeleteFunc(report.BadNeedles, func(sequence cluster.Sequence) bool {
		return current.isPurged(sequence) && !verified.isPurged(sequence)
	})
	report.BadRanges = slices.DeleteFunc(report.BadRanges, func(bad index.Extent) bool {
		data, err := sh.readVerifiedParity(bad.Offset, int(bad.Length), pace)
		data.Release()
		return err == nil
	})
}
