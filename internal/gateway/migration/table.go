package migration

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	// maxStateAttempts bounds the attempts of an operation whose key keeps changing its names.KeyState.
	maxStateAttempts = 8
	// maxConcurrentKeys bounds the keys for which one request calls the source at once.
	maxConcurrentKeys = 16
)

// Source is the part of s3source.Client that Table needs.
type Source interface {
	GetObject(ctx context.Context, name string) (names.Object, error)
	ListObjects(ctx context.Context, query names.ListQuery) (names.Page[names.Object], error)
}

// Table is a names.Table whose reads, listings and conditions also see the unwritten keys of a bucket's source. Client sees only rows.
type Table struct {
	*names.Client
	OpenSource func(*names.Source) (Source, error)
}

var _ names.Table = Table{}

// GetObject implements names.Table.
func (t Table) GetObject(ctx context.Context, bucketName, name string) (names.Bucket, names.Object, error) {
	return t.FindObject(ctx, bucketName, name, func(bucket names.Bucket) (names.Object, error) { return t.getSourceObject(ctx, bucket, name) })
}

// FindObject is GetObject, and calls readSource for an unwritten name. It returns the bucket with its result.
func (t Table) FindObject(ctx context.Context, bucketName, name string, readSource func(names.Bucket) (names.Object, error)) (names.Bucket, names.Object, error) {
	for range maxStateAttempts {
		bucket, object, err := t.Client.GetObject(ctx, bucketName, name)
		if !errors.Is(err, names.ErrObjectNotFound) || !bucket.Source.IsConsulted() {
			return bucket, object, err
		}
		switch state, err := t.GetKeyState(ctx, bucket, name); {
		case errors.Is(err, names.ErrKeyStateChanged), state == names.Stored:
		case err != nil:
			return names.Bucket{}, object, err
		case state != names.Unwritten:
			return bucket, object, names.ErrObjectNotFound
		default:
			object, err = readSource(bucket)
			return bucket, object, err
		}
	}
	return names.Bucket{}, names.Object{}, names.ErrKeyStateChanged
}

func (t Table) getSourceObject(ctx context.Context, bucket names.Bucket, name string) (names.Object, error) {
	source, err := t.OpenSource(bucket.Source)
	if err != nil {
		return names.Object{}, err
	}
	return source.GetObject(ctx, name)
}

// repeatAfterChange calls attempt with the current bucket until its error is not names.ErrKeyStateChanged.
func (t Table) repeatAfterChange(ctx context.Context, bucket names.Bucket, attempt func(names.Bucket) error) error {
	for range maxStateAttempts {
		if err := attempt(bucket); !errors.Is(err, names.ErrKeyStateChanged) {
			return err
		}
		current, err := t.GetBucket(ctx, bucket.Name)
		if err != nil {
			return names.NewUnsentWriteError(err)
		} else if current.ID != bucket.ID {
			return names.ErrBucketNotFound
		}
		bucket = current
	}
	return names.ErrKeyStateChanged
}

// writeName calls write with a condition on the name's row that is equivalent to condition.
func (t Table) writeName(ctx context.Context, bucket names.Bucket, name string, condition names.Condition, write func(names.Bucket, names.Condition) error) error {
	if condition.IfState != 0 { // the caller has seen an uncopied object
		if err := write(bucket, condition); !errors.Is(err, names.ErrKeyStateChanged) {
			return err
		}
		return names.ErrPreconditionFailed
	}
	return t.repeatAfterChange(ctx, bucket, func(bucket names.Bucket) (err error) {
		guarded := condition
		if guarded == (names.Condition{}) || !bucket.Source.IsConsulted() {
			return write(bucket, guarded)
		}
		if guarded.IfState, err = t.GetKeyState(ctx, bucket, name); err != nil {
			return names.NewUnsentWriteError(err)
		} else if guarded.IfState != names.Unwritten {
			return write(bucket, guarded)
		}
		switch object, err := t.getSourceObject(ctx, bucket, name); {
		case errors.Is(err, names.ErrObjectNotFound):
			return write(bucket, guarded)
		case err != nil:
			return names.NewUnsentWriteError(err)
		case holdsForUncopied(condition, object):
			return write(bucket, names.Condition{IfState: names.Unwritten})
		}
		if err := t.ConfirmUnwritten(ctx, bucket, name); err != nil {
			return names.NewUnsentWriteError(err)
		}
		return names.ErrPreconditionFailed
	})
}

// holdsForUncopied is false for a condition on an ID or a version, which such an object lacks.
func holdsForUncopied(condition names.Condition, object names.Object) bool {
	if condition.IfPresent = false; condition.IfETag == object.ETag {
		condition.IfETag = ""
	}
	return condition == names.Condition{}
}

// PutObject implements names.Table.
func (t Table) PutObject(ctx context.Context, bucket names.Bucket, object names.Object, condition names.Condition) error {
	return t.writeName(ctx, bucket, object.Name, condition, func(bucket names.Bucket, condition names.Condition) error {
		return t.Client.PutObject(ctx, bucket, object, condition)
	})
}

// CompleteUpload implements names.Table.
func (t Table) CompleteUpload(ctx context.Context, bucket names.Bucket, uploadID string, object names.Object, parts []names.Part, condition names.Condition) error {
	return t.writeName(ctx, bucket, object.Name, condition, func(bucket names.Bucket, condition names.Condition) error {
		return t.Client.CompleteUpload(ctx, bucket, uploadID, object, parts, condition)
	})
}

// DeleteObject implements names.Table.
func (t Table) DeleteObject(ctx context.Context, bucket names.Bucket, name string, condition names.Condition) error {
	return t.writeName(ctx, bucket, name, condition, func(bucket names.Bucket, condition names.Condition) error {
		return t.Client.DeleteObject(ctx, bucket, name, condition)
	})
}

// DeleteObjects implements names.Table. While the source is consulted, each conditional entry is a write of its own.
func (t Table) DeleteObjects(ctx context.Context, bucket names.Bucket, deletions []names.Deletion) ([]error, error) {
	if !bucket.Source.IsConsulted() {
		return t.Client.DeleteObjects(ctx, bucket, deletions)
	}
	var unconditional []names.Deletion
	results := map[names.Deletion]*error{}
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrentKeys)
	for _, deletion := range deletions {
		if results[deletion] != nil {
			continue
		}
		result := new(error)
		if results[deletion] = result; deletion.Condition == (names.Condition{}) {
			unconditional = append(unconditional, deletion)
			continue
		}
		writes.Go(func() error {
			*result = t.DeleteObject(writeCtx, bucket, deletion.Name, deletion.Condition)
			if errors.Is(*result, names.ErrPreconditionFailed) || errors.Is(*result, names.ErrObjectNotFound) || errors.Is(*result, names.ErrInvalidArgument) {
				return nil
			}
			return *result
		})
	}
	if err := writes.Wait(); err != nil {
		return nil, err
	}
	refusals, err := t.Client.DeleteObjects(ctx, bucket, unconditional)
	if err != nil {
		return nil, err
	}
	for index, refusal := range refusals {
		*results[unconditional[index]] = refusal
	}
	refusals = make([]error, len(deletions))
	for index, deletion := range deletions {
		refusals[index] = *results[deletion]
	}
	return refusals, nil
}

// DeleteBucket implements names.Table. A source without a visible key stays so, since no name becomes unwritten again.
func (t Table) DeleteBucket(ctx context.Context, bucket names.Bucket) error {
	if bucket.Source.IsConsulted() {
		if hasKeys, err := t.hasVisibleKey(ctx, bucket, ""); err != nil {
			return err
		} else if hasKeys {
			return names.ErrBucketNotEmpty
		}
	}
	return t.Client.DeleteBucket(ctx, bucket)
}

// Copy is an object of the source.
type Copy struct {
	Object names.Object
	// Outdated is an earlier copy from names.Client.FindWrittenKeys, or the zero value.
	Outdated names.Object
}

// BindCopies binds stored copies with distinct names. The result of one is names.ErrPreconditionFailed unless its name
// is unwritten, or still has Outdated.
func (t Table) BindCopies(ctx context.Context, bucket names.Bucket, copies ...Copy) []error {
	puts := make([]names.Put, len(copies))
	for index, copied := range copies {
		if puts[index] = (names.Put{Object: copied.Object, Condition: names.Condition{IfState: names.Unwritten}}); copied.Outdated.Version != 0 {
			puts[index].Condition = names.Condition{IfETag: copied.Outdated.ETag, IfVersion: copied.Outdated.Version}
		}
	}
	results := t.PutCopies(ctx, bucket, puts)
	for index, err := range results {
		if errors.Is(err, names.ErrKeyStateChanged) || errors.Is(err, names.ErrObjectNotFound) {
			results[index] = names.ErrPreconditionFailed
		}
	}
	return results
}

// HidePrefix writes a deletion marker for a page of the source's keys with prefix, behind after. No copy of them is bound
// afterwards. nextAfter is empty after the last page.
func (t Table) HidePrefix(ctx context.Context, bucket names.Bucket, prefix, after string) (nextAfter string, _ error) {
	if !bucket.Source.IsConsulted() {
		return "", nil
	}
	source, err := t.OpenSource(bucket.Source)
	if err != nil {
		return "", err
	}
	page, err := source.ListObjects(ctx, names.ListQuery{Prefix: prefix, After: after, Limit: names.MaxPageSize})
	if err != nil {
		return "", err
	} else if page.IsTruncated {
		nextAfter = page.NextAfter
	}
	return nextAfter, t.WriteMarkers(ctx, bucket, listEntries(page))
}
