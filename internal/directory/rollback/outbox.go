package rollback

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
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
func (g *Guard) copyPeerOutboxes(ctx context.Context) error {
	if meta := g.State.GetMeta(); meta.ClusterVersion < cluster.Version3 || !meta.IsImported() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := g.PeerDirectory.ListMembers()
	results := make(chan error, len(members))
	for _, member := range members {
		go func() { results <- g.copyOutbox(ctx, member) }()
	}
	for endedCount, copiedCount := 0, 0; endedCount < len(members) && copiedCount <= len(members)/2; endedCount++ {
		if err := <-results; err == nil {
			copiedCount++
		} else if !errors.Is(err, errMemberUnusable) {
			return err
		}
	}
	return nil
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
		syncRecords, end, err := view.ReadOutbox(max(start, meta.OutboxStart), maxPageBytes)
		response = protocol.ReadOutboxResponse{Identity: meta.GetIdentity(), Tombstones: syncRecords.Tombstones, End: end, More: end < meta.OutboxEnd}
		return errors.Join(metaErr, err)
	})
	return response, err
}
