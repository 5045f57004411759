package store

import (
	"context"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
)

// BeginPurge returns a shard whose needles may be purged now, with its PatchMutex locked.
func (s *Store) BeginPurge(ctx context.Context, address metadata.ShardAddress) (*Shard, error) {
	disk, name, err := s.locateShard(ctx, address)
	if err != nil {
		return nil, err
	}
	shard := disk.findShard(name)
	if shard == nil {
		return nil, errcode.ErrNotHeld
	}
	if err := disk.checkWritable(); err != nil {
		return nil, err
	}
	if _, err := s.reportAttempts(ctx, shard.listLosingAttempts()); err != nil { // the needles may be the last that name those attempts
		return nil, err
	}
	if !shard.PatchMutex.TryLock() {
		return nil, errcode.Errorf(errcode.Unavailable, "copy %s is being patched", name.Shard)
	}
	return shard, nil
}

// PurgeNeedles is that of volume.Shard, and also drops the needles from both caches. errcode.Corrupt means that only a
// rewrite can purge them.
func (s *Shard) PurgeNeedles(ctx context.Context, needles *roaring.Bitmap, parity []volume.Patch, pace volume.Pacer) error {
	resumeCaching, err := s.Disk.flashCache.Erase(s.GetInfo().Volume, func(key cluster.NeedleKey) bool { return needles.Contains(uint32(key.Sequence)) })
	defer resumeCaching()
	if err != nil {
		s.Disk.recordBuildError(err)
		return addErrorCode(err)
	}
	err = s.Shard.PurgeNeedles(ctx, needles, parity, pace)
	if isOutOfSpace(err) {
		err = s.Disk.runWithPurgeReserve(func() error {
			return s.Shard.PurgeNeedles(ctx, roaring.AndNot(needles, s.ListPurgedNeedles()), parity, pace)
		})
	}
	if cache := s.Disk.store.cache; cache != nil {
		for sequence := range roaring.Values(needles) {
			cache.RemoveRecord(cluster.NeedleKey{Volume: s.GetInfo().Volume, Sequence: cluster.Sequence(sequence)})
		}
	}
	if s.Disk.recordBuildError(err); err != nil && s.GetState().HasIntent {
		s.MarkDamaged(err)
	}
	if errors.Is(err, volume.ErrCannotPatch) || IsDamage(err) {
		return errcode.Errorf(errcode.Corrupt, "%v", err)
	}
	return addErrorCode(err)
}
