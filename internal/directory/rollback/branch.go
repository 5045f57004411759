package rollback

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// mergeBranch gives the leader all sync records of this member, which may hold the last shard of some, and then discards the
// member's state. The leader refuses the first, empty page unless the member has diverged.
func (g *Guard) mergeBranch(ctx context.Context, appliedIndex uint64) error {
	request := protocol.MergeBranchRequest{Member: g.State.Group.GetStatus().Name, Branch: g.State.GetMeta().GetIdentity()}
	for position := (metadata.ScanPosition{}); ; {
		if _, err := callDirectory(ctx, protocol.MergeBranch, g.Directory, request); err != nil {
			return err
		}
		if position.Complete {
			return g.State.Group.DiscardState(ctx, appliedIndex)
		}
		err := g.State.View(func(view state.View) (err error) {
			request.SyncRecords, position, err = view.ReadScanPage(position, pair.MaxPageBytes)
			return err
		})
		if err != nil {
			return err
		}
	}
}

// MergeBranch serves protocol.MergeBranch.
func MergeBranch(ctx context.Context, local *replicated.State, request protocol.MergeBranchRequest) error {
	// A deposed leader may be the one that has diverged.
	if err := local.Group.AwaitReadBarrier(ctx); err != nil {
		return err
	}
	if !slices.ContainsFunc(local.Group.GetStatus().Members, func(member consensus.MemberStatus) bool {
		return member.Name == request.Member && member.Diverged
	}) {
		return errcode.Errorf(errcode.Conflict, "member %q has not diverged", request.Member)
	}
	if err := local.CheckBranchMarks(ctx, request.Branch, "member "+request.Member); err != nil {
		return err
	}
	if err := state.ValidateTombstones(request.SyncRecords.Tombstones); err != nil {
		return err
	}
	syncRecords, err := local.SelectNewSyncRecords(request.SyncRecords)
	if err == nil && (request.SyncRecords.IsEmpty() || !syncRecords.IsEmpty()) { // the first page commits the keys
		_, err = local.Propose(ctx, state.MergeBranch{Branch: request.Branch, SyncRecords: syncRecords})
	}
	return err
}
