package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// garbageTokenName identifies the collector's deletes in the delete history.
const garbageTokenName = "name-table"

const (
	maxConcurrentCancellations = 32
	// cancellationTimeout keeps an unavailable range from failing the directory's whole call.
	cancellationTimeout = 10 * time.Second
)

// deleteGarbage deletes objects whose names have been replaced or deleted.
func (s *Service) deleteGarbage(ctx context.Context, ids []objectid.ID) []error {
	request := trash.DeleteRequest{Grant: auth.Grant{Name: garbageTokenName, Scopes: auth.ScopeAdmin}, IsUnbound: true}
	for _, id := range ids {
		request.IDs = append(request.IDs, id.String())
	}
	return s.Trash.DeleteObjects(ctx, request)
}

func (s *Service) isNeedleDiscarded(ctx context.Context, needle cluster.NeedleKey) (bool, error) {
	response, err := rpc.CallDirectory(ctx, s.Directory, protocol.LookupNeedle, needle.WithFlag(cluster.DiscardMark))
	return response.Deleted, err
}

// discardUnboundObject deletes an object whose name the table has refused.
func (s *Service) discardUnboundObject(ctx context.Context, id objectid.ID) {
	s.Objects.Deletion.DiscardNeedles(s.Objects.ListNeedles(ctx, []objectid.ID{id})...)
}

// discardManifest leaves the parts to the directory's collector, which keeps those of live manifests.
func (s *Service) discardManifest(ctx context.Context, needle cluster.NeedleKey) error {
	return s.Objects.Deletion.CommitDiscards(ctx, needle)
}

// resolveNeedles serves protocol.FindWinners.
func (s *Service) resolveNeedles(ctx context.Context, needles []metadata.UnacknowledgedNeedle) ([]metadata.Duplicate, error) {
	hasBinding := func(needle metadata.UnacknowledgedNeedle) bool { return len(needle.Binding) > 0 }
	decided, err := s.Objects.FindWinners(ctx, slices.DeleteFunc(slices.Clone(needles), hasBinding))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cancellationTimeout)
	defer cancel()
	resolved := make([]metadata.Duplicate, len(needles))
	var cancellations errgroup.Group
	cancellations.SetLimit(maxConcurrentCancellations)
	for index, needle := range needles {
		if hasBinding(needle) && ctx.Err() == nil {
			cancellations.Go(func() (err error) {
				resolved[index].Needle, err = s.cancelBinding(ctx, needle)
				return err
			})
		}
	}
	_ = cancellations.Wait() // the directory asks again
	return append(decided, slices.DeleteFunc(resolved, func(duplicate metadata.Duplicate) bool { return duplicate == metadata.Duplicate{} })...), nil
}

// cancelBinding returns the key of needle once another attempt could not change the outcome.
func (s *Service) cancelBinding(ctx context.Context, needle metadata.UnacknowledgedNeedle) (cluster.NeedleKey, error) {
	id, err := s.Objects.SignRecordedID(needle.ID)
	if err != nil {
		return cluster.NeedleKey{}, err
	}
	switch isCancelled, err := s.cancellations.CancelBinding(ctx, id, needle.Binding); {
	case errors.Is(err, names.ErrOutcomeUnprovable):
		s.Logger.Warn("keeping an S3 object of a stopped gateway, which its key does not have", "needle", id.Needle.String(), "reason", err)
	case err != nil:
		return cluster.NeedleKey{}, err
	case isCancelled:
		s.Logger.Info("queued an S3 object of a stopped gateway as garbage, which its key does not have", "needle", id.Needle.String())
	}
	return id.Needle, nil
}
