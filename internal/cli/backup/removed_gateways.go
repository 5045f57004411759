package backup

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// followsRemoval reports whether the backup is known to have begun after removal, and so needs no log of that gateway.
func (h *Header) followsRemoval(removal protocol.GatewayRemoval) bool {
	cursor := h.Cursors[removal.Incarnation.GetSite()]
	if cursor.Incarnation == removal.Incarnation {
		return cursor.Version >= removal.Version
	}
	return cursor.Incarnation != 0 && slices.ContainsFunc(h.Keys, func(key cluster.Key) bool { return key.GetIncarnation() == removal.Incarnation })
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
