package trash

import (
	"context"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// AppendGatewayRemoval serves protocol.LogGatewayRemoval.
func (l *Log) AppendGatewayRemoval(_ context.Context, removal protocol.GatewayRemoval) (protocol.Empty, error) {
	return protocol.Empty{}, l.removals.writeUnlessFailing(appendEntry(nil, LogEntry{Time: l.GetTime(), Removal: removal}))
}

// listGatewayRemovals is ListDeletes for the entries of AppendGatewayRemoval.
func (l *Log) listGatewayRemovals(request protocol.ListDeletesRequest) (removals []protocol.GatewayRemoval, next string, err error) {
	next, err = l.removals.visitEntries(request, func(entry LogEntry, _ objectid.ID) { removals = append(removals, entry.Removal) })
	return removals, next, err
}
