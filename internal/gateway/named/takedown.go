package named

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// markLookupTimeout bounds the delay of a read whose content is deleted.
const markLookupTimeout = time.Second

// Trash is a trash.Service whose takedowns accept names too.
type Trash struct {
	*trash.Service
	Names *Service
}

// TakeDownObjects takes IDs, and names of the form s3://BUCKET/KEY.
func (t Trash) TakeDownObjects(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	outcomes, err := t.Service.TakeDownObjects(ctx, slices.DeleteFunc(slices.Clone(texts), protocol.IsObjectName))
	if err != nil {
		return nil, err
	}
	for index, text := range texts {
		if protocol.IsObjectName(text) {
			outcome, err := t.takeDownName(ctx, text)
			if err != nil {
				return nil, err
			}
			outcomes = slices.Insert(outcomes, index, outcome)
		}
	}
	return outcomes, nil
}

// takeDownName deletes the row last, so that a repeat finds the IDs.
func (t Trash) takeDownName(ctx context.Context, text string) (protocol.ObjectOutcome, error) {
	outcome := protocol.ObjectOutcome{ID: text, State: protocol.ObjectPending}
	bucketName, name, _ := strings.Cut(strings.TrimPrefix(text, protocol.ObjectNamePrefix), "/")
	if bucketName == "" || name == "" {
		return outcome, errcode.Errorf(errcode.Invalid, "name is %q, expected %sBUCKET/KEY", text, protocol.ObjectNamePrefix)
	}
	bucket, object, err := t.Names.GetObject(ctx, bucketName, name)
	if errors.Is(err, names.ErrBucketNotFound) || errors.Is(err, names.ErrObjectNotFound) {
		return protocol.ObjectOutcome{ID: text, State: protocol.ObjectNeverIssued, Detail: err.Error()}, nil
	} else if err != nil {
		return outcome, err
	}
	var ids []string
	for _, id := range object.IDs {
		ids = append(ids, id.String())
	}
	parts, err := t.Service.TakeDownObjects(ctx, ids)
	if err != nil {
		return outcome, err
	}
	for _, part := range parts {
		if part.State != protocol.ObjectDeleted {
			outcome.Detail = part.Detail
			return outcome, nil
		}
	}
	condition := names.NewUnchangedCondition(object)
	err = t.Names.RunWrite(ctx, func(ctx context.Context) error { return t.Names.DeleteObject(ctx, bucket, name, condition) })
	if err == nil || errors.Is(err, names.ErrObjectNotFound) {
		outcome.State, outcome.Detail = protocol.ObjectDeleted, strings.Join(ids, " ")
	} else {
		outcome.Detail = fmt.Sprintf("the content %s is deleted, but the key may remain: %v", strings.Join(ids, " "), err)
	}
	return outcome, nil
}

// classifyDeletedContent returns names.ErrObjectNotFound if id was taken down and the name still has it, or else ErrContentDeleted.
func (s *Service) classifyDeletedContent(ctx context.Context, bucketName, name string, id objectid.ID) error {
	ctx, cancel := context.WithTimeout(ctx, markLookupTimeout)
	defer cancel()
	if mark, err := rpc.CallDirectory(ctx, s.Directory, protocol.LookupNeedle, id.Needle.GetTakedownMark()); err != nil || !mark.Deleted {
		return ErrContentDeleted
	}
	if _, current, err := s.GetObject(ctx, bucketName, name); err != nil || !slices.Contains(current.IDs, id) {
		return ErrContentDeleted
	}
	return names.ErrObjectNotFound
}
