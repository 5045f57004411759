package volume

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/index"
	"github.com/mipic/haystore/internal/vfs"
)

// Copy is one replica or fragment. All methods are safe for concurrent use, and no read waits for a write.
type Copy struct {
	disk  *Disk
	super superblock
	// isPartial is cleared before the copy is handed to its user.
	isPartial bool

	contents atomic.Pointer[contents]
	isClosed atomic.Bool
	// handle is nil while the copy has no descriptor in the disk's handleCache.
	handle atomic.Pointer[handle]
	// stripeIndexes is loaded by a parity fragment's first degraded read.
	stripeIndexes atomic.Pointer[StripeIndexes]

	// writeMutex serializes changes to the files, to contents and to isClosed. It guards appender.
	writeMutex sync.Mutex
	// appender is nil unless the copy takes appends.
	appender *appender
}

// contents is an immutable description of a copy's durable records.
type contents struct {
	// index is empty for a parity fragment.
	index *index.Index
	// badNeedles is ascending. Each has a nonzero length in index, so that it is never mistaken for a dropped one.
	badNeedles []cluster.Sequence
	intactEnd  cluster.Sequence
	isOpen     bool
}

func (c *contents) isBad(sequence cluster.Sequence) bool {
	_, isFound := slices.BinarySearch(c.badNeedles, sequence)
	return isFound
}

// State is a snapshot of a copy. Everything that it counts is durable.
type State struct {
	// The copy covers the sequence numbers from First up to, and excluding, End. A parity fragment covers its stripe.
	First, End cluster.Sequence
	// IntactEnd is End, unless recovery found a bad needle before a valid one beyond an original's checkpoint. That
	// may be an unacknowledged batch torn by a power loss, which no replica holds intact. So the needles from
	// IntactEnd on stay readable, but a volume's final length should not rest on them.
	IntactEnd cluster.Sequence
	// AreaBytes is the length of the record area, and SizeBytes that of the data file.
	AreaBytes    int64
	SizeBytes    int64
	DroppedCount uint32
	// BadCount is the length of ListBadNeedles.
	BadCount int
	// IsOpen is set while the copy takes appends.
	IsOpen bool
}

// GetInfo returns the copy's identity.
func (c *Copy) GetInfo() cluster.CopyInfo { return c.super.info }

// GetState returns the current state without blocking.
func (c *Copy) GetState() State {
	contents := c.contents.Load()
	state := State{
		First: contents.index.GetFirst(), End: contents.index.GetEnd(), IntactEnd: contents.intactEnd,
		AreaBytes: contents.index.GetAreaBytes(), DroppedCount: contents.index.CountDropped(),
		BadCount: len(contents.badNeedles), IsOpen: contents.isOpen,
	}
	if c.super.isParity() {
		state.End, state.AreaBytes, state.DroppedCount = c.super.end, c.super.areaBytes, c.super.droppedCount
	}
	state.SizeBytes = areaOffset + state.AreaBytes + c.super.trailerBytes
	return state
}

// GetIndex returns a snapshot of the index, which is empty for a parity fragment. The extents of consecutive bad
// needles may be estimates.
func (c *Copy) GetIndex() *index.Index { return c.contents.Load().index }

// ListBadNeedles returns, in ascending order, the needles that recovery found damaged or missing and that have
// not been patched since. Reading one fails with ErrCorrupt. Verify finds later damage.
func (c *Copy) ListBadNeedles() []cluster.Sequence { return slices.Clone(c.contents.Load().badNeedles) }

func (c *Copy) getName() Name { return Name{Volume: c.super.info.Volume, Copy: c.super.info.Copy} }

func (c *Copy) getKey(sequence cluster.Sequence) cluster.NeedleKey {
	return cluster.NeedleKey{Volume: c.super.info.Volume, Sequence: sequence}
}

func (c *Copy) getDataPath() string {
	if c.isPartial {
		return c.disk.getPath(c.getName(), DataSuffix+vfs.PartialSuffix)
	}
	return c.disk.getPath(c.getName(), DataSuffix)
}

func (c *Copy) openDataFile(flags vfs.OpenFlags) (vfs.File, error) {
	if c.isClosed.Load() {
		return nil, ErrClosed
	}
	file, err := c.disk.fileSystem.Open(c.getDataPath(), flags)
	if err != nil && c.isClosed.Load() {
		return nil, ErrClosed
	}
	return file, err
}

// Close ends any appends and frees the copy's descriptors. Reads in flight finish, and later calls fail with
// ErrClosed. It may be repeated.
func (c *Copy) Close() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.endAppendsLocked()
	c.isClosed.Store(true)
	c.disk.handles.evict(c)
	return err
}

// Remove closes the copy and durably removes its files. It may be repeated.
func (c *Copy) Remove() error {
	closeErr := c.Close() // a failed final checkpoint does not matter once the files are gone
	if err := c.disk.Remove(c.getName()); err != nil {
		return errors.Join(err, closeErr)
	}
	return nil
}
