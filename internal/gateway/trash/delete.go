package trash

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
)

// MaxDeleteIDs bounds DeleteRequest.IDs.
const MaxDeleteIDs = 1000

// ErrNamed refuses the delete by ID of an object that may still belong to a name.
var ErrNamed = errors.New("the object belongs to an S3 key, through which it is read and deleted")

// DeleteRequest is a client's delete, which its API has authorized.
type DeleteRequest struct {
	IDs               []string
	Client, RequestID string
	// Grant confines the delete to its tenant.
	Grant auth.Grant
	// IsUnbound permits named IDs. The caller has evidence that no name has them, or ever will.
	IsUnbound bool
	// CheckCondition, unless nil, gets each verified ID. Its error prevents that delete.
	CheckCondition func(objectid.ID) error
}

// DeleteObjects is the only path of a client's delete. It returns one result for each ID: nil once both sites have
// committed the tombstone and its history, routes.ErrNeverIssued, ErrNamed, tenants.ErrOtherTenant,
// or an error that leaves the outcome unknown.
func (s *Service) DeleteObjects(ctx context.Context, request DeleteRequest) (results []error) {
	if len(request.IDs) > MaxDeleteIDs {
		return slices.Repeat([]error{errcode.Errorf(errcode.Invalid, "request has %d IDs, the limit is %d", len(request.IDs), MaxDeleteIDs)}, len(request.IDs))
	}
	var ids []objectid.ID
	for _, text := range request.IDs {
		id, _, err := s.VerifyID([]byte(text), s.Link.WatchLink())
		if err = s.Tenants.CheckOwner(request.Grant, id, err); err == nil && id.IsNamed() && !request.IsUnbound {
			err = ErrNamed
		}
		if err == nil && request.CheckCondition != nil {
			err = request.CheckCondition(id)
		}
		if results = append(results, err); err == nil {
			ids = append(ids, id)
		}
	}
	var err error = remotesite.ErrLinkDown
	if !s.Link.IsLinkDown() && len(ids) > 0 {
		err = s.commitDeletes(ctx, request.Grant.Name, ids)
		if logErr := s.logDeletes(ctx, request, ids, err); logErr != nil {
			err = logErr
		}
	}
	for index := range results {
		if results[index] == nil {
			results[index] = err
		}
	}
	return results
}

func (s *Service) commitDeletes(ctx context.Context, tokenName string, ids []objectid.ID) error {
	// Manifests come first, so a failure leaves only parts that no live manifest names.
	request := metadata.DeleteRequest{TokenName: tokenName, IDs: objectid.AppendUnsigned(nil, ids...)}
	for needles := range slices.Chunk(s.Objects.ListNeedles(ctx, ids), protocol.MaxDeleteBatch/2) {
		if err := s.Objects.Deletion.DeleteRequestedNeedles(ctx, request, needles...); err != nil {
			return err
		}
		request.IDs = nil
	}
	for _, id := range ids {
		s.Objects.Reader.MarkDeleted(id.Needle)
	}
	return nil
}

// logDeletes logs a failed delete too, because it may have been committed.
func (s *Service) logDeletes(ctx context.Context, request DeleteRequest, ids []objectid.ID, commitErr error) error {
	entry := restorelog.Entry{Time: s.Log.GetTime(), TokenName: request.Grant.Name, Client: request.Client, RequestID: request.RequestID, Status: http.StatusNoContent}
	if errcode.GetCode(commitErr) == errcode.Overloaded {
		entry.Status = http.StatusTooManyRequests
	} else if commitErr != nil {
		entry.Status = http.StatusServiceUnavailable
	}
	defer requesttrace.RecordStage(ctx, time.Now(), func() string { return "write of the delete log" })
	err := s.Log.RecordDeletes(entry, ids)
	s.Logger.Info("delete", "token", entry.TokenName, "client", entry.Client, "request_id", entry.RequestID,
		"status", entry.Status, "count", len(ids), "first_needle", ids[0].Needle.String())
	return err
}

// ListLoggedDeletes serves protocol.ListDeletes.
func (s *Service) ListLoggedDeletes(_ context.Context, request protocol.ListDeletesRequest) (response protocol.ListDeletesResponse, _ error) {
	ids, next, err := s.Log.ListDeletes(request)
	if errors.Is(err, restorelog.ErrIncomplete) {
		response.Problem, err = err.Error(), nil
	}
	for _, id := range ids {
		key, err := s.FindKey(id.Needle.Volume)
		if err != nil {
			return response, err
		}
		response.IDs = append(response.IDs, key.Signer.Sign(id).String())
	}
	response.Next = next
	return response, err
}
