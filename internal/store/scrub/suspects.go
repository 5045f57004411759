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
	maxSuspectShards = 8
	// maxSuspectNeedles is per shard. Further reports are dropped, and the next read or scrub repeats them.
	maxSuspectNeedles = 1024
)

// checkReportedNeedles verifies and repairs the needles that readers and recovery report, until ctx ends. Each
// shard has one goroutine, so one whose peers are unreachable delays no other.
func (s *Scrubber) checkReportedNeedles(ctx context.Context) {
	var checks errgroup.Group
	checks.SetLimit(maxSuspectShards)
	defer func() { _ = checks.Wait() }() // the checks return no errors
	for {
		key, err := s.Store.TakeBadNeedle(ctx)
		if err != nil {
			return
		}
		for _, shard := range s.Store.ListShards(key.Volume) {
			if !shard.IsDamaged() && s.addSuspect(shard, key.Sequence) {
				checks.Go(func() error {
					for sequences := s.takeSuspects(shard); len(sequences) > 0; sequences = s.takeSuspects(shard) {
						func() {
							defer panics.Recover("scrub", nil)
							s.RepairShard(ctx, shard, s.confirmDamage(ctx, shard, sequences))
						}()
					}
					return nil
				})
			}
		}
	}
}

// addSuspect reports whether the shard needs a goroutine.
func (s *Scrubber) addSuspect(shard *store.Shard, sequence cluster.Sequence) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequences, hasGoroutine := s.suspects[shard]
	if len(sequences) < maxSuspectNeedles && !slices.Contains(sequences, sequence) {
		s.suspects[shard] = append(sequences, sequence)
	}
	return !hasGoroutine
}

// takeSuspects returns nothing when the shard's goroutine has to end.
func (s *Scrubber) takeSuspects(shard *store.Shard) []cluster.Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequences := s.suspects[shard]
	if s.suspects[shard] = nil; len(sequences) == 0 {
		delete(s.suspects, shard)
	}
	return sequences
}

// confirmDamage reads the needles from the disk, since a report may be due to the network or the reader's memory.
func (s *Scrubber) confirmDamage(ctx context.Context, shard *store.Shard, sequences []cluster.Sequence) (confirmed Damage) {
	pacer := shard.Disk.NewPacer(metadata.PriorityRepair, nil)
	if shard.GetInfo().Form == cluster.ParityFragment {
		return s.confirmParityDamage(ctx, shard, sequences, pacer)
	}
	// Needles that recovery could not delimit can be patched only in order, so all of them are always included.
	confirmed.Needles = shard.ListBadNeedles()
	for _, sequence := range sequences {
		run, err := shard.ReadRun(ctx, sequence, sequence+1, 0, pacer)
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
func (s *Scrubber) confirmParityDamage(ctx context.Context, shard *store.Shard, sequences []cluster.Sequence, pacer volume.Pacer) (confirmed Damage) {
	indexes, err := shard.LoadStripeIndexes()
	if err != nil {
		if errors.Is(err, volume.ErrCorrupt) {
			s.markDamaged(shard, err)
		}
		return confirmed
	}
	const blockSize = volume.ParityBlockSize
	for _, sequence := range sequences {
		record, _ := indexes[shard.GetInfo().Stripe.FindFragment(sequence)].Locate(sequence)
		blocks := index.Extent{Offset: record.Offset / blockSize * blockSize}
		blocks.Length = min((record.End()+blockSize-1)/blockSize*blockSize, shard.GetState().AreaBytes) - blocks.Offset
		data, err := shard.ReadRangeUncached(ctx, blocks.Offset, int(blocks.Length), pacer)
		data.Release()
		if store.IsDamage(err) && !slices.Contains(confirmed.ParityRanges, blocks) {
			confirmed.ParityRanges = append(confirmed.ParityRanges, blocks)
		}
	}
	return confirmed
}
