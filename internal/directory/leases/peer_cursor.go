package leases

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

// A store that is current here also has every tombstone of the other site's directory that this one has confirmed.
// Grants name that position. Without it, a site whose directory fails would fetch all tombstones over the link, which
// in a large site takes longer than a lease lasts.

// confirmedRange follows how much of this directory's history the other site has. A tombstone either came from
// there, or entered the outbox in the command that gave it its version.
type confirmedRange struct {
	peer      cluster.Incarnation
	confirmed metadata.Cursor
	// candidate is confirmed once the outbox starts at candidateEnd.
	candidate    metadata.Cursor
	candidateEnd uint64
}

func (r *confirmedRange) extendRange(meta state.Meta) {
	if r.peer = meta.Peer; meta.OutboxStart < r.candidateEnd {
		return
	}
	r.confirmed = r.candidate
	r.candidate, r.candidateEnd = metadata.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}, meta.OutboxEnd
	if meta.OutboxStart == meta.OutboxEnd {
		r.confirmed = r.candidate
	}
}

// GetConfirmedCursor returns a position up to which caller has confirmed this directory's tombstones. A replaced
// caller lacks what its successor has confirmed.
func (t *Table) GetConfirmedCursor(caller cluster.Incarnation) metadata.Cursor {
	t.inbox.Lock()
	defer t.inbox.Unlock()
	if caller != t.inbox.confirmed.peer {
		return metadata.Cursor{}
	}
	return t.inbox.confirmed.confirmed
}

// SetPeerCursor takes the other site's GetConfirmedCursor, for the next grants.
func (t *Table) SetPeerCursor(cursor metadata.Cursor) { t.peerCursor.Store(&cursor) }
