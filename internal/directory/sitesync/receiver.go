// Package sitesync exchanges facts between the leaders of the two directories.
//
// Each leader pushes its outbox, which holds the facts that arose in its site. A peer that has not imported this
// site's state first gets a full scan, which begins after its incarnation is committed here. From then on its
// predecessor is refused, so every acknowledged fact is in the scan or reaches the peer through the outbox.
package sitesync

import (
	"context"

	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// ImportFacts serves rpc.PushFacts. A request without news costs no commit.
func ImportFacts(ctx context.Context, local *replicated.State, request rpc.PushFactsRequest) (rpc.PushFactsResponse, error) {
	isNews, err := local.GetMeta().CheckPeer(request.Sender)
	if err != nil {
		return rpc.PushFactsResponse{}, err
	}
	if err := state.ValidateTombstones(request.Facts.Tombstones); err != nil {
		return rpc.PushFactsResponse{}, err
	}
	if isNews || request.Page != nil || len(request.Facts.Volumes)+len(request.Facts.Tombstones) > 0 {
		if _, err := local.Propose(ctx, state.ImportFacts(request)); err != nil {
			return rpc.PushFactsResponse{}, err
		}
	}
	meta := local.GetMeta()
	return rpc.PushFactsResponse{Receiver: meta.GetIdentity(), Imported: meta.Imported}, nil
}
