package namedobjects

import (
	"cmp"
	"context"
	"errors"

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
		deletes, deleteCtx := errgroup.WithContext(ctx)
		deletes.SetLimit(maxConcurrentTakedowns)
		for _, listed := range page.Items {
			deletes.Go(func() error {
				if err := s.deleteTakenDownName(deleteCtx, bucket, listed.Name); !errors.Is(err, names.ErrObjectNotFound) {
					return err
				}
				return nil
			})
		}
		if err := deletes.Wait(); err != nil {
			return err
		}
	}
}

// deleteTakenDownName returns names.ErrBucketNotEmpty if name has other content.
func (s *Service) deleteTakenDownName(ctx context.Context, bucket names.Bucket, name string) error {
	_, object, err := s.GetObject(ctx, bucket.Name, name)
	if err != nil {
		return err
	}
	if err := s.CheckContent(ctx, bucket.Name, object); !errors.Is(err, names.ErrObjectNotFound) {
		return cmp.Or(err, names.ErrBucketNotEmpty)
	}
	if err := s.Table.DeleteObject(ctx, bucket, name, names.NewUnchangedCondition(object)); !errors.Is(err, names.ErrPreconditionFailed) {
		return err
	}
	return names.ErrBucketNotEmpty
}
