// Package source reads verified needles of one volume from whichever shards have them intact.
//
// Any shard may be short, corrupt, stalled or gone, may have dropped needles, and may be a fragment of any stripe.
// Each needle is sought in this order, and a holder is not contacted until the nearer ones have failed:
//
//  1. a replica or data fragment in this store,
//  2. one elsewhere in the site,
//  3. each choice of fragments of a stripe in the site,
//  4. the same in the other site.
//
// A needle that cannot be obtained is an error, except in VisitIntactNeedles. The error has errcode.Corrupt if
// every holder answered, and otherwise a later attempt may succeed.
package source

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// Options configures a Set.
type Options struct {
	Volume   cluster.VolumeID
	Salt     uint32
	Priority metadata.JobPriority
	// Holders lists the stores that may have shards, in order of preference within each distance.
	Holders []cluster.Endpoint
	// IsUsable filters the shards that the holders list. It may be nil.
	IsUsable func(cluster.ShardInfo) bool
	// Timeout bounds one call to a holder.
	Timeout time.Duration
	// HasLowMemory selects shorter reads, and none ahead of an AreaReader.
	HasLowMemory bool
	// SharesReads is set if another store reads the same ranges at the same time.
	SharesReads bool
	// DecodesRemotely has the other site decode its own stripes.
	DecodesRemotely bool
	// AwaitLinkBytes, unless nil, paces the reads across the link.
	AwaitLinkBytes func(ctx context.Context, byteCount int) error

	Client        *rpc.Client
	LinkBudget    *sitelink.Budget
	Local         LocalStore
	LocalEndpoint cluster.Endpoint
	// CountBytes observes every read.
	CountBytes func(Distance, int)
	// ReportBadNeedle observes records that fail verification. It may be nil, and must not block.
	ReportBadNeedle func(holder cluster.Endpoint, key cluster.NeedleKey)
}

// Set is the shards of one volume, as one job sees them. It is safe for concurrent use.
type Set struct {
	options Options
	holders []*holder
	// tiers is indexed by Distance.
	tiers [OtherSite + 1]lazy[tier]
	// blanks is the argument of UseBlankRecords, or nil.
	blanks       *roaring.Bitmap
	blankSummary metadata.PurgeSummary
	// wholeRecords is nil unless FitMemory has selected pieces.
	wholeRecords *semaphore.Weighted
}

// tier is what the holders at one distance offer.
type tier struct {
	shards  []*heldShard
	readers []reader
}

// NewSet returns a set without contacting any holder.
func NewSet(options Options) *Set {
	set := &Set{options: options}
	for position, endpoint := range options.Holders {
		if slices.Contains(options.Holders[:position], endpoint) {
			continue
		}
		distance := SameSite
		if endpoint == options.LocalEndpoint {
			distance = SameStore
		} else if endpoint.Site != options.LocalEndpoint.Site {
			distance = OtherSite
		}
		set.holders = append(set.holders, &holder{options: &set.options, endpoint: endpoint, distance: distance})
	}
	return set
}

// loadTier asks the holders at one distance for their shards. Those that do not answer are left out until
// forgetFailures.
func (s *Set) loadTier(ctx context.Context, distance Distance) tier {
	loaded, _ := s.tiers[distance].get(func() (tier, error) {
		listings := make([][]metadata.ShardReport, len(s.holders))
		var calls sync.WaitGroup
		for position, candidate := range s.holders {
			if candidate.distance == distance {
				calls.Go(func() { listings[position], _ = candidate.listShards(ctx) })
			}
		}
		calls.Wait()
		var found tier
		for position, listing := range listings {
			for _, report := range listing {
				if s.isUsable(report.Info) {
					found.shards = append(found.shards, &heldShard{holder: s.holders[position], report: report})
				}
			}
		}
		stripeShards := found.shards
		if distance == SameSite {
			stripeShards = slices.Concat(s.loadTier(ctx, SameStore).shards, found.shards)
		}
		found.readers = listReaders(found.shards, stripeShards)
		return found, ctx.Err()
	})
	return loaded
}

func (s *Set) isUsable(info cluster.ShardInfo) bool {
	isWellFormed := int(info.Fragment) < info.Stripe.CountFragments() && (info.Form == cluster.ParityFragment) == (int(info.Fragment) >= info.Stripe.GetWidth())
	return isWellFormed && (s.options.IsUsable == nil || s.options.IsUsable(info))
}

// listReaders returns the direct readers of shards, followed by the decoding readers of stripeShards.
func listReaders(shards, stripeShards []*heldShard) []reader {
	var readers []reader
	for _, shard := range shards {
		if shard.report.Info.Form != cluster.ParityFragment {
			readers = append(readers, newDirectReader(shard))
		}
	}
	stripes := map[cluster.Stripe][cluster.WideFragments]*heldShard{}
	for _, shard := range stripeShards {
		if info := shard.report.Info; info.Form != cluster.Replica {
			fragments := stripes[info.Stripe]
			if other := fragments[info.Fragment]; other == nil || other.report.Damaged {
				fragments[info.Fragment] = shard
			}
			stripes[info.Stripe] = fragments
		}
	}
	for stripe, fragments := range stripes {
		readers = append(readers, listDecodingReaders(stripe, fragments)...)
	}
	return readers
}

// iterateReaders yields, in order of preference, the readers that cover any sequence number from first to last.
func (s *Set) iterateReaders(ctx context.Context, first, last cluster.Sequence) iter.Seq[reader] {
	return s.iterateReadersWithin(ctx, first, last, OtherSite)
}

func (s *Set) iterateReadersWithin(ctx context.Context, first, last cluster.Sequence, maxDistance Distance) iter.Seq[reader] {
	return func(yield func(reader) bool) {
		for distance := range maxDistance + 1 {
			for _, candidate := range s.loadTier(ctx, distance).readers {
				if candidate.first <= last && first < candidate.end && !yield(candidate) {
					return
				}
			}
		}
	}
}

// FindFailure returns the error of a holder that did not answer, or nil.
func (s *Set) FindFailure() error {
	for _, candidate := range s.holders {
		if failure := candidate.failure.Load(); failure != nil {
			return *failure
		}
	}
	return nil
}

// forgetFailures clears the holders' failures, so that they are called again.
func (s *Set) forgetFailures() {
	for _, candidate := range s.holders {
		if candidate.failure.Swap(nil) != nil {
			for distance := candidate.distance; distance <= OtherSite; distance++ {
				s.tiers[distance].reset()
			}
		}
	}
}

// newMissingError explains why no shard supplied what is named.
func (s *Set) newMissingError(ctx context.Context, what string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if failure := s.FindFailure(); failure != nil {
		return errcode.Errorf(errcode.Unavailable, "no reachable copy has %s intact: %v", what, failure)
	}
	return errcode.Errorf(errcode.Corrupt, "no copy on %d stores has %s intact", len(s.holders), what)
}
