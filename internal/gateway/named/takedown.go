package named

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster/errcode"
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
	Names *Service
}

// TakeDownObjects takes IDs, and names of the form s3://BUCKET/KEY. It deletes the rows last, and then never fails, so
// that a repeat after an error finds the IDs.
func (t Trash) TakeDownObjects(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	rowCtx, cancel := context.WithTimeout(ctx, rowDeletionTimeout)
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
	rows := make([]*takenDownRow, len(texts))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentTakedowns)
	for index, text := range texts {
		if protocol.IsObjectName(text) {
			calls.Go(func() (err error) {
				rows[index], err = t.takeDownContent(ctx, &outcomes[index])
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for index, row := range rows {
		if row != nil {
			calls.Go(func() error {
				outcomes[index].State, outcomes[index].Detail = t.deleteRow(rowCtx, *row)
				return nil
			})
		}
	}
	return outcomes, calls.Wait()
}

// takenDownRow is a name whose content both sites have deleted.
type takenDownRow struct {
	bucket names.Bucket
	object names.Object
	// ids include the parts of uploadIDs, which are the name's open multipart uploads.
	ids, uploadIDs []string
	// hasMoreUploads keeps the name for a repeat. One page of uploads per request fits rowDeletionTimeout.
	hasMoreUploads bool
}

// takeDownContent takes the name in outcome.ID. It returns nil, and completes outcome, unless its row is to be deleted.
func (t Trash) takeDownContent(ctx context.Context, outcome *protocol.ObjectOutcome) (*takenDownRow, error) {
	bucketName, name, _ := strings.Cut(strings.TrimPrefix(outcome.ID, protocol.ObjectNamePrefix), "/")
	if bucketName == "" || name == "" {
		return nil, errcode.Errorf(errcode.Invalid, "name is %q, expected %sBUCKET/KEY", outcome.ID, protocol.ObjectNamePrefix)
	}
	bucket, object, err := t.Names.GetObject(ctx, bucketName, name)
	if errors.Is(err, names.ErrBucketNotFound) || errors.Is(err, names.ErrObjectNotFound) {
		outcome.State, outcome.Detail = protocol.ObjectNeverIssued, err.Error()
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	row := &takenDownRow{bucket: bucket, object: object}
	if isDeleted, err := t.takeDownParts(ctx, row, object.IDs, outcome); err != nil || !isDeleted {
		return nil, err
	}
	if isDeleted, err := t.takeDownUploads(ctx, row, outcome); err != nil || !isDeleted {
		return nil, err
	}
	return row, nil
}

// takeDownParts adds ids to row. It sets outcome.Detail unless both sites have deleted them.
func (t Trash) takeDownParts(ctx context.Context, row *takenDownRow, ids []objectid.ID, outcome *protocol.ObjectOutcome) (isDeleted bool, _ error) {
	var texts []string
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	parts, err := t.TakeDownBoundObjects(ctx, texts)
	if err != nil {
		return false, err
	}
	for _, part := range parts {
		if part.State != protocol.ObjectDeleted {
			outcome.Detail = part.Detail
			return false, nil
		}
	}
	row.ids = append(row.ids, texts...)
	return true, nil
}

// takeDownUploads is takeDownParts for the open multipart uploads of row's name, which may be attempts of its content.
func (t Trash) takeDownUploads(ctx context.Context, row *takenDownRow, outcome *protocol.ObjectOutcome) (isDeleted bool, _ error) {
	name := row.object.Name
	page, err := t.Names.ListUploads(ctx, row.bucket, names.ListQuery{Prefix: name, Limit: names.MaxPageSize})
	if err != nil {
		return false, err
	}
	for _, upload := range page.Items {
		if upload.Name == name { // longer names follow name
			row.uploadIDs = append(row.uploadIDs, upload.ID)
		}
	}
	row.hasMoreUploads = page.IsTruncated && len(row.uploadIDs) == len(page.Items)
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
	for ids := range slices.Chunk(slices.Concat(idsByUpload...), names.MaxPartNumber) {
		if isDeleted, err := t.takeDownParts(ctx, row, ids, outcome); err != nil || !isDeleted {
			return false, err
		}
	}
	return true, nil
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

// deleteRow returns the fields of a protocol.ObjectOutcome.
func (t Trash) deleteRow(ctx context.Context, row takenDownRow) (state, detail string) {
	err := t.Names.RunWrite(ctx, func(ctx context.Context) error {
		err := visitUploads(row.uploadIDs, func(_ int, uploadID string) error {
			return t.Names.AbortUpload(ctx, row.bucket, row.object.Name, uploadID)
		})
		if err != nil {
			return err
		} else if row.hasMoreUploads {
			return fmt.Errorf("a run aborts at most %d open multipart uploads, so try again", len(row.uploadIDs))
		}
		return t.Names.Table.DeleteObject(ctx, row.bucket, row.object.Name, names.NewUnchangedCondition(row.object))
	})
	if err == nil || errors.Is(err, names.ErrObjectNotFound) {
		return protocol.ObjectDeleted, strings.Join(row.ids, " ")
	}
	return protocol.ObjectPending, fmt.Sprintf("%s%s is deleted, but the key may remain: %v", protocol.DeletedContentPrefix, strings.Join(row.ids, " "), err)
}

// classifyDeletedContent returns names.ErrObjectNotFound if the name still has id, or else ErrContentDeleted. A name
// keeps deleted content during a takedown, and after an accepted loss of its overwrite or delete.
func (s *Service) classifyDeletedContent(ctx context.Context, bucketName, name string, id objectid.ID) error {
	ctx, cancel := context.WithTimeout(ctx, markLookupTimeout)
	defer cancel()
	if _, current, err := s.GetObject(ctx, bucketName, name); err != nil || !slices.Contains(current.IDs, id) {
		return ErrContentDeleted
	}
	return names.ErrObjectNotFound
}
