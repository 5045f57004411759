package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/s3source"
	"github.com/mipic/haystore/internal/gateway/tenants"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxBackfillCopies keeps a gateway busy although each copy waits for the source, the link and the table.
	// An object counts once more for each copyWeightBytes, so that large ones do not split the source's bandwidth finely.
	maxBackfillCopies = 384
	copyWeightBytes   = 256 << 10
	maxCopyWeight     = maxBackfillCopies / 8
	// maxSourceFailures of one key leave it to the next pass.
	maxSourceFailures = 3
	minRetryDelay     = 100 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
	renewalInterval   = partitionLease / 4
)

// partitionCopy is one gateway's work on a partition.
type partitionCopy struct {
	*Service
	bucket names.Bucket
	partition
	rows *binder

	// mutex guards Copied and the following fields.
	mutex   sync.Mutex
	counts  passCounts
	problem string
}

// copyPartition claims a free partition, and finishes it unless it loses the lease or cannot list the source.
func (s *Service) copyPartition(ctx context.Context, bucket names.Bucket) error {
	c, owner := &partitionCopy{Service: s, bucket: bucket, rows: &binder{table: s.table, bucket: bucket}}, rand.Uint64()|1
	if err := c.editProgress(ctx, func(p *progress) (err error) {
		c.partition, err = p.claimPartition(owner)
		return err
	}); err != nil {
		return err
	}
	s.hasWork.Notify() // the gateway may take another
	copyCtx, cancel := requesttrace.NewBatchContext(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		defer cancel()
		for wakeup.Sleep(copyCtx, renewalInterval); copyCtx.Err() == nil && !errors.Is(c.renewLease(copyCtx), errLeaseLost); {
			wakeup.Sleep(copyCtx, renewalInterval)
		}
	})
	source, err := s.OpenSource(bucket.Source)
	if err == nil && c.Last == "" {
		err = c.scanTail(copyCtx, source)
	} else if err == nil {
		err = c.copyPages(copyCtx, source)
	}
	cancel()
	if renewals.Wait(); err != nil {
		c.problem = err.Error()
		_ = c.renewLease(ctx) // it delays the next attempt, and shows the problem
		return fmt.Errorf("bucket %s: %w", bucket.Name, err)
	} else if c.Last == "" {
		return nil
	}
	return c.editProgress(ctx, func(p *progress) error { return p.finishPartition(owner, c.counts, c.Copied) })
}

func (c *partitionCopy) editProgress(ctx context.Context, edit func(*progress) error) error {
	return c.updateProgress(ctx, c.bucket.Source.BackfillID, edit)
}

func (c *partitionCopy) renewLease(ctx context.Context) error {
	return c.editProgress(ctx, func(p *progress) error {
		index, err := p.findOwnPartition(c.Owner)
		if err == nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			p.Partitions[index].LeaseEnd, p.Partitions[index].Copied, p.Problem = getLeaseEnd(), c.Copied, cmp.Or(c.problem, p.Problem)
		}
		return err
	})
}

// copyPages needs one page, unless the source has changed its pages since the scan. It relies on no order of the keys.
func (c *partitionCopy) copyPages(ctx context.Context, source *s3source.Client) error {
	for after := c.After; ; {
		page, err := source.ListObjects(ctx, names.ListQuery{After: after, Limit: names.MaxPageSize})
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(page.Items, func(object names.Object) bool { return object.Name == c.Last }); index >= 0 {
			page.Items, page.IsTruncated = page.Items[:index+1], false
		}
		if err := c.copyPage(ctx, page); err != nil || !page.IsTruncated {
			return err
		}
		after = page.NextAfter
	}
}

func (c *partitionCopy) copyPage(ctx context.Context, page names.Page[names.Object]) error {
	missing, err := c.findMissingKeys(ctx, page)
	if err != nil {
		return err
	}
	c.recordCounts(passCounts{ListedCount: int64(len(page.Items))}, copyCounts{})
	var copies sync.WaitGroup
	for _, requested := range missing {
		weight := min(1+max(requested.Object.Size, 0)/copyWeightBytes, maxCopyWeight)
		if c.backfillCopies.Acquire(ctx, weight) != nil {
			break
		}
		copies.Go(func() {
			defer c.backfillCopies.Release(weight)
			c.copyKey(ctx, requested)
		})
	}
	copies.Wait()
	return ctx.Err()
}

func (c *partitionCopy) recordCounts(counts passCounts, copied copyCounts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts.addCounts(counts)
	if c.Copied.addCounts(copied); copied.ObjectCount > 0 {
		c.problem = ""
	}
}

// copyKey waits out the cluster's own failures and overload, for as long as the lease lasts.
func (c *partitionCopy) copyKey(ctx context.Context, requested Copy) {
	listed := requested.Object
	for delay, sourceFailureCount := minRetryDelay, 0; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := c.copyListedObject(ctx, c.rows, requested)
		sourceErr, isSourceErr := errors.AsType[*s3source.Error](err)
		if isSourceErr {
			sourceFailureCount++
		}
		switch {
		case err == nil:
			c.recordCounts(passCounts{MissingCount: 1}, copyCounts{1, listed.Size})
			return
		case errors.Is(err, names.ErrPreconditionFailed):
			c.recordCounts(passCounts{MissingCount: 1}, copyCounts{})
			return
		case isPermanent(err), isSourceErr && (sourceErr.IsPermanent || sourceFailureCount == maxSourceFailures):
			c.recordCounts(passCounts{MissingCount: 1, FailedCount: 1, Failures: []protocol.SourceFailure{{Key: listed.Name, Error: err.Error()}}}, copyCounts{})
			return
		case !errors.Is(err, limiter.ErrOverloaded) && ctx.Err() == nil:
			c.mutex.Lock()
			c.problem = err.Error()
			c.mutex.Unlock()
		}
		wakeup.Sleep(ctx, delay/2+rand.N(delay))
	}
}

func isPermanent(err error) bool {
	causes := []error{errListingDiffers, names.ErrObjectNotFound, names.ErrBucketNotFound, names.ErrInvalidArgument, names.ErrTableFull, tenants.ErrQuotaExceeded}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
