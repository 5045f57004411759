package jobs

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
)

// plan fixes the offset of every record before any is read. Targets can therefore reserve their exact size, and
// check what they wrote against an index that did not come from the same bytes.
type plan struct {
	job protocol.Job
	// stripe and generation go into every target's superblock. stripe is zero for replicas.
	stripe     cluster.Stripe
	generation uint32
	// indexes describes the data fragments that the job needs; the others are nil. Replicas have one.
	indexes []*index.Index
	// missingCount goes into every target's superblock, and suspectedTail into the job's result.
	missingCount  uint32
	suspectedTail metadata.NeedleSet
	// purged has the needles of an existing stripe that the targets get as blank records.
	purged metadata.NeedleSet
}

func (p *plan) getInfo(target metadata.JobTarget) cluster.ShardInfo {
	info := cluster.ShardInfo{
		Volume: p.job.Volume, Shard: target.Shard, Salt: p.job.Salt, Generation: p.generation, MissingCount: p.missingCount, ExpiresUnix: p.job.ExpiresUnix,
		StoredWriter: p.job.StoredWriter,
	}
	if p.job.Kind != metadata.BuildReplicas {
		info.Form, info.Fragment, info.Stripe = p.stripe.GetForm(target.Fragment), target.Fragment, p.stripe
	}
	return info
}

// getIndexes returns the indexes that a shard keeps.
func (p *plan) getIndexes(info cluster.ShardInfo) []*index.Index {
	if info.Form == cluster.ParityFragment {
		return p.indexes
	}
	return p.indexes[info.Fragment:][:1]
}

// getAreaBytes returns the length of the record area of a shard that keeps indexes.
func getAreaBytes(indexes []*index.Index) (areaBytes int64) {
	for _, kept := range indexes {
		areaBytes = max(areaBytes, kept.GetAreaBytes())
	}
	return areaBytes
}

func validateJob(job protocol.Job, site cluster.Site) error {
	width := job.GetWidth()
	isValidStripe := (width == cluster.NarrowWidth || width > cluster.NarrowWidth && width <= cluster.WideWidth && job.NeedleCount > 0) &&
		len(job.Targets) >= width && len(job.Targets) <= width+cluster.ParityFragments
	if job.Kind > metadata.RebuildFragments || job.NeedleCount > cluster.MaxNeedleCount || len(job.Targets) == 0 || len(job.Targets) > cluster.WideFragments ||
		job.Kind == metadata.BuildStripe && !isValidStripe {
		return errcode.Errorf(errcode.Invalid, "job %s has kind %d, width %d, %d needles and %d targets", job.ID, job.Kind, width, job.NeedleCount, len(job.Targets))
	}
	for position, target := range job.Targets {
		isRepeated := slices.ContainsFunc(job.Targets[:position], func(other metadata.JobTarget) bool {
			return other.Shard == target.Shard || job.Kind != metadata.BuildReplicas && other.Fragment == target.Fragment
		})
		leavesGap := job.Kind == metadata.BuildStripe && int(target.Fragment) >= len(job.Targets)
		if isRepeated || leavesGap || target.Shard == 0 || target.Fragment >= cluster.WideFragments || target.Endpoint.Site != site {
			return errcode.Errorf(errcode.Invalid, "job %s has an invalid or repeated target: copy %s, fragment %d, site %s",
				job.ID, target.Shard, target.Fragment, target.Endpoint.Site)
		}
	}
	return nil
}

func makePlan(ctx context.Context, job protocol.Job, sources *source.Set, scannedBytes *atomic.Int64) (*plan, error) {
	if job.Kind == metadata.RebuildFragments {
		return planRebuild(ctx, job, sources)
	}
	planned := &plan{job: job, generation: job.Generation}
	lengths, err := planned.listLengths(ctx, sources, scannedBytes)
	if err != nil {
		return nil, err
	}
	bounds := []cluster.Sequence{0, job.NeedleCount}
	if job.Kind == metadata.BuildStripe {
		planned.stripe = cluster.Stripe{ID: job.ID, Bounds: erasure.PlanBounds(lengths, job.GetWidth())}
		bounds = planned.stripe.ListBounds()
	}
	for fragment := range len(bounds) - 1 {
		builder := index.NewBuilder(bounds[fragment])
		for _, length := range lengths[bounds[fragment]:bounds[fragment+1]] {
			if err := builder.Append(int64(length)); err != nil {
				return nil, fmt.Errorf("plan fragment %d: %w", fragment, err)
			}
		}
		planned.indexes = append(planned.indexes, builder.Finish())
	}
	return planned, nil
}

// listLengths returns the record length of each needle, or zero if it is deleted or missing.
func (p *plan) listLengths(ctx context.Context, sources *source.Set, scannedBytes *atomic.Int64) ([]uint32, error) {
	job := p.job
	tombstones, err := metadata.DecodeBitmap(job.Tombstones)
	if err != nil {
		return nil, errcode.Errorf(errcode.Invalid, "job %s has invalid tombstones: %v", job.ID, err)
	}
	kept := roaring.New()
	kept.AddRange(0, uint64(job.NeedleCount))
	kept.AndNot(tombstones)
	// Trash that this site has erased must not come back from the other one.
	for sequence := range roaring.Values(roaring.And(job.Trash.ToBitmap(), kept)) {
		if sources.LookUpLength(ctx, cluster.Sequence(sequence), source.SameSite) == 0 {
			// A repair cannot wait. The silent holders' shards are then kept for their trash.
			if err := sources.CheckAbsence(ctx, cluster.Sequence(sequence)); err != nil && job.Priority == metadata.PriorityRewrite {
				return nil, errcode.Errorf(errcode.Unavailable, "no reachable copy has the deleted needle %d, which is still retained: %v", sequence, err)
			}
			kept.Remove(sequence)
		}
	}
	if job.MayOmit {
		lengths, missing, err := scanNeedles(ctx, job, kept, sources, scannedBytes)
		if err == nil {
			p.missingCount, p.suspectedTail = uint32(missing.GetCardinality()), listSuspectedTail(ctx, missing, sources, job.ReadQuorums)
		}
		return lengths, err
	}
	lengths := make([]uint32, job.NeedleCount)
	for sequence := range roaring.Values(kept) {
		length, err := sources.FindLength(ctx, cluster.Sequence(sequence))
		if err != nil {
			return nil, err
		}
		lengths[sequence] = uint32(length)
	}
	return lengths, nil
}

// planRebuild ignores tombstones: parity covers a deleted needle until it is purged.
func planRebuild(ctx context.Context, job protocol.Job, sources *source.Set) (*plan, error) {
	position := slices.IndexFunc(job.Sources, func(candidate protocol.JobSource) bool {
		return candidate.Report.Info.Form != cluster.Replica && candidate.Report.Info.Stripe.ID == job.Stripe
	})
	if position < 0 {
		return nil, errcode.Errorf(errcode.Invalid, "job %s has no fragment of stripe %s among %d sources", job.ID, job.Stripe, len(job.Sources))
	}
	survivor := job.Sources[position].Report.Info
	planned := &plan{job: job, stripe: survivor.Stripe, generation: survivor.Generation, indexes: make([]*index.Index, survivor.Stripe.GetWidth())}
	if slices.ContainsFunc(job.Targets, func(target metadata.JobTarget) bool { return int(target.Fragment) >= planned.stripe.CountFragments() }) {
		return nil, errcode.Errorf(errcode.Invalid, "job %s has a target beyond the %d fragments of stripe %s", job.ID, planned.stripe.CountFragments(), job.Stripe)
	}
	for fragment := range planned.indexes {
		if slices.ContainsFunc(job.Targets, func(target metadata.JobTarget) bool {
			return int(target.Fragment) == fragment || int(target.Fragment) >= len(planned.indexes)
		}) {
			var err error
			if planned.indexes[fragment], planned.missingCount, err = sources.LoadStripeIndex(ctx, planned.stripe, fragment); err != nil {
				return nil, err
			}
		}
	}
	purged := sources.ListPurgedNeedles(ctx, planned.stripe)
	planned.purged = metadata.NewNeedleSet(purged)
	sources.UseBlankRecords(purged)
	return planned, nil
}
