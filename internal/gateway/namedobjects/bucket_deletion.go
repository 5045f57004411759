package namedobjects

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/gateway/names"
)

// DeleteBucket is that of names.Table. It also deletes the names that listings omit because their takedown is pending.
func (s *Service) DeleteBucket(ctx context.Context, bucket names.Bucket) error {
	for {
		if err := s.Table.DeleteBucket(ctx, bucket); !errors.Is(err, names.ErrBucketNotEmpty) {
			return err
		}
		if page, err := s.ListObjects(ctx, bucket, names.ListQuery{Limit: 1}); err != nil || len(page.Items) > 0 {
			return cmp.Or(err, names.ErrBucketNotEmpty)
		}
		page, err := s.ListObjects(ctx, bucket, names.ListQuery{Limit: names.MaxPageSize, IncludesTakenDown: true})
		if err != nil || len(page.Items) == 0 {
			return cmp.Or(err, names.ErrBucketNotEmpty) // the last name was deleted after the attempt
		}
		if err := s.deleteTakenDownNames(ctx, bucket, page.Items); err != nil {
			return err
		}
	}
}

// deleteTakenDownNames returns names.ErrBucketNotEmpty if one of listed has other content.
func (s *Service) deleteTakenDownNames(ctx context.Context, bucket names.Bucket, listed []names.Object) error {
	deletions, refusals := make([]names.Deletion, len(listed)), make([]error, len(listed))
	lookups, lookupCtx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	for index := range listed {
		lookups.Go(func() error {
			_, object, err := s.GetObject(lookupCtx, bucket.Name, listed[index].Name)
			if errors.Is(err, names.ErrObjectNotFound) {
				refusals[index] = err
				return nil
			} else if err != nil {
				return err
			}
			deletions[index] = names.Deletion{Name: object.Name, Condition: names.NewUnchangedCondition(object)}
			if err := s.CheckContent(lookupCtx, bucket.Name, object); !errors.Is(err, names.ErrObjectNotFound) {
				return cmp.Or(err, names.ErrBucketNotEmpty)
			}
			return nil
		})
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	err := DeleteUnrefused(deletions, refusals, func(deletions []names.Deletion) ([]error, error) {
		return s.Table.DeleteObjects(ctx, bucket, deletions)
	})
	if err == nil && slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(refusal, names.ErrPreconditionFailed) }) {
		return names.ErrBucketNotEmpty
	}
	return err
}
