package sitesync

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// ImportSyncRecords serves protocol.PushSyncRecords, and returns the sync records that it committed. A request without new sync records causes no commit.
func ImportSyncRecords(ctx context.Context, local *replicated.State, sequencer *PushSequencer, request metadata.SyncBatch) (response protocol.PushSyncRecordsResponse, added metadata.SyncRecords, err error) {
	isChanged, err := local.GetMeta().CheckPeer(request.Sender)
	if err == nil {
		err = local.CheckPeerMarks(ctx, request.Sender)
	}
	if err == nil {
		err = state.ValidateTombstones(request.SyncRecords.Tombstones)
	}
	if err == nil {
		err = reconcileExpiredSummaries(local, request)
	}
	request.MarkHistoryGap(local.GetLatestTime())
	if err == nil && (request.IsRepair || request.Page != nil && local.GetMeta().Origin != 0) {
		request.SyncRecords, err = local.SelectNewSyncRecords(request.SyncRecords)
	}
	var summary state.HistorySummary
	if err == nil {
		err = local.View(func(view state.View) (err error) {
			summary, err = view.GetHistorySummary()
			return err
		})
	}
	if err == nil && (isChanged || request.Page != nil || !request.SyncRecords.IsEmpty() || request.GetFeedLossUnixMilli() > summary.LossUnixMilli) {
		if err = commitBatch(ctx, local, sequencer, request, summary); err == nil {
			err = local.Group.AwaitAppliedQuorum(ctx)
		}
	}
	if err != nil {
		return response, added, err
	}
	meta := local.GetMeta()
	return protocol.PushSyncRecordsResponse{Receiver: meta.GetIdentity(), Imported: meta.Imported}, request.SyncRecords, nil
}

func commitBatch(ctx context.Context, local *replicated.State, sequencer *PushSequencer, request metadata.SyncBatch, summary state.HistorySummary) error {
	return sequencer.CommitPush(ctx, request, summary.FeedHeads[request.Sender.Incarnation.GetSite()].Sequence, func(ctx context.Context, callbacks consensus.ProposalCallbacks) error {
		_, err := local.ProposeWithCallbacks(ctx, state.ImportSyncRecords(request), callbacks)
		return err
	})
}

// reconcileExpiredSummaries edits the records of expiring volumes that one site has dropped. A summary has neither the
// expiry nor the votes, so an older minimum length would revive its needles. Members of all builds must merge alike, so
// this precedes the proposal.
func reconcileExpiredSummaries(local *replicated.State, request metadata.SyncBatch) error {
	sender := request.Sender.Incarnation.GetSite()
	for index := range request.SyncRecords.Volumes {
		record := &request.SyncRecords.Volumes[index]
		if !isEmptySummary(*record) && (record.Volume.ExpiresUnix == 0 || record.MinLength == 0) {
			continue
		}
		switch own, err := local.GetVolume(record.Volume.ID); {
		case err != nil:
			return err
		case own == nil || !own.IsSameVolume(*record):
		case record.IsSummary && own.Volume.ExpiresUnix != 0:
			record.ExpiryVotes = 1 << sender // this site's vote still needs both sites' times
		case isEmptySummary(own.VolumeSyncRecord) || own.HasExpiryVote(sender): // with that vote, it may be dropped at any moment
			record.MinLength = 0
		}
	}
	return nil
}

func isEmptySummary(record metadata.VolumeSyncRecord) bool {
	return record.IsSummary && record.FinalLength == 0
}
