package backup

import (
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// listIncludedCursors returns the positions of the directories after which the backup is known to have begun.
func (h *Header) listIncludedCursors() (cursors metadata.Cursors) {
	for _, key := range h.Keys {
		incarnation := key.GetIncarnation()
		if current := h.Cursors[incarnation.GetSite()]; current.Incarnation == incarnation {
			cursors = append(cursors, current)
		} else if current.Incarnation != 0 {
			cursors = append(cursors, metadata.Cursor{Incarnation: incarnation, Version: math.MaxUint64})
		}
	}
	return cursors
}

// limitCursorsToListedGateways returns cursors without the registrations of h.UnlistedSite's directory, because h lacks those gateways.
func (h *Header) limitCursorsToListedGateways(cursors metadata.Cursors) metadata.Cursors {
	return slices.DeleteFunc(slices.Clone(cursors), func(cursor metadata.Cursor) bool {
		return h.UnlistedSite != nil && cursor == h.Cursors[*h.UnlistedSite]
	})
}

// followsRemoval reports whether the backup is known to have begun after removal, and so needs no log of that gateway.
func (h *Header) followsRemoval(removal protocol.GatewayRemoval) bool {
	return h.listIncludedCursors().IncludesCursor(metadata.Cursor{Incarnation: removal.Incarnation, Version: removal.Version})
}

// listRemovalProblems returns the entries of Totals.LogProblems for the gateways that were removed since the backup.
func listRemovalProblems(header Header, removals []protocol.GatewayRemoval) map[string]string {
	problems := map[string]string{}
	for _, removal := range removals {
		if !header.followsRemoval(removal) {
			problems[metadata.SkippedStore{Site: removal.Incarnation.GetSite(), Name: removal.Name}.String()] = "it was removed with its logs, and the backup may predate that"
		}
	}
	return problems
}
