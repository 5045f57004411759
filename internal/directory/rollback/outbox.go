package rollback

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// The other site commits the mark of a confirmation seconds after it has acknowledged the delete. Until then the
// tombstone is in the outbox of a majority of its members, which can be read without a leader.

var errMemberUnusable = errors.New("the member is unreachable, empty or replaced")

// copyPeerOutboxes checks the marks, and commits the untrimmed tombstones, of a majority of the other site's members,
// or of all that answer.
func (g *Guard) copyPeerOutboxes(ctx context.Context) (hasMajority bool, _ error) {
	if !g.State.GetMeta().IsImported() {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		status protocol.MemberStatus
		err    error
	}
	// The list may have outdated addresses, and several of one member, so the members define the majority.
	endpoints := g.PeerDirectory.ListMembers()
	results := make(chan result, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			callCtx, cancel := context.WithTimeout(ctx, markTimeout)
			defer cancel()
			if status, err := rpc.Call(callCtx, g.PeerDirectory.Client, endpoint, protocol.GetMemberStatus, protocol.Empty{}); err != nil {
				results <- result{err: errMemberUnusable}
			} else {
				results <- result{status, g.copyOutbox(ctx, endpoint)}
			}
		}()
	}
	isCopiedByVoter := map[string]bool{}
	for range endpoints {
		copied := <-results
		if errors.Is(copied.err, errMemberUnusable) {
			continue
		} else if copied.err != nil {
			return false, copied.err
		}
		copiedCount := 0
		for _, member := range copied.status.Members {
			if member.Voter {
				isCopiedByVoter[member.Name] = isCopiedByVoter[member.Name] || member.Name == copied.status.Name
			}
		}
		for _, isCopied := range isCopiedByVoter {
			if isCopied {
				copiedCount++
			}
		}
		if copiedCount > len(isCopiedByVoter)/2 {
			return true, nil
		}
	}
	return false, nil
}

func (g *Guard) copyOutbox(ctx context.Context, member cluster.Endpoint) error {
	for start, hasMore := uint64(0), true; hasMore; {
		callCtx, cancel := context.WithTimeout(ctx, markTimeout)
		page, err := rpc.Call(callCtx, g.PeerDirectory.Client, member, protocol.ReadOutbox, start)
		cancel()
		if _, refusal := g.State.GetMeta().CheckPeer(page.Identity); err != nil || refusal != nil {
			return errMemberUnusable
		}
		if err := g.commitOutboxPage(ctx, page); err != nil {
			return err
		}
		start, hasMore = page.End, page.More
	}
	return nil
}

func (g *Guard) commitOutboxPage(ctx context.Context, page protocol.ReadOutboxResponse) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if err := g.State.CheckPeerMarks(ctx, page.Identity); err != nil {
		return err
	}
	missing, err := g.State.SelectNewSyncRecords(metadata.SyncRecords{Tombstones: page.Tombstones})
	if err == nil && !missing.IsEmpty() {
		if _, err = rpc.CallDirectory(ctx, g.Directory, protocol.AddPeerTombstones, missing.Tombstones); err == nil {
			err = g.State.Group.AwaitReadBarrier(ctx) // a waiting renewal has passed its own
		}
	}
	return err
}

// ReadOutbox serves protocol.ReadOutbox.
func ReadOutbox(local *replicated.State, start uint64) (response protocol.ReadOutboxResponse, err error) {
	err = local.View(func(view state.View) error {
		meta, metaErr := view.GetMeta()
		syncRecords, end, err := view.ReadOutbox(max(start, meta.OutboxStart), pair.MaxPageBytes)
		response = protocol.ReadOutboxResponse{Identity: meta.GetIdentity(), Tombstones: syncRecords.Tombstones, End: end, More: end < meta.OutboxEnd}
		return errors.Join(metaErr, err)
	})
	return response, err
}
