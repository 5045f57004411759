package volume

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/format/needle"
)

// ListEarlierAttempts returns the attempts that the shard's needles supersede, without those that ForgetAttempts has removed
// since the last scan. The list is read-only.
func (sh *Shard) ListEarlierAttempts() []needle.Attempt {
	return slices.Clip(sh.contents.Load().earlierAttempts)
}

// ForgetAttempts removes the attempts for which isSettled returns true from memory and from the index file.
func (sh *Shard) ForgetAttempts(ctx context.Context, isSettled func(needle.Attempt) bool, pace Pacer) error {
	if !slices.ContainsFunc(sh.ListEarlierAttempts(), isSettled) {
		return nil
	}
	sh.writeMutex.Lock()
	defer sh.writeMutex.Unlock()
	edited := *sh.contents.Load()
	edited.earlierAttempts = append([]needle.Attempt(nil), slices.DeleteFunc(slices.Clone(edited.earlierAttempts), isSettled)...)
	sh.contents.Store(&edited)
	if edited.isOpen || edited.isIncomplete || sh.isClosed.Load() {
		return nil
	}
	return sh.writeIndexFilePaced(&edited, pace.bindContext(ctx))
}
