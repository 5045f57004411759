// Package sitesync exchanges facts between the leaders of the two directories.
//
// Each leader pushes its outbox, which holds the facts that arose in its site. A peer that has not imported this
// site's state first gets a full scan, which begins after its incarnation is committed here. From then on its
// predecessor is refused, so every acknowledged fact is in the scan or reaches the peer through the outbox.
//
// Every request and response carries marks, against which its recipient checks its own history (package rollback).
package sitesync

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// ImportFacts serves protocol.PushFacts, and returns the facts that it committed. A request without new facts causes no commit.
func ImportFacts(ctx context.Context, local *replicated.State, request metadata.PushFactsRequest) (response protocol.PushFactsResponse, added metadata.Facts, err error) {
	isNews, err := local.GetMeta().CheckPeer(request.Sender)
	if err == nil {
		err = local.CheckPeerMarks(ctx, request.Sender)
	}
	if err == nil {
		err = state.ValidateTombstones(request.Facts.Tombstones)
	}
	if err == nil && (request.IsRepair || request.Page != nil && local.GetMeta().Origin != 0) {
		request.Facts, err = local.SelectNewFacts(request.Facts)
	}
	if err == nil && (isNews || request.Page != nil || !request.Facts.IsEmpty()) {
		if _, err = local.Propose(ctx, state.ImportFacts(request)); err == nil {
			err = local.Group.AwaitAppliedQuorum(ctx)
		}
	}
	if err != nil {
		return response, added, err
	}
	meta := local.GetMeta()
	return protocol.PushFactsResponse{Receiver: meta.GetIdentity(), Imported: meta.Imported}, request.Facts, nil
}
