package restorelog

import (
	"context"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// AppendGatewayRemoval serves protocol.LogGatewayRemoval.
func (l *Log) AppendGatewayRemoval(_ context.Context, removal protocol.GatewayRemoval) (protocol.Empty, error) {
	return protocol.Empty{}, l.removals.writeUnlessFailing(appendEntry(nil, Entry{Time: l.GetTime(), Removal: removal}))
}

// AppendGatewayRegistrations serves protocol.LogGatewayRegistrations.
func (l *Log) AppendGatewayRegistrations(_ context.Context, registrations []protocol.GatewayRegistration) (protocol.Empty, error) {
	var lines []byte
	for _, registration := range registrations {
		lines = appendEntry(lines, Entry{Time: l.GetTime(), Registration: registration})
	}
	return protocol.Empty{}, l.removals.writeUnlessFailing(lines)
}

// readRemovalPage adds the entries of AppendGatewayRemoval and AppendGatewayRegistrations to page.
func (l *Log) readRemovalPage(request protocol.ListDeletesRequest, page *protocol.GatewayRecords) (err error) {
	page.Next, err = l.removals.visitEntries(request, func(entry Entry, _ objectid.ID) {
		if entry.Removal.Name != "" {
			page.Removals = append(page.Removals, entry.Removal)
		} else if !request.BackupCursors.IncludesCursor(entry.Registration.Cursor) {
			page.Registrations = append(page.Registrations, entry.Registration)
		}
	})
	return err
}
