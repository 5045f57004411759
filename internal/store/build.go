package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
)

// Build is a job's unfinished shard, for one goroutine. Its space is reserved until Commit or Abort.
type Build struct {
	*volume.Builder
	disk *Disk
	name volume.Name
	// ctx governs the builder's I/O. A removal order cancels it.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	isEnded bool
	// reservedBytes is the build's part of diskSpace.buildBytes.
	reservedBytes int64
}

// BeginBuild starts a shard and reserves reserveBytes for it, or fails with errcode.NoSpace. It refuses a shard ID
// that this process has seen before. ctx and pace govern all of the build's I/O. Always call Abort.
func (s *Store) BeginBuild(ctx context.Context, diskID cluster.DiskID, info cluster.ShardInfo, reserveBytes int64, pace volume.Pacer) (*Build, error) {
	disk, err := s.findWritableDisk(ctx, diskID, info)
	if err != nil {
		return nil, err
	}
	b := &Build{disk: disk, name: volume.Name{Volume: info.Volume, Shard: info.Shard}}
	b.ctx, b.cancel = context.WithCancelCause(ctx)
	if err := s.claims.beginClaim(info, b); err != nil {
		b.cancel(err)
		return nil, err
	}
	// A shard that replaces one on the same disk frees space in the end, so it may use the reserve.
	isReplacement := slices.ContainsFunc(s.ListShards(info.Volume), func(shard *Shard) bool { return shard.Disk == disk })
	disk.refreshSpace() // other data on the file system may have grown
	err = disk.runWithSpace(reserveBytes, isReplacement, func() (err error) {
		b.Builder, err = disk.files.NewBuilder(b.ctx, info, reserveBytes, pace)
		return err
	})
	if err != nil {
		return nil, b.endBuild(err)
	}
	b.reservedBytes = reserveBytes
	disk.space.buildBytes.Add(reserveBytes)
	return b, nil
}

// Write appends to the record area, and counts an error against the disk.
func (b *Build) Write(data []byte) (int, error) {
	count, err := b.Builder.Write(data)
	b.disk.recordBuildError(err)
	return count, err
}

// Commit finishes and verifies the shard, makes it durable and mounts it. After an error no shard exists.
func (b *Build) Commit() (*Shard, error) {
	if err := context.Cause(b.ctx); err != nil {
		_ = b.Abort() // the next mount removes what is left
		return nil, fmt.Errorf("build copy %s: %w", b.name.Shard, err)
	}
	built, err := b.Builder.Commit()
	if err != nil {
		return nil, b.endBuild(err)
	}
	// An inspection for removal that came during the commit has failed, and its repetition finds the shard.
	shard := b.disk.mountBuiltShard(built, b.disk.store.clock.GetWallTime())
	b.disk.reporter.queueBuiltShard(shard)
	return shard, b.endBuild(nil)
}

// Abort removes the unfinished shard. It does nothing after Commit or Abort.
func (b *Build) Abort() error { return b.endBuild(b.Builder.Abort()) }

// endBuild returns err with its code and context.
func (b *Build) endBuild(err error) error {
	if !b.isEnded {
		b.isEnded = true
		b.cancel(volume.ErrClosed)
		b.disk.space.buildBytes.Add(-b.reservedBytes)
		b.disk.refreshSpace()
		b.disk.store.claims.endClaim(b.name, 0)
	}
	if err == nil {
		return nil
	}
	b.disk.recordBuildError(err)
	return fmt.Errorf("build copy %s: %w", b.name.Shard, addErrorCode(err))
}

func (b *Build) stopWrites(cause error) cluster.Sequence {
	b.cancel(cause)
	return 0
}

// recordBuildError counts the errors of jobs apart from those of appends: a disk that only jobs write to may pass its probes.
func (d *Disk) recordBuildError(err error) {
	if !isDiskFault(err) {
		d.recordWriteError(err) // a lack of space
		return
	}
	if d.RecordError(err); d.buildHealth.recordWriteError(d.store.clock.Now()) {
		d.logger.Error("jobs keep failing on the disk, so it gets no new shards", "error", err)
	}
}

// describeProblem says why the directory should place no shard on the disk.
func (d *Disk) describeProblem() string {
	if d.buildHealth.isFailed(d.store.clock.Now()) {
		return "jobs keep failing with I/O errors on it"
	}
	return d.space.describeProblem()
}
