package namedobjects

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/gateway/names"
)

// maxConcurrentLookups bounds those of one request for many names.
const maxConcurrentLookups = 64

// PutObject is that of names.Table, except that condition takes a name whose content is deleted as absent.
func (s *Service) PutObject(ctx context.Context, bucket names.Bucket, object names.Object, condition names.Condition) error {
	return s.writeName(ctx, bucket.Name, object.Name, condition, func(condition names.Condition) error {
		return s.Table.PutObject(ctx, bucket, object, condition)
	})
}

// CompleteUpload is that of names.Table, with the exception of PutObject.
func (s *Service) CompleteUpload(ctx context.Context, bucket names.Bucket, uploadID string, object names.Object, parts []names.Part, condition names.Condition) error {
	return s.writeName(ctx, bucket.Name, object.Name, condition, func(condition names.Condition) error {
		return s.Table.CompleteUpload(ctx, bucket, uploadID, object, parts, condition)
	})
}

// DeleteObject is that of names.Table, with the exception of PutObject.
func (s *Service) DeleteObject(ctx context.Context, bucket names.Bucket, name string, condition names.Condition) error {
	return s.writeName(ctx, bucket.Name, name, condition, func(condition names.Condition) error {
		return s.Table.DeleteObject(ctx, bucket, name, condition)
	})
}

// DeleteObjects is that of names.Table, with the exception of PutObject. No condition may have IfAbsent.
func (s *Service) DeleteObjects(ctx context.Context, bucket names.Bucket, deletions []names.Deletion) ([]error, error) {
	refusals := make([]error, len(deletions))
	lookups, lookupCtx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	for index, deletion := range deletions {
		if deletion.Condition.RequiresObject() {
			lookups.Go(func() error {
				if refusals[index] = s.refuseDeletedContent(lookupCtx, bucket.Name, deletion.Name); isRefusal(refusals[index]) {
					return nil
				}
				return refusals[index]
			})
		}
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	return refusals, DeleteUnrefused(deletions, refusals, func(deletions []names.Deletion) ([]error, error) {
		return s.Table.DeleteObjects(ctx, bucket, deletions)
	})
}

// DeleteUnrefused passes the deletions whose entry in refusals is nil to deleteObjects, and stores its results there.
func DeleteUnrefused(deletions []names.Deletion, refusals []error, deleteObjects func([]names.Deletion) ([]error, error)) error {
	var selected []names.Deletion
	var indexes []int
	for index, deletion := range deletions {
		if refusals[index] == nil {
			selected, indexes = append(selected, deletion), append(indexes, index)
		}
	}
	results, err := deleteObjects(selected)
	for offset, result := range results {
		refusals[indexes[offset]] = result
	}
	return err
}

// refuseDeletedContent returns names.ErrObjectNotFound if name has a row whose content is deleted. It leaves an absent row
// to the table, whose refusal waits for both sites.
func (s *Service) refuseDeletedContent(ctx context.Context, bucketName, name string) error {
	if err := s.checkCurrentContent(ctx, bucketName, name); !errors.Is(err, ErrContentDeleted) {
		return err
	}
	return s.checkCurrentContent(ctx, bucketName, name)
}

// checkCurrentContent is one attempt of refuseDeletedContent.
func (s *Service) checkCurrentContent(ctx context.Context, bucketName, name string) error {
	_, current, err := s.GetObject(ctx, bucketName, name)
	if err == nil {
		if err = s.CheckContent(ctx, bucketName, current); errors.Is(err, names.ErrObjectNotFound) {
			return err
		}
	} else if errors.Is(err, names.ErrObjectNotFound) && current.Version != 0 { // an earlier bucket's row could meet the condition
		return err
	}
	if err == nil || isRefusal(err) {
		return nil
	}
	return names.NewUnsentWriteError(err)
}

// writeName repeats a write that failed condition.IfAbsent if a read of name gives names.ErrObjectNotFound. The repeat
// replaces only the row that was read, so one of several concurrent writes succeeds. If the read fails, the refusal stands.
func (s *Service) writeName(ctx context.Context, bucketName, name string, condition names.Condition, write func(names.Condition) error) error {
	if condition.RequiresObject() {
		if err := s.refuseDeletedContent(ctx, bucketName, name); err != nil {
			return err
		}
	}
	writeErr := write(condition)
	if !condition.IfAbsent || !errors.Is(writeErr, names.ErrPreconditionFailed) {
		return writeErr
	}
	_, current, err := s.GetObject(ctx, bucketName, name)
	if err == nil {
		if !errors.Is(s.CheckContent(ctx, bucketName, current), names.ErrObjectNotFound) {
			return writeErr
		}
		if err = write(names.NewUnchangedCondition(current)); !errors.Is(err, names.ErrObjectNotFound) {
			return err
		}
	} else if current.Version != 0 { // an earlier bucket's row
		if err = write(names.Condition{IfVersion: current.Version}); !errors.Is(err, names.ErrObjectNotFound) {
			return err
		}
	}
	if errors.Is(err, names.ErrObjectNotFound) { // the row was deleted after the first attempt
		return write(condition)
	}
	return writeErr
}
