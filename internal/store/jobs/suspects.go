package jobs

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/index"
	"github.com/mipic/haystore/internal/panics"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/volume"
)

const (
	maxSuspectCopies = 8
	// maxSuspectNeedles is per copy. Further reports are dropped, and the next read or scrub repeats them.
	maxSuspectNeedles = 1024
)

// checkReportedNeedles verifies and repairs the needles that readers and recovery report, until ctx ends. Each
// copy has one goroutine, so one whose peers are unreachable delays no other.
func (r *Runner) checkReportedNeedles(ctx context.Context) {
	var checks errgroup.Group
	checks.SetLimit(maxSuspectCopies)
	defer func() { _ = checks.Wait() }() // the checks return no errors
	for {
		key, err := r.store.TakeBadNeedle(ctx)
		if err != nil {
			return
		}
		for _, held := range r.store.ListCopies(key.Volume) {
			if !held.IsDamaged() && r.addSuspect(held, key.Sequence) {
				checks.Go(func() error {
					for sequences := r.takeSuspects(held); len(sequences) > 0; sequences = r.takeSuspects(held) {
						func() {
							defer panics.Recover("scrub", nil)
							r.repairCopy(ctx, held, r.confirmDamage(ctx, held, sequences))
						}()
					}
					return nil
				})
			}
		}
	}
}

// addSuspect reports whether the copy needs a goroutine.
func (r *Runner) addSuspect(held *store.Copy, sequence cluster.Sequence) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sequences, hasGoroutine := r.suspects[held]
	if len(sequences) < maxSuspectNeedles && !slices.Contains(sequences, sequence) {
		r.suspects[held] = append(sequences, sequence)
	}
	return !hasGoroutine
}

// takeSuspects returns nothing when the copy's goroutine has to end.
func (r *Runner) takeSuspects(held *store.Copy) []cluster.Sequence {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sequences := r.suspects[held]
	if r.suspects[held] = nil; len(sequences) == 0 {
		delete(r.suspects, held)
	}
	return sequences
}

// confirmDamage reads the needles from the disk, since a report may be due to the network or the reader's memory.
func (r *Runner) confirmDamage(ctx context.Context, held *store.Copy, sequences []cluster.Sequence) (confirmed damage) {
	pacer := newPacer(held.Disk, rpc.PriorityRepair, nil)
	if held.GetInfo().Form == cluster.ParityFragment {
		return r.confirmParityDamage(ctx, held, sequences, pacer)
	}
	// Needles that recovery could not delimit can be patched only in order, so all of them are always included.
	confirmed.needles = held.ListBadNeedles()
	for _, sequence := range sequences {
		run, err := held.ReadRun(ctx, sequence, sequence+1, 0, pacer)
		if err == nil {
			_, err = run.GetRecord(sequence)
			run.Data.Release()
		}
		if isDamage(err) {
			confirmed.needles = append(confirmed.needles, sequence)
		}
	}
	slices.Sort(confirmed.needles)
	confirmed.needles = slices.Compact(confirmed.needles)
	return confirmed
}

// confirmParityDamage checks the blocks from which the needles would be decoded.
func (r *Runner) confirmParityDamage(ctx context.Context, held *store.Copy, sequences []cluster.Sequence, pacer volume.Pacer) (confirmed damage) {
	indexes, err := held.LoadStripeIndexes()
	if err != nil {
		if errors.Is(err, volume.ErrCorrupt) {
			r.markDamaged(held, err)
		}
		return confirmed
	}
	const blockSize = volume.ParityBlockSize
	for _, sequence := range sequences {
		record, _ := indexes[held.GetInfo().Stripe.FindFragment(sequence)].Locate(sequence)
		blocks := index.Extent{Offset: record.Offset / blockSize * blockSize}
		blocks.Length = min((record.End()+blockSize-1)/blockSize*blockSize, held.GetState().AreaBytes) - blocks.Offset
		data, err := held.ReadRangeUncached(ctx, blocks.Offset, int(blocks.Length), pacer)
		data.Release()
		if isDamage(err) && !slices.Contains(confirmed.parityRanges, blocks) {
			confirmed.parityRanges = append(confirmed.parityRanges, blocks)
		}
	}
	return confirmed
}
