package gateway

import (
	"context"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// garbageTokenName identifies the collector's deletes in the delete history.
const garbageTokenName = "name-table"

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
