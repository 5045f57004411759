// Package sitesync exchanges sync records between the leaders of the two directories.
//
// Each leader pushes its outbox, which holds the sync records that arose in its site. A peer that has not imported this
// site's state first gets a full scan, which begins after its incarnation is committed here. From then on its
// predecessor is refused, so every acknowledged sync record is in the scan or reaches the peer through the outbox.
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

// ImportSyncRecords serves protocol.PushSyncRecords, and returns the sync records that it committed. A request without new sync records causes no commit.
func ImportSyncRecords(ctx context.Context, local *replicated.State, request metadata.SyncBatch) (response protocol.PushSyncRecordsResponse, added metadata.SyncRecords, err error) {
	isChanged, err := local.GetMeta().CheckPeer(request.Sender)
	if err == nil {
		err = local.CheckPeerMarks(ctx, request.Sender)
	}
	if err == nil {
		err = state.ValidateTombstones(request.SyncRecords.Tombstones)
	}
	if err == nil && (request.IsRepair || request.Page != nil && local.GetMeta().Origin != 0) {
		request.SyncRecords, err = local.SelectNewSyncRecords(request.SyncRecords)
	}
	if err == nil && (isChanged || request.Page != nil || !request.SyncRecords.IsEmpty()) {
		if _, err = local.Propose(ctx, state.ImportSyncRecords(request)); err == nil {
			err = local.Group.AwaitAppliedQuorum(ctx)
		}
	}
	if err != nil {
		return response, added, err
	}
	meta := local.GetMeta()
	return protocol.PushSyncRecordsResponse{Receiver: meta.GetIdentity(), Imported: meta.Imported}, request.SyncRecords, nil
}
