package volume

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// Shard is one replica or fragment. All methods are safe for concurrent use, and no read waits for a write.
type Shard struct {
	disk  *Disk
	super superblock
	// isPartial is cleared before the shard is handed to its user.
	isPartial bool

	contents atomic.Pointer[contents]
	isClosed atomic.Bool
	// handle is nil while the shard has no descriptor in the disk's HandleCache.
	handle atomic.Pointer[handle]
	// stripeIndexes is loaded by a parity fragment's first degraded read.
	stripeIndexes atomic.Pointer[StripeIndexes]
	// recentChecksums is the part of a parity fragment's checksum table that was read last.
	recentChecksums atomic.Pointer[checksumRange]

	// writeMutex serializes changes to the files, to contents and to isClosed. It guards appender.
	writeMutex sync.Mutex
	// appender is nil unless the shard takes appends.
	appender *appender
}

// contents is an immutable description of a shard's durable records.
type contents struct {
	// index is empty for a parity fragment.
	index *index.Index
	// badNeedles is ascending. Each has a nonzero length in index, so that it is never mistaken for a dropped one.
	badNeedles []cluster.Sequence
	// partsAndManifests is ascending, and meaningful only if hasKinds is set.
	partsAndManifests []cluster.Sequence
	hasKinds          bool
	// earlierAttempts is the result of ListEarlierAttempts.
	earlierAttempts []needle.Attempt
	// purged is nil or has the needles that are blank records. intent is set while a purge changes the data file.
	purged       *roaring.Bitmap
	purgeSummary metadata.PurgeSummary
	intent       *purgeIntent
	hasTornTail  bool
	intactEnd    cluster.Sequence
	isOpen       bool
	// hasFailedAppend is set in a closed write replica until the bytes of its failed append are truncated.
	hasFailedAppend bool
	// An incomplete index is never saved, so the next mount scans again.
	isIncomplete bool
	unreadBytes  int64
}

func (c *contents) isBad(sequence cluster.Sequence) bool {
	_, isFound := slices.BinarySearch(c.badNeedles, sequence)
	return isFound
}

// State is a snapshot of a shard. Everything that it counts is durable.
type State struct {
	// The shard covers the sequence numbers from First up to, and excluding, End. A parity fragment covers its stripe.
	First, End cluster.Sequence
	// IntactEnd is End, unless recovery found a bad needle before a valid one beyond a write replica's checkpoint.
	// That is either bit rot or an unacknowledged batch torn by a power loss.
	IntactEnd cluster.Sequence
	// AreaBytes is the length of the record area, and SizeBytes that of the data file.
	AreaBytes    int64
	SizeBytes    int64
	DroppedCount uint32
	// Purged summarizes ListPurgedNeedles. HasIntent is set while a purge of further needles is durable and unfinished.
	Purged    metadata.PurgeSummary
	HasIntent bool
	// BadCount is the length of ListBadNeedles.
	BadCount int
	// IsOpen is set while the shard takes appends.
	IsOpen bool
	// IsIncomplete is set if the shard cannot be repaired in place. It still serves every needle that verifies.
	IsIncomplete bool
	// IsSalvaged is set if both the superblock and the index file are lost. The shard then appears as an incomplete
	// replica of generation 0, with the salt of its records, or 0 if none verifies or they disagree.
	IsSalvaged bool
	// UnreadBytes counts the bytes that the scan could not read. They may hold any needle, also one beyond End.
	UnreadBytes int64
}

// CheckComplete explains IsIncomplete with an error that wraps ErrCorrupt.
func (s State) CheckComplete() error {
	switch {
	case s.IsSalvaged:
		return fmt.Errorf("%w: superblock and index file are lost", ErrCorrupt)
	case s.UnreadBytes > 0:
		return fmt.Errorf("%w: scan could not read %d bytes", ErrCorrupt, s.UnreadBytes)
	case s.IsIncomplete && s.HasIntent:
		return fmt.Errorf("%w: an interrupted purge cannot be completed", ErrCorrupt)
	case s.IsIncomplete:
		return fmt.Errorf("%w: data file contradicts its superblock", ErrCorrupt)
	}
	return nil
}

// GetInfo returns the shard's identity.
func (sh *Shard) GetInfo() cluster.ShardInfo { return sh.super.info }

// GetState returns the current state without blocking.
func (sh *Shard) GetState() State {
	contents := sh.contents.Load()
	state := State{
		First: contents.index.GetFirst(), End: contents.index.GetEnd(), IntactEnd: contents.intactEnd,
		AreaBytes: contents.index.GetAreaBytes(), DroppedCount: sh.super.droppedCount,
		BadCount: len(contents.badNeedles), IsOpen: contents.isOpen, Purged: contents.purgeSummary, HasIntent: contents.intent != nil,
		IsIncomplete: contents.isIncomplete, IsSalvaged: sh.super.isSalvaged, UnreadBytes: contents.unreadBytes,
	}
	if sh.super.isParity() {
		state.End, state.AreaBytes = sh.super.end, sh.super.areaBytes
	}
	state.SizeBytes = areaOffset + state.AreaBytes + sh.super.trailerBytes
	if sh.super.layout == index.BlockAligned {
		state.SizeBytes = index.RoundUpToBlock(state.SizeBytes)
	}
	return state
}

// GetIndex returns a snapshot of the index, which is empty for a parity fragment. The extents of consecutive bad
// needles may be estimates.
func (sh *Shard) GetIndex() *index.Index { return sh.contents.Load().index }

// ListBadNeedles returns, in ascending order, the needles that recovery found damaged or missing and that have
// not been patched since. Reading one fails with ErrCorrupt. Verify finds later damage.
func (sh *Shard) ListBadNeedles() []cluster.Sequence {
	return slices.Clone(sh.contents.Load().badNeedles)
}

// ListPartsAndManifests returns, in ascending order, the needles that are not known to be whole objects. The list is
// read-only. isKnown is false if the index file has version 1, and then only the headers tell.
func (sh *Shard) ListPartsAndManifests() (sequences []cluster.Sequence, isKnown bool) {
	contents := sh.contents.Load()
	return slices.Clip(contents.partsAndManifests), contents.hasKinds
}

func (sh *Shard) getName() Name {
	return Name{Volume: sh.super.info.Volume, Shard: sh.super.info.Shard}
}

func (sh *Shard) getKey(sequence cluster.Sequence) cluster.NeedleKey {
	return cluster.NeedleKey{Volume: sh.super.info.Volume, Sequence: sequence}
}

func (sh *Shard) getDataPath() string {
	if sh.isPartial {
		return sh.disk.getPath(sh.getName(), DataSuffix+vfs.PartialSuffix)
	}
	return sh.disk.getPath(sh.getName(), DataSuffix)
}

func (sh *Shard) openDataFile(flags vfs.OpenFlags) (vfs.File, error) {
	if sh.isClosed.Load() {
		return nil, ErrClosed
	}
	file, err := sh.disk.fileSystem.Open(sh.getDataPath(), flags)
	if err != nil && sh.isClosed.Load() {
		return nil, ErrClosed
	}
	return file, err
}

// Close ends any appends and frees the shard's descriptors. Reads in flight finish, and later calls fail with
// ErrClosed. It may be repeated.
func (sh *Shard) Close() error {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	err := sh.endAppendsLocked(transferUnpaced)
	sh.isClosed.Store(true)
	sh.disk.options.Handles.evict(sh)
	return err
}

// Remove closes the shard and durably removes its files. It may be repeated.
func (sh *Shard) Remove() error {
	closeErr := sh.Close() // a failed final checkpoint does not matter once the files are gone
	if err := sh.disk.Remove(sh.getName()); err != nil {
		return errors.Join(err, closeErr)
	}
	return nil
}
