package leases

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

// A store that is current here also has every tombstone of the other site's directory that this one has confirmed.
// Grants name that position. Without it, a site whose directory fails would fetch all tombstones over the link, which
// in a large site takes longer than a lease lasts.

const (
	peerCursorInterval = 10 * time.Second
	peerCursorTimeout  = 2 * time.Second
)

// confirmedRange follows how much of this directory's history the other site has. A tombstone either came from
// there, or entered the outbox in the command that gave it its version.
type confirmedRange struct {
	peer      cluster.Incarnation
	confirmed rpc.Cursor
	// candidate is confirmed once the outbox starts at candidateEnd.
	candidate    rpc.Cursor
	candidateEnd uint64
}

func (r *confirmedRange) extendRange(meta state.Meta) {
	if r.peer = meta.Peer; meta.OutboxStart < r.candidateEnd {
		return
	}
	r.confirmed = r.candidate
	r.candidate, r.candidateEnd = rpc.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}, meta.OutboxEnd
	if meta.OutboxStart == meta.OutboxEnd {
		r.confirmed = r.candidate
	}
}

// GetConfirmedCursor serves rpc.GetConfirmedCursor. A replaced caller lacks what its successor has confirmed.
func (t *Table) GetConfirmedCursor(_ context.Context, caller cluster.Incarnation) (rpc.Cursor, error) {
	t.inbox.Lock()
	defer t.inbox.Unlock()
	if caller != t.inbox.confirmed.peer {
		return rpc.Cursor{}, nil
	}
	return t.inbox.confirmed.confirmed, nil
}

// FollowPeerCursor keeps the grants' PeerCursor recent until ctx ends.
func (t *Table) FollowPeerCursor(ctx context.Context, peer *rpc.DirectoryClient) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, peerCursorInterval) {
		t.inbox.Lock()
		incarnation := t.inbox.observed.latest.Incarnation
		t.inbox.Unlock()
		callCtx, cancel := context.WithTimeout(ctx, peerCursorTimeout)
		if cursor, err := rpc.GetConfirmedCursor.CallDirectory(callCtx, peer, incarnation); err == nil && cursor.Version > 0 {
			t.peerCursor.Store(&cursor)
		}
		cancel()
	}
}
