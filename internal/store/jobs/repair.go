package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/index"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/jobs/source"
	"github.com/mipic/haystore/internal/volume"
	"github.com/mipic/haystore/internal/wakeup"
)

// maxPatches is the amount of damage above which a sequential rebuild beats a seek and a sync for each patch.
const maxPatches = 4096

// damage lists the bad parts of one copy.
type damage struct {
	// needles is ascending.
	needles      []cluster.Sequence
	parityRanges []index.Extent
}

func (d damage) countParts() int { return len(d.needles) + len(d.parityRanges) }

// repair is the in-place repair of one copy.
type repair struct {
	*Runner
	held *store.Copy
	// remaining shrinks as parts are patched.
	remaining     damage
	repairedCount int
}

// repairCopy patches a copy from the others of its volume, and returns the number of parts that it patched. It marks
// the copy damaged if a part exists nowhere, cannot be written, or stays unreachable for RepairTimeout.
func (r *Runner) repairCopy(ctx context.Context, held *store.Copy, found damage) int {
	if found.countParts() > maxPatches {
		r.markDamaged(held, fmt.Errorf("%d parts are bad, and at most %d are repaired in place", found.countParts(), maxPatches))
		return 0
	}
	if found.countParts() > 0 {
		defer held.BeginRepair()()
	}
	attempt := repair{Runner: r, held: held, remaining: found}
	timeout := r.config.RepairTimeout.Get()
	for start, delay := time.Now(), timeout/64; attempt.remaining.countParts() > 0; delay *= 2 {
		err := attempt.tryBothSites(ctx)
		if err == nil || ctx.Err() != nil || errors.Is(err, volume.ErrClosed) {
			break
		}
		if rpc.GetCode(err) == rpc.CodeCorrupt || time.Since(start) > timeout {
			r.markDamaged(held, err)
			break
		}
		wakeup.Sleep(ctx, delay)
	}
	if attempt.repairedCount > 0 {
		info := held.GetInfo()
		r.logger.Warn("repaired a copy in place", "volume", info.Volume, "copy", info.Copy, "disk", held.Disk.Path, "parts", attempt.repairedCount)
	}
	return attempt.repairedCount
}

func (r *Runner) markDamaged(held *store.Copy, cause error) {
	if !held.IsDamaged() {
		r.metrics.damagedCopies.Inc()
		held.MarkDamaged(cause)
	}
}

// tryBothSites asks the other site's directory only if this site's copies did not suffice. An error without
// rpc.CodeCorrupt may pass.
func (p *repair) tryBothSites(ctx context.Context) error {
	info := p.held.GetInfo()
	options := source.Options{
		Volume: info.Volume, Salt: info.Salt, Priority: rpc.PriorityRepair, Holders: []cluster.Endpoint{p.endpoint},
		IsUsable: func(other cluster.CopyInfo) bool { return other.Copy != info.Copy },
	}
	var lookupErr, patchErr error
	for _, directory := range p.directories {
		holders, err := p.findHolders(ctx, directory)
		options.Holders, lookupErr = append(options.Holders, holders...), cmp.Or(lookupErr, err)
		if patchErr = p.patchParts(ctx, p.newSourceSet(options)); patchErr == nil || errors.Is(patchErr, volume.ErrClosed) {
			return patchErr
		}
	}
	return cmp.Or(lookupErr, patchErr)
}

func (p *repair) findHolders(ctx context.Context, directory *rpc.DirectoryClient) (holders []cluster.Endpoint, _ error) {
	ctx, cancel := context.WithTimeout(ctx, p.config.SourceTimeout.Get()/5)
	defer cancel()
	response, err := rpc.LookupNeedle.CallDirectory(ctx, directory, cluster.NeedleKey{Volume: p.held.GetInfo().Volume})
	for _, record := range response.Nodes {
		holders = append(holders, record.Node.Endpoint)
	}
	return holders, err
}

// patchParts tries the remaining parts. It goes on after one that is lost, and stops at any other error.
func (p *repair) patchParts(ctx context.Context, sources *source.Set) (err error) {
	tryPatch := func(label string, patch func() error) (isPatched bool) {
		if err != nil && rpc.GetCode(err) != rpc.CodeCorrupt {
			return false
		}
		if patchErr := patch(); patchErr != nil {
			err = patchErr
			return false
		}
		p.repairedCount++
		p.metrics.repairs.WithLabelValues(label).Inc()
		return true
	}
	p.remaining.needles = slices.DeleteFunc(p.remaining.needles, func(sequence cluster.Sequence) bool {
		return tryPatch("needle", func() error { return p.patchNeedle(ctx, sources, sequence) }) || !p.held.NeedsNeedle(sequence)
	})
	p.remaining.parityRanges = slices.DeleteFunc(p.remaining.parityRanges, func(blocks index.Extent) bool {
		return tryPatch("parity", func() error { return p.patchParity(ctx, sources, blocks) })
	})
	if p.remaining.countParts() == 0 {
		return nil
	}
	return err
}

func (p *repair) patchNeedle(ctx context.Context, sources *source.Set, sequence cluster.Sequence) error {
	record, err := sources.ReadRecord(ctx, sequence)
	if err != nil {
		return err
	}
	defer record.Release()
	return p.writePatch(ctx, func() error { return p.held.PatchNeedle(sequence, record.Bytes) })
}

// patchParity encodes the blocks again from verified needles.
func (p *repair) patchParity(ctx context.Context, sources *source.Set, blocks index.Extent) error {
	indexes, err := p.held.LoadStripeIndexes()
	if errors.Is(err, volume.ErrClosed) {
		return err
	}
	if err != nil {
		return classifyReadError(p.held, err)
	}
	return produceWindows(ctx, sources, indexes, blocks, func(offset int64, produced window) error {
		return p.writePatch(ctx, func() error { return p.held.PatchRange(offset, produced[p.held.GetInfo().Fragment].Bytes) })
	})
}

// writePatch never lets a failed write or sync be retried: the bytes could then read back without being durable.
func (p *repair) writePatch(ctx context.Context, patch func() error) error {
	return p.held.Disk.Scheduler.Run(ctx, rpc.PriorityRepair, func() error {
		err := patch()
		if p.held.Disk.RecordError(err); err != nil && !errors.Is(err, volume.ErrClosed) {
			p.markDamaged(p.held, fmt.Errorf("patch: %w", err))
			return rpc.Errorf(rpc.CodeCorrupt, "patch: %v", err)
		}
		return err
	})
}
