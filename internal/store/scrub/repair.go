package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxPatches is the amount of damage above which a sequential rebuild beats a seek and a sync for each patch.
const maxPatches = 4096

// Damage lists the bad parts of one shard.
type Damage struct {
	// Needles is ascending.
	Needles      []cluster.Sequence
	ParityRanges []index.Extent
}

func (d Damage) countParts() int { return len(d.Needles) + len(d.ParityRanges) }

// repair is the in-place repair of one shard.
type repair struct {
	*Scrubber
	shard *store.Shard
	// remaining shrinks as parts are patched.
	remaining     Damage
	repairedCount int
}

// RepairShard patches a shard from the others of its volume, and returns the number of parts that it patched. It marks
// the shard damaged if a part exists nowhere, cannot be written, or stays unreachable for RepairTimeout.
func (s *Scrubber) RepairShard(ctx context.Context, shard *store.Shard, found Damage) int {
	if found.countParts() > maxPatches {
		s.markDamaged(shard, fmt.Errorf("%d parts are bad, and at most %d are repaired in place", found.countParts(), maxPatches))
		return 0
	}
	if found.countParts() > 0 {
		defer shard.BeginRepair()()
	}
	attempt := repair{Scrubber: s, shard: shard, remaining: found}
	timeout := s.RepairTimeout
	for start, delay := time.Now(), timeout/64; attempt.remaining.countParts() > 0; delay *= 2 {
		err := attempt.tryBothSites(ctx)
		if err == nil || ctx.Err() != nil || errors.Is(err, volume.ErrClosed) {
			break
		}
		if errcode.GetCode(err) == errcode.Corrupt || time.Since(start) > timeout {
			s.markDamaged(shard, err)
			break
		}
		wakeup.Sleep(ctx, min(delay, timeout-time.Since(start)))
	}
	if attempt.repairedCount > 0 {
		info := shard.GetInfo()
		s.Logger.Warn("repaired a copy in place", "volume", info.Volume, "copy", info.Shard, "disk", shard.Disk.Path, "parts", attempt.repairedCount)
	}
	return attempt.repairedCount
}

func (s *Scrubber) markDamaged(shard *store.Shard, cause error) {
	if !shard.IsDamaged() {
		s.metrics.damagedShards.Inc()
		shard.MarkDamaged(cause)
	}
}

// tryBothSites asks the other site's directory only if this site's shards did not suffice. An error without
// errcode.Corrupt may pass.
func (r *repair) tryBothSites(ctx context.Context) error {
	info := r.shard.GetInfo()
	options := source.Options{
		Volume: info.Volume, Salt: info.Salt, Priority: metadata.PriorityRepair, Holders: []cluster.Endpoint{r.Store.GetNode().Endpoint},
		IsUsable: func(other cluster.ShardInfo) bool { return other.Shard != info.Shard },
	}
	var lookupErr, patchErr error
	for _, directory := range r.Directories {
		holders, err := r.findHolders(ctx, directory)
		options.Holders, lookupErr = append(options.Holders, holders...), cmp.Or(lookupErr, err)
		if patchErr = r.patchParts(ctx, r.Sources.OpenSet(options)); patchErr == nil || errors.Is(patchErr, volume.ErrClosed) {
			return patchErr
		}
	}
	return cmp.Or(lookupErr, patchErr)
}

func (r *repair) findHolders(ctx context.Context, directory *rpc.DirectoryClient) (holders []cluster.Endpoint, _ error) {
	ctx, cancel := context.WithTimeout(ctx, r.Sources.Timeout/5)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, directory, protocol.LookupNeedle, cluster.NeedleKey{Volume: r.shard.GetInfo().Volume})
	for _, record := range response.Nodes {
		holders = append(holders, record.Node.Endpoint)
	}
	return holders, err
}

// patchParts tries the remaining parts. It goes on after one that is lost, and stops at any other error.
func (r *repair) patchParts(ctx context.Context, sources *source.Set) (err error) {
	tryPatch := func(label string, patch func() error) (isPatched bool) {
		if err != nil && errcode.GetCode(err) != errcode.Corrupt {
			return false
		}
		if patchErr := patch(); patchErr != nil {
			err = patchErr
			return false
		}
		r.repairedCount++
		r.metrics.repairs.WithLabelValues(label).Inc()
		return true
	}
	r.remaining.Needles = slices.DeleteFunc(r.remaining.Needles, func(sequence cluster.Sequence) bool {
		return tryPatch("needle", func() error { return r.patchNeedle(ctx, sources, sequence) }) || !r.shard.NeedsNeedle(sequence)
	})
	r.remaining.ParityRanges = slices.DeleteFunc(r.remaining.ParityRanges, func(blocks index.Extent) bool {
		return tryPatch("parity", func() error { return r.patchParity(ctx, sources, blocks) })
	})
	if r.remaining.countParts() == 0 {
		return nil
	}
	return err
}

func (r *repair) patchNeedle(ctx context.Context, sources *source.Set, sequence cluster.Sequence) error {
	r.shard.PatchMutex.Lock()
	defer r.shard.PatchMutex.Unlock()
	if r.shard.ListPurgedNeedles().Contains(uint32(sequence)) {
		return r.writePatch(ctx, func() error { return r.shard.PatchNeedle(sequence, nil) })
	}
	record, err := sources.ReadRecord(ctx, sequence)
	if err != nil {
		return err
	}
	defer record.Release()
	return r.writePatch(ctx, func() error { return r.shard.PatchNeedle(sequence, record.Bytes) })
}

// maxParityPatchMemory is outside the node's budget. It admits the whole records of a narrow stripe.
const maxParityPatchMemory = 96 << 20

// patchParity encodes the blocks again from verified needles.
func (r *repair) patchParity(ctx context.Context, sources *source.Set, blocks index.Extent) error {
	indexes, err := r.shard.LoadStripeIndexes()
	if errors.Is(err, volume.ErrClosed) {
		return err
	}
	if err != nil {
		return r.shard.ClassifyReadError(err)
	}
	r.shard.PatchMutex.Lock()
	defer r.shard.PatchMutex.Unlock()
	sources.UseBlankRecords(r.shard.ListPurgedNeedles())
	sources.UseLowMemory()
	sources.FitMemory(indexes, maxParityPatchMemory)
	return source.ProduceWindows(ctx, sources, indexes, blocks, func(offset int64, produced source.Window) error {
		return r.writePatch(ctx, func() error { return r.shard.PatchRange(offset, produced[r.shard.GetInfo().Fragment].Bytes) })
	})
}

// writePatch never lets a failed write or sync be retried: the bytes could then read back without being durable.
func (r *repair) writePatch(ctx context.Context, patch func() error) error {
	return r.shard.Disk.Scheduler.Run(ctx, metadata.PriorityRepair, iosched.SyncAccess, func() error {
		err := patch()
		if r.shard.Disk.RecordError(err); err != nil && !errors.Is(err, volume.ErrClosed) {
			r.markDamaged(r.shard, fmt.Errorf("patch: %w", err))
			return errcode.Errorf(errcode.Corrupt, "patch: %v", err)
		}
		return err
	})
}
