package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
)

// Build is a job's unfinished copy, for one goroutine. Its space is reserved until Commit or Abort.
type Build struct {
	*volume.Builder
	disk *Disk
	name volume.Name
	// ctx governs the builder's I/O. A removal order cancels it.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	isEnded bool
}

// BeginBuild starts a copy and reserves reserveBytes for it, or fails with errcode.NoSpace. It refuses a copy ID
// that this process has seen before. ctx and pace govern all of the build's I/O. Always call Abort.
func (s *Store) BeginBuild(ctx context.Context, diskID cluster.DiskID, info cluster.CopyInfo, reserveBytes int64, pace volume.Pacer) (*Build, error) {
	disk, err := s.findWritableDisk(ctx, diskID, info)
	if err != nil {
		return nil, err
	}
	b := &Build{disk: disk, name: volume.Name{Volume: info.Volume, Copy: info.Copy}}
	b.ctx, b.cancel = context.WithCancelCause(ctx)
	if err := s.claims.beginClaim(info, b); err != nil {
		b.cancel(err)
		return nil, err
	}
	// A copy that replaces one on the same disk frees space in the end, so it may use the reserve.
	isReplacement := slices.ContainsFunc(s.ListCopies(info.Volume), func(held *Copy) bool { return held.Disk == disk })
	if err = disk.takeSpace(reserveBytes, isReplacement); err == nil {
		b.Builder, err = disk.files.NewBuilder(b.ctx, info, reserveBytes, pace)
	}
	if err != nil {
		return nil, b.endBuild(err)
	}
	return b, nil
}

// Commit finishes and verifies the copy, makes it durable and mounts it. After an error no copy exists.
func (b *Build) Commit() (*Copy, error) {
	if err := context.Cause(b.ctx); err != nil {
		_ = b.Abort() // the next mount removes what is left
		return nil, fmt.Errorf("build copy %s: %w", b.name.Copy, err)
	}
	built, err := b.Builder.Commit()
	if err != nil {
		return nil, b.endBuild(err)
	}
	// An inspection for removal that came during the commit has failed, and its repetition finds the copy.
	held := b.disk.mountBuiltCopy(built, b.disk.store.clock.GetWallTime())
	b.disk.reporter.queueBuiltShard(held)
	return held, b.endBuild(nil)
}

// Abort removes the unfinished copy. It does nothing after Commit or Abort.
func (b *Build) Abort() error { return b.endBuild(b.Builder.Abort()) }

// endBuild returns err with its code and context.
func (b *Build) endBuild(err error) error {
	if !b.isEnded {
		b.isEnded = true
		b.cancel(volume.ErrClosed)
		b.disk.refreshSpace()
		b.disk.store.claims.endClaim(b.name, 0)
	}
	if err == nil {
		return nil
	}
	b.disk.RecordError(err)
	return fmt.Errorf("build copy %s: %w", b.name.Copy, addErrorCode(err))
}

func (b *Build) stopWrites(cause error) cluster.Sequence {
	b.cancel(cause)
	return 0
}
