package volume

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/sys/buffer"
)

// An append that extends its file makes the file system commit its journal, which costs a hard disk two more seeks.
// So such an append also writes an extent of zeros, and the following ones overwrite it without a commit.
// journal/decisions/store/hard-disk-writes.md has the measurements.
const (
	// A new extent is as long as the file, within these bounds. The maximum delays a hard disk's reads by 20 ms.
	minExtentBytes = 1 << 20
	maxExtentBytes = 4 << 20
	// Zeros for an append above maxZeroedAppendBytes, such as a clip, would take about as long as the commit.
	maxZeroedAppendBytes = 1 << 20
	// slowCommitTime is one rotation of a hard disk.
	slowCommitTime = 8 * time.Millisecond
	// slowCheckpointFactor spaces checkpoints, which take two commits, on a disk whose commits are slow.
	slowCheckpointFactor = 8
)

// commitMeter remembers the last 16 syncs that extended a file of one disk.
type commitMeter struct {
	slowTime time.Duration
	// slowBits has a bit for each that took at least slowTime.
	slowBits atomic.Uint32
}

func (m *commitMeter) measureCommit(commit func() error) error {
	startedAt := time.Now()
	err := commit()
	slowBits := m.slowBits.Load() << 1
	if time.Since(startedAt) >= m.slowTime {
		slowBits |= 1
	}
	m.slowBits.Store(slowBits) // a concurrent sample may be lost
	return err
}

// areCommitsSlow holds for a hard disk, which is rarely fast by luck, but not for an SSD that is sometimes busy.
// Zeros would only add to what an SSD writes.
func (m *commitMeter) areCommitsSlow() bool { return bits.OnesCount16(uint16(m.slowBits.Load())) >= 15 }

func (d *Disk) getCheckpointBytes() int64 {
	if d.commits.areCommitsSlow() {
		return slowCheckpointFactor * d.options.CheckpointBytes
	}
	return d.options.CheckpointBytes
}

func (a *appender) syncFile() error { return a.file.Sync() }

// writeBlocks durably writes whole blocks at offset in the record area, after everything appended so far.
func (sh *Shard) writeBlocks(offset int64, blocks []byte) error {
	a := sh.appender
	a.needsExtents = len(blocks) <= maxZeroedAppendBytes && sh.disk.commits.areCommitsSlow()
	if offset+int64(len(blocks)) > a.writtenBytes {
		return sh.extendFile(offset, blocks)
	}
	if err := a.file.WriteAt(areaOffset+offset, blocks); err != nil {
		return err
	}
	return a.syncFile()
}

// extendFile durably writes blocks at offset, and then an extent if the shard needs them.
func (sh *Shard) extendFile(offset int64, blocks []byte) error {
	a, end := sh.appender, offset+int64(len(blocks))
	var extent buffer.Ref
	if a.needsExtents {
		extent = buffer.Get(int(min(max(end, minExtentBytes), maxExtentBytes)))
		defer extent.Release()
		clear(extent.Bytes)
	}
	if err := a.file.WriteAt(areaOffset+offset, blocks, extent.Bytes); err != nil {
		return err
	}
	a.writtenBytes = end + int64(len(extent.Bytes))
	return sh.disk.commits.measureCommit(a.syncFile)
}

// NeedsExtent reports whether the next appends may have to wait for an extent, unless AddExtent is called first.
func (sh *Shard) NeedsExtent() bool {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	a := sh.appender
	return a != nil && a.needsExtents && a.writtenBytes-a.index.GetAreaBytes() < minExtentBytes/2
}

// AddExtent writes the next extent. After an error the shard takes no more appends.
func (sh *Shard) AddExtent() error {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	a := sh.appender
	if a == nil || a.failure != nil {
		return ErrAppendsEnded
	}
	a.failure = sh.extendFile(a.writtenBytes, nil)
	return a.failure
}
