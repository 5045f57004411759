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
	ids    []string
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
	var ids []string
	for _, id := range object.IDs {
		ids = append(ids, id.String())
	}
	parts, err := t.TakeDownBoundObjects(ctx, ids)
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		if part.State != protocol.ObjectDeleted {
			outcome.Detail = part.Detail
			return nil, nil
		}
	}
	return &takenDownRow{bucket, object, ids}, nil
}

// deleteRow returns the fields of a protocol.ObjectOutcome.
func (t Trash) deleteRow(ctx context.Context, row takenDownRow) (state, detail string) {
	err := t.Names.RunWrite(ctx, func(ctx context.Context) error {
		return t.Names.DeleteObject(ctx, row.bucket, row.object.Name, names.NewUnchangedCondition(row.object))
	})
	if err == nil || errors.Is(err, names.ErrObjectNotFound) {
		return protocol.ObjectDeleted, strings.Join(row.ids, " ")
	}
	return protocol.ObjectPending, fmt.Sprintf("the content %s is deleted, but the key may remain: %v", strings.Join(row.ids, " "), err)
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
