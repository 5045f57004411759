package namedobjects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
)

// markLookupTimeout bounds the delay of a read whose content is deleted.
const markLookupTimeout = time.Second

const (
	maxConcurrentTakedowns = 32
	// rowDeletionTimeout counts from the start of a takedown, whose client waits for 30 s.
	rowDeletionTimeout = 20 * time.Second
)

// Trash is a trash.Service whose takedowns accept names too.
type Trash struct {
	*trash.Service
	// Names sees only rows, so a takedown does not depend on a bucket's source.
	Names   *Service
	Sources SourceKeys
}

// TakeDownObjects takes IDs, and names of the form s3://BUCKET/KEY. The outcome of a name also has the IDs of its earlier
// versions and takedowns, because the key may have been replaced or deleted before any response had those.
func (t Trash) TakeDownObjects(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	rowCtx, cancel := context.WithTimeout(names.WithTokenName(ctx, takedownTokenName), rowDeletionTimeout)
	defer cancel()
	outcomes, err := t.Service.TakeDownObjects(ctx, slices.DeleteFunc(slices.Clone(texts), protocol.IsObjectName))
	if err != nil {
		return nil, err
	}
	for index, text := range texts {
		if protocol.IsObjectName(text) {
			outcomes = slices.Insert(outcomes, index, protocol.ObjectOutcome{ID: text, State: protocol.ObjectPending})
		}
	}
	var rows []*takenDownRow
	for index, text := range texts {
		if protocol.IsObjectName(text) {
			rows = append(rows, &takenDownRow{outcome: &outcomes[index]})
		}
	}
	if rows, err = advanceRows(ctx, rows, t.takeDownContent); err != nil {
		return nil, err
	}
	if rows, err = t.takeDownEarlierContent(ctx, rows); err != nil {
		return nil, err
	}
	if rows, err = advanceRows(ctx, rows, t.takeDownVersions); err != nil {
		return nil, err
	}
	if rows, err = advanceRows(ctx, rows, t.takeDownUploads); err != nil {
		return nil, err
	}
	_, err = advanceRows(rowCtx, rows, t.deleteRow)
	return outcomes, err
}

// takenDownRow is the progress of the takedown of the name in outcome.ID.
type takenDownRow struct {
	outcome *protocol.ObjectOutcome
	query   names.VersionQuery
	bucket  names.Bucket
	// object has only its Name if absence is set, which is names.ErrBucketNotFound or names.ErrObjectNotFound.
	object  names.Object
	absence error
	// Both sites have deleted ids. They include the parts of uploadIDs, which are the name's open multipart uploads.
	ids, uploadIDs []string
	// hasMoreUploads keeps the name for a repeat. One page of uploads per request fits rowDeletionTimeout.
	hasMoreUploads bool
	// hasHistory is set if the name has an earlier version or takedown.
	hasHistory bool
}

// advanceRows calls runStep concurrently, and returns the rows for which it has returned true. The others have their outcomes.
func advanceRows(ctx context.Context, rows []*takenDownRow, runStep func(context.Context, *takenDownRow) (bool, error)) ([]*takenDownRow, error) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentTakedowns)
	for index, row := range rows {
		calls.Go(func() error {
			hasNextStep, err := runStep(ctx, row)
			if !hasNextStep {
				rows[index] = nil
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.DeleteFunc(rows, func(row *takenDownRow) bool { return row == nil }), err
}

// takeDownContent is takeDownParts for the current object of row's name.
func (t Trash) takeDownContent(ctx context.Context, row *takenDownRow) (isDeleted bool, err error) {
	if row.query, err = parseKeySelection(protocol.KeySelection{Name: row.outcome.ID}); err != nil {
		return false, err
	}
	bucketName, name := row.query.BucketName, row.query.Name
	row.bucket, row.object, err = t.Names.GetObject(ctx, bucketName, name)
	if errors.Is(err, names.ErrObjectNotFound) && row.bucket.Source.IsConsulted() {
		if row.outcome.Detail, err = t.hideSourceKey(ctx, row); err != nil || row.outcome.Detail != "" {
			return false, err
		}
		row.bucket, row.object, err = t.Names.GetObject(ctx, bucketName, name) // a copy may have preceded the marker
	}
	if errors.Is(err, names.ErrBucketNotFound) || errors.Is(err, names.ErrObjectNotFound) {
		row.object.Name, row.absence = name, err
	} else if err != nil {
		return false, err
	}
	if row.object.EmptyID != (objectid.ID{}) {
		row.outcome.Detail, err = t.TakeDownEmptyObject(ctx, row.bucket.Tenant, row.outcome.ID, row.object.EmptyID)
		return err == nil && row.outcome.Detail == "", err
	}
	return t.takeDownParts(ctx, row, row.object.IDs)
}

// takeDownEarlierContent is advanceRows with takeDownParts for the objects of the names' earlier takedowns.
func (t Trash) takeDownEarlierContent(ctx context.Context, rows []*takenDownRow) ([]*takenDownRow, error) {
	var texts []string
	for _, row := range rows {
		texts = append(texts, row.outcome.ID)
	}
	idsByName, searchErr := t.ListTakenDownIDs(ctx, texts)
	return advanceRows(ctx, rows, func(ctx context.Context, row *takenDownRow) (bool, error) {
		if searchErr != nil {
			row.outcome.Detail = fmt.Sprintf("the search for its earlier takedowns failed, so try again: %v", searchErr)
			return false, nil
		}
		ids, hasEarlierTakedown := idsByName[row.outcome.ID]
		row.hasHistory = hasEarlierTakedown
		return t.takeDownParts(ctx, row, ids)
	})
}

// takeDownVersions is takeDownParts for what writes have removed from row's name. The versions record those IDs already.
func (t Trash) takeDownVersions(ctx context.Context, row *takenDownRow) (isDeleted bool, _ error) {
	isKnown := map[string]bool{}
	for _, text := range row.ids {
		isKnown[text] = true
	}
	for query, hasMore := row.query, true; hasMore; {
		versions, isTruncated, err := t.Names.ListVersions(ctx, query)
		if err != nil || len(versions) == 0 {
			return err == nil, err
		}
		ids := slices.DeleteFunc(names.ListVersionIDs(versions), func(id objectid.ID) bool { return isKnown[id.String()] })
		if row.outcome.Detail, err = t.TakeDownReplacedObjects(ctx, ids); err != nil || row.outcome.Detail != "" {
			return false, err
		}
		for _, id := range ids {
			row.ids = append(row.ids, id.String())
		}
		row.hasHistory, hasMore, query.After = true, isTruncated, versions[len(versions)-1].Position
	}
	return true, nil
}

// takeDownParts adds those of ids to row that it lacks. It sets outcome.Detail unless both sites have deleted them.
func (t Trash) takeDownParts(ctx context.Context, row *takenDownRow, ids []objectid.ID) (isDeleted bool, _ error) {
	var texts []string
	knownTexts := slices.Sorted(slices.Values(row.ids))
	for _, id := range ids {
		if _, isKnown := slices.BinarySearch(knownTexts, id.String()); !isKnown {
			texts = append(texts, id.String())
		}
	}
	for batch := range slices.Chunk(texts, protocol.MaxCopyLinkBatch) {
		parts, err := t.TakeDownBoundObjects(ctx, row.outcome.ID, batch)
		if err != nil {
			return false, err
		}
		for _, part := range parts {
			if part.State != protocol.ObjectDeleted {
				row.outcome.Detail = part.Detail
				return false, nil
			}
		}
	}
	row.ids = append(row.ids, texts...)
	return true, nil
}

// takeDownUploads is takeDownParts for the open multipart uploads of row's name, which may be attempts of its content.
func (t Trash) takeDownUploads(ctx context.Context, row *takenDownRow) (isDeleted bool, _ error) {
	if errors.Is(row.absence, names.ErrBucketNotFound) {
		return true, nil
	}
	name := row.object.Name
	page, err := t.Names.ListUploads(ctx, row.bucket, names.ListQuery{Prefix: name + "\x00", Limit: names.MaxPageSize}) // omits longer names
	if err != nil {
		return false, err
	}
	for _, upload := range page.Items {
		row.uploadIDs = append(row.uploadIDs, upload.ID)
	}
	row.hasMoreUploads = page.IsTruncated
	idsByUpload := make([][]objectid.ID, len(row.uploadIDs))
	err = visitUploads(row.uploadIDs, func(index int, uploadID string) error {
		parts, _, err := t.Names.ListParts(ctx, row.bucket, name, uploadID, 0, names.MaxPartNumber)
		for _, part := range parts {
			if part.ID != (objectid.ID{}) {
				idsByUpload[index] = append(idsByUpload[index], part.ID)
			}
		}
		return err
	})
	if err != nil {
		return false, err
	}
	return t.takeDownParts(ctx, row, slices.Concat(idsByUpload...))
}

// visitUploads calls visit concurrently, and ignores names.ErrUploadNotFound.
func visitUploads(uploadIDs []string, visit func(index int, uploadID string) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(maxConcurrentTakedowns)
	for index, uploadID := range uploadIDs {
		if failed.Err() != nil {
			break
		}
		calls.Go(func() error {
			if err := visit(index, uploadID); !errors.Is(err, names.ErrUploadNotFound) {
				return err
			}
			return nil
		})
	}
	return calls.Wait()
}

// abortUploads also takes down the parts that the uploads have got since takeDownUploads.
func (t Trash) abortUploads(ctx context.Context, row *takenDownRow) error {
	idsByUpload := make([][]objectid.ID, len(row.uploadIDs))
	abortErr := visitUploads(row.uploadIDs, func(index int, uploadID string) (err error) {
		idsByUpload[index], err = t.Names.RemoveUpload(ctx, row.bucket, row.object.Name, uploadID)
		return err
	})
	ids, err := t.SignIDs(slices.Concat(idsByUpload...))
	if err != nil {
		return err
	}
	if isDeleted, err := t.takeDownParts(ctx, row, ids); err != nil || isDeleted {
		return cmp.Or(abortErr, err)
	}
	return fmt.Errorf("the last parts of its uploads are pending: %s", row.outcome.Detail)
}

// deleteRow is the last step of advanceRows. It reports an error only in the outcome.
func (t Trash) deleteRow(ctx context.Context, row *takenDownRow) (hasNextStep bool, _ error) {
	if row.absence != nil && row.bucket.Source == nil && !row.hasHistory && len(row.uploadIDs) == 0 {
		row.outcome.State, row.outcome.Detail = protocol.ObjectNeverIssued, row.absence.Error()
		return false, nil
	}
	condition := names.NewUnchangedCondition(row.object)
	condition.IfAbsent = row.absence != nil // an upload may be completed before its abort
	condition.IfVersion = 0                 // an update of an empty object would change it
	err := row.absence
	if !errors.Is(err, names.ErrBucketNotFound) {
		err = t.Names.RunWrite(ctx, func(ctx context.Context) error {
			if err := t.abortUploads(ctx, row); err != nil {
				return err
			} else if row.hasMoreUploads {
				return fmt.Errorf("a run aborts at most %d open multipart uploads, so try again", len(row.uploadIDs))
			}
			return t.Names.Table.DeleteObject(ctx, row.bucket, row.object.Name, condition)
		})
	}
	if err == nil || errors.Is(err, names.ErrObjectNotFound) || errors.Is(err, names.ErrBucketNotFound) {
		row.outcome.State, row.outcome.Detail = protocol.ObjectDeleted, strings.Join(row.ids, " ")
	} else {
		row.outcome.Detail = fmt.Sprintf("%s%s is deleted, but the key may remain: %v", protocol.DeletedContentPrefix, strings.Join(row.ids, " "), err)
	}
	return false, nil
}

// classifyDeletedContent returns names.ErrObjectNotFound if the name still has id, or else ErrContentDeleted. A name
// keeps deleted content during a takedown, and after an accepted loss of its overwrite or delete.
func (s *Service) classifyDeletedContent(ctx context.Context, bucketName, name string, id objectid.ID) error {
	ctx, cancel := context.WithTimeout(ctx, markLookupTimeout)
	defer cancel()
	if _, current, err := s.GetObject(ctx, bucketName, name); err != nil || current.EmptyID != id && !slices.Contains(current.IDs, id) {
		return ErrContentDeleted
	}
	return names.ErrObjectNotFound
}
