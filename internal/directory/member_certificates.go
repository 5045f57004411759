package directory

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// memberWarningTimeout bounds how long a stalled member delays the status.
const memberWarningTimeout = 200 * time.Millisecond

func (d *Directory) getMemberWarning(context.Context, protocol.Empty) (string, error) {
	return protocol.DescribeExpiry("security.certificate_file", d.options.Client.GetCertificateExpiry(), d.options.Clock.GetWallTime()), nil
}

func (l *leader) listMemberWarnings(ctx context.Context) (warnings []protocol.Warning) {
	ctx, cancel := context.WithTimeout(ctx, memberWarningTimeout)
	defer cancel()
	texts := callVoters(ctx, l, protocol.GetMemberWarning, protocol.Empty{})
	texts[l.state.Group.GetStatus().Name], _ = l.getMemberWarning(ctx, protocol.Empty{}) // never fails
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		if texts[name] != "" {
			warnings = append(warnings, protocol.Warning{Node: name, Text: texts[name]})
		}
	}
	return warnings
}
