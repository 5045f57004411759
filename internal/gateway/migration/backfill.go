package migration

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// maxOwnPartitions lets a gateway start a page while the last keys of another are in progress.
	maxOwnPartitions = 2
	// A gateway polls the table at these mean intervals, times the cluster's nodes over pollingNodeCount if it has more.
	idlePollInterval   = 5 * time.Second
	activePollInterval = time.Second
	pollingNodeCount   = 100
)

// runBackfills takes work from the rows of all backfills until ctx ends.
func (s *Service) runBackfills(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	permits := semaphore.NewWeighted(maxOwnPartitions)
	for interval := idlePollInterval; ; {
		interval *= time.Duration(max(s.Routes.CountNodes()/pollingNodeCount, 1))
		if s.hasWork.Wait(ctx, interval/2+rand.N(interval)); permits.Acquire(ctx, 1) != nil {
			return
		}
		work, hasBackfills := s.findWork(ctx)
		if interval = idlePollInterval; hasBackfills {
			interval = activePollInterval
		}
		if work == nil {
			permits.Release(1)
			continue
		}
		workers.Go(func() {
			defer permits.Release(1)
			if err := work(ctx); err == nil {
				s.hasWork.Notify()
			} else if ctx.Err() == nil && !errors.Is(err, errUnchanged) {
				s.Logger.Warn("a step of a backfill has failed, and will be repeated", "error", err)
			}
		})
	}
}

// findWork returns nil if no backfill needs this gateway.
func (s *Service) findWork(ctx context.Context) (work func(context.Context) error, hasBackfills bool) {
	if s.Named.Objects.GetClusterVersion() < cluster.Version6 || s.Named.Link.GetOutage() != nil {
		return nil, false
	}
	rows, err := s.Client.ListBackfills(ctx)
	for _, index := range rand.Perm(len(rows)) {
		if work, err = s.selectWork(ctx, rows[index]); work != nil {
			break
		}
	}
	if err != nil {
		s.Logger.Debug("cannot read the backfills", "error", err)
	}
	return work, len(rows) > 0
}

func (s *Service) selectWork(ctx context.Context, row names.BackfillRow) (func(context.Context) error, error) {
	current, err := decodeProgress(row)
	if err != nil {
		return nil, err
	}
	// The row was written after the bucket had got its source. So a bucket without that source has lost it for good.
	bucket, err := s.Client.GetBucket(ctx, current.BucketName)
	switch {
	case err != nil && !errors.Is(err, names.ErrBucketNotFound):
		return nil, err
	case bucket.Source == nil || bucket.Source.BackfillID != row.ID:
		if isLeased(current.CleanupLeaseEnd) {
			return nil, nil
		}
		return func(ctx context.Context) error { return s.removeBackfill(ctx, bucket, row.ID) }, nil
	case bucket.Source.IsVerified != (current.State == protocol.SourceVerified):
		return func(ctx context.Context) error { return s.recordVerification(ctx, bucket, !bucket.Source.IsVerified) }, nil
	case current.findFreePartition() < 0:
		return nil, nil
	}
	return func(ctx context.Context) error { return s.copyPartition(ctx, bucket) }, nil
}

// recordVerification copies the state of the backfill to the bucket's row, which every request has.
func (s *Service) recordVerification(ctx context.Context, bucket names.Bucket, isVerified bool) error {
	return s.Client.UpdateBucketSource(ctx, bucket, func(source *names.Source) (*names.Source, error) {
		if source == nil || source.BackfillID != bucket.Source.BackfillID || source.IsVerified == isVerified {
			return nil, errUnchanged
		}
		updated := *source
		updated.IsVerified = isVerified
		return &updated, nil
	})
}

// removeBackfill deletes a row that bucket no longer names, after the markers of its source unless bucket still uses those.
// bucket is zero if it has been deleted.
func (s *Service) removeBackfill(ctx context.Context, bucket names.Bucket, backfillID uint64) error {
	var current progress
	if err := s.Client.FenceEarlierGenerations(ctx, bucket); err != nil { // the gateway that cleared the source may have failed
		return err
	}
	for isOwner, hasMore := false, true; hasMore; isOwner = true {
		err := s.updateProgress(ctx, backfillID, func(p *progress) error {
			if p.BucketName == "" || !isOwner && isLeased(p.CleanupLeaseEnd) {
				return errUnchanged
			}
			p.CleanupLeaseEnd, p.Partitions = getLeaseEnd(), nil
			current = *p
			return nil
		})
		if hasMore = bucket.Source == nil || bucket.Source.ID != current.SourceID; err == nil && hasMore {
			hasMore, err = s.Client.RemoveMarkers(ctx, current.BucketName, current.SourceID)
		}
		if err != nil {
			return err
		}
	}
	row, err := s.Client.GetBackfill(ctx, backfillID)
	if row.Value = nil; err == nil {
		_, err = s.Client.ReplaceBackfill(ctx, row)
	}
	return err
}
