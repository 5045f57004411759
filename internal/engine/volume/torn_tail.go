package volume

import (
	"errors"
	"slices"

	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// HasTornTail reports whether the mount found bytes after the last record of a write replica. They may be a torn append, a
// damaged acknowledged needle, or preallocated zeros.
func (sh *Shard) HasTornTail() bool { return sh.contents.Load().hasTornTail }

// PurgeTornTail durably removes those bytes. The caller knows that the volume has no live needle from State.End on.
func (sh *Shard) PurgeTornTail() error {
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	purged, state := *sh.contents.Load(), sh.GetState()
	if !purged.hasTornTail {
		return nil
	}
	err := sh.rewriteDataFile(func(file vfs.File) (err error) {
		if sh.hasNonzeroPadding(state.AreaBytes) {
			err = file.WriteAt(areaOffset+state.AreaBytes, make([]byte, state.SizeBytes-areaOffset-state.AreaBytes))
		}
		return errors.Join(err, file.Truncate(state.SizeBytes), file.Sync())
	})
	if err != nil {
		return err
	}
	purged.hasTornTail = false
	sh.contents.Store(&purged)
	return sh.writeIndexFile(&purged)
}

// hasNonzeroPadding detects a small torn record in the block in which the record area ends.
func (sh *Shard) hasNonzeroPadding(areaBytes int64) bool {
	padding, _ := sh.readUncached(areaOffset+areaBytes, int(index.RoundUpToBlock(areaBytes)-areaBytes), transferUnpaced) // a scrub reports an unreadable block
	defer padding.Release()
	return slices.ContainsFunc(padding.Bytes, func(value byte) bool { return value != 0 })
}
