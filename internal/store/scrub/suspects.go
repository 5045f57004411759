package scrub

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	maxSuspectCopies = 8
	// maxSuspectNeedles is per copy. Further reports are dropped, and the next read or scrub repeats them.
	maxSuspectNeedles = 1024
)

// checkReportedNeedles verifies and repairs the needles that readers and recovery report, until ctx ends. Each
// copy has one goroutine, so one whose peers are unreachable delays no other.
func (s *Scrubber) checkReportedNeedles(ctx context.Context) {
	var checks errgroup.Group
	checks.SetLimit(maxSuspectCopies)
	defer func() { _ = checks.Wait() }() // the checks return no errors
	for {
		key, err := s.Store.TakeBadNeedle(ctx)
		if err != nil {
			return
		}
		for _, held := range s.Store.ListCopies(key.Volume) {
			if !held.IsDamaged() && s.addSuspect(held, key.Sequence) {
				checks.Go(func() error {
					for sequences := s.takeSuspects(held); len(sequences) > 0; sequences = s.takeSuspects(held) {
						func() {
							defer panics.Recover("scrub", nil)
							s.RepairCopy(ctx, held, s.confirmDamage(ctx, held, sequences))
						}()
					}
					return nil
				})
			}
		}
	}
}

// addSuspect reports whether the copy needs a goroutine.
func (s *Scrubber) addSuspect(held *store.Copy, sequence cluster.Sequence) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequences, hasGoroutine := s.suspects[held]
	if len(sequences) < maxSuspectNeedles && !slices.Contains(sequences, sequence) {
		s.suspects[held] = append(sequences, sequence)
	}
	return !hasGoroutine
}

// takeSuspects returns nothing when the copy's goroutine has to end.
func (s *Scrubber) takeSuspects(held *store.Copy) []cluster.Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequences := s.suspects[held]
	if s.suspects[held] = nil; len(sequences) == 0 {
		delete(s.suspects, held)
	}
	return sequences
}

// confirmDamage reads the needles from the disk, since a report may be due to the network or the reader's memory.
func (s *Scrubber) confirmDamage(ctx context.Context, held *store.Copy, sequences []cluster.Sequence) (confirmed Damage) {
	pacer := held.Disk.NewPacer(metadata.PriorityRepair, nil)
	if held.GetInfo().Form == cluster.ParityFragment {
		return s.confirmParityDamage(ctx, held, sequences, pacer)
	}
	// Needles that recovery could not delimit can be patched only in order, so all of them are always included.
	confirmed.Needles = held.ListBadNeedles()
	for _, sequence := range sequences {
		run, err := held.ReadRun(ctx, sequence, sequence+1, 0, pacer)
		if err == nil {
			_, err = run.GetRecord(sequence)
			run.Data.Release()
		}
		if store.IsDamage(err) {
			confirmed.Needles = append(confirmed.Needles, sequence)
		}
	}
	slices.Sort(confirmed.Needles)
	confirmed.Needles = slices.Compact(confirmed.Needles)
	return confirmed
}

// confirmParityDamage checks the blocks from which the needles would be decoded.
func (s *Scrubber) confirmParityDamage(ctx context.Context, held *store.Copy, sequences []cluster.Sequence, pacer volume.Pacer) (confirmed Damage) {
	indexes, err := held.LoadStripeIndexes()
	if err != nil {
		if errors.Is(err, volume.ErrCorrupt) {
			s.markDamaged(held, err)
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
		if store.IsDamage(err) && !slices.Contains(confirmed.ParityRanges, blocks) {
			confirmed.ParityRanges = append(confirmed.ParityRanges, blocks)
		}
	}
	return confirmed
}
