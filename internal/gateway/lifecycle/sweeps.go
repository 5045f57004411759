package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// sweepLease is how long after its last checkpoint a sweep passes to another gateway. It only saves duplicate work.
	sweepLease = 30 * time.Second
	// sweepPageInterval is the least time for each page, which bounds a sweep's load on its range.
	sweepPageInterval = 100 * time.Millisecond
)

func (w *Worker) runSweeps(ctx context.Context) {
	for {
		select {
		case sweep := <-w.sweeps:
			for hasMore := true; hasMore && ctx.Err() == nil; {
				var err error
				start := time.Now()
				hasMore, err = w.advanceSweep(ctx, &sweep)
				if w.reportFailure(ctx, err); hasMore {
					wakeup.Sleep(ctx, sweepPageInterval-time.Since(start))
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

// advanceSweep saves the progress with a new lease, and examines one page.
func (w *Worker) advanceSweep(ctx context.Context, sweep *names.Sweep) (hasMore bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	admissionErr := w.options.AdmitBatch()
	now, err := w.options.GetElapsedTime()
	if err = cmp.Or(admissionErr, err); err != nil {
		return false, err
	}
	table := w.options.Table
	if isOwner, err := table.SaveSweep(ctx, sweep, now.Add(sweepLease)); err != nil || !isOwner {
		return false, err
	}
	bucket, err := w.findBucket(ctx, sweep.BucketName)
	switch {
	case err != nil:
	case !sweep.IsNeeded(bucket):
		sweep.NextPassUnix = 0
	case len(sweep.Prefixes) > 0:
		err = table.DivideSweep(ctx, bucket, sweep.SweepProgress, now)
	case sweep.Kind == names.SourceSweep:
		hasMore, err = w.sweepSourcePage(ctx, bucket, &sweep.SweepProgress, now)
	default:
		var candidates []names.Candidate
		if candidates, hasMore, err = table.ListCandidates(ctx, bucket, &sweep.SweepProgress); err == nil {
			err = w.applyRules(ctx, bucket.Name, candidates, now)
		}
	}
	if err != nil || hasMore {
		return err == nil, err
	}
	var nextPass time.Time
	if sweep.NextPassUnix != 0 {
		nextPass, sweep.Position, sweep.NextPassUnix = time.Unix(sweep.NextPassUnix, 0), nil, 0
	}
	_, err = table.SaveSweep(ctx, sweep, nextPass)
	return false, err
}

// sweepSourcePage reads the tags of only those keys that a rule could have ended, or that the listing does not date.
func (w *Worker) sweepSourcePage(ctx context.Context, bucket names.Bucket, progress *names.SweepProgress, now time.Time) (hasMore bool, _ error) {
	source, err := w.options.Table.OpenSource(bucket.Source)
	if err != nil {
		return false, err
	}
	query := names.ListQuery{Prefix: progress.Prefix, After: string(progress.Position), Limit: names.MaxPageSize}
	page, err := source.ListObjects(ctx, query)
	if err != nil {
		return false, err
	}
	objects, err := w.options.Table.SelectUnwritten(ctx, bucket, query, page)
	if err != nil {
		return false, err
	}
	candidates, expiries := make([]names.Candidate, len(objects)), make([]names.Expiry, len(objects))
	lookups, lookupCtx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentCalls)
	for index, object := range objects {
		lookups.Go(func() error {
			expiries[index] = bucket.Lifecycle.FindEarliestExpiry(object)
			if object.ModifiedAt.IsZero() || expiries[index].IsDue(now) && !bucket.Lifecycle.FindExpiry(object).IsDue(now) {
				described, err := source.GetObject(lookupCtx, object.Name)
				if err != nil && !errors.Is(err, names.ErrObjectNotFound) {
					return err
				}
				if object.Tags = described.Tags; object.ModifiedAt.IsZero() {
					object.ModifiedAt, object.Size = described.ModifiedAt, described.Size
				}
				expiries[index] = bucket.Lifecycle.FindExpiry(object)
			}
			candidates[index] = names.NewUncopiedCandidate(bucket, object)
			return nil
		})
	}
	if err := lookups.Wait(); err != nil {
		return false, err
	}
	for _, expiry := range expiries {
		if expiry.Time.After(now) {
			progress.NextPassUnix = min(cmp.Or(progress.NextPassUnix, expiry.Time.Unix()), expiry.Time.Unix())
		}
	}
	progress.Position = []byte(page.NextAfter)
	return page.IsTruncated, w.applyBucketRules(ctx, bucket, candidates, now)
}
