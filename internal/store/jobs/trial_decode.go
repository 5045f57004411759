package jobs

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	sampleBytes = 32 << 10
	// maxSampleReads bounds the ranges in memory. It admits all samples of a narrow stripe at once.
	maxSampleReads = (cluster.NarrowWidth + 1) * cluster.NarrowFragments
)

// DecodeSamples is the trial decode of a new stripe. Each target has already read its whole file back and verified
// it, so what remains to prove is that the files fit together. The samples are the start of the stripe and the end
// of each data fragment, where its zero extension begins.
func DecodeSamples(ctx context.Context, opener *source.Opener, job protocol.Job, stripe cluster.Stripe, indexes volume.StripeIndexes) error {
	options := source.Options{Volume: job.Volume, Salt: job.Salt, Priority: job.Priority}
	var built []cluster.ShardID
	for _, target := range job.Targets {
		options.Holders, built = append(options.Holders, target.Endpoint), append(built, target.Shard)
	}
	options.IsUsable = func(info cluster.ShardInfo) bool { return slices.Contains(built, info.Shard) }
	sources := opener.OpenSet(options)

	var samples errgroup.Group
	samples.SetLimit(maxSampleReads / stripe.CountFragments())
	for _, extent := range listSamples(indexes) {
		samples.Go(func() (err error) {
			defer panics.Recover("job", &err)
			if err := decodeSample(ctx, sources, stripe, len(job.Targets), extent); err != nil {
				return fmt.Errorf("trial decode at offset %d: %w", extent.Offset, err)
			}
			return nil
		})
	}
	return samples.Wait()
}

// listSamples merges neighbouring samples into ranges of up to source.WindowBytes, each of which takes one seek on every
// disk. The data fragments end within about one needle of each other.
func listSamples(indexes volume.StripeIndexes) []index.Extent {
	var offsets []int64
	for _, kept := range indexes {
		offsets = append(offsets, max(kept.GetAreaBytes()-sampleBytes/2, 0))
	}
	slices.Sort(offsets)
	extents := []index.Extent{{Length: sampleBytes}}
	for _, offset := range offsets {
		if last := &extents[len(extents)-1]; offset+sampleBytes-last.Offset <= source.WindowBytes {
			last.Length = offset + sampleBytes - last.Offset
		} else {
			extents = append(extents, index.Extent{Offset: offset, Length: sampleBytes})
		}
	}
	return extents
}

// decodeSample decodes a range of each data fragment with all parity among the first fragmentCount fragments, as they are on the disks.
func decodeSample(ctx context.Context, sources *source.Set, stripe cluster.Stripe, fragmentCount int, extent index.Extent) error {
	var (
		pieces source.Window
		reads  errgroup.Group
	)
	width := stripe.GetWidth()
	stored := erasure.NewRanges(width)
	for fragment := range fragmentCount {
		reads.Go(func() (err error) {
			defer panics.Recover("job", &err)
			pieces[fragment], err = sources.ReadFragment(ctx, stripe, fragment, extent)
			stored[fragment] = pieces[fragment].Bytes
			return err
		})
	}
	err := reads.Wait()
	defer pieces.Release()
	decoded := make([]byte, extent.Length)
	parityCount := fragmentCount - width
	for fragment := 0; fragment < width && parityCount > 0 && err == nil; fragment++ {
		inputs := slices.Clone(stored)
		for offset := range parityCount {
			inputs[(fragment+offset)%width] = nil
		}
		if err = erasure.Decode(inputs, fragment, decoded); err == nil && !bytes.Equal(decoded, stored[fragment]) {
			err = fmt.Errorf("fragment %d differs from its decoding", fragment)
		}
	}
	return err
}
