package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// HasPeer reports whether the directory has accepted one of the other site. Until then, only its settings tell a replaced
// site from its substitute.
func (d *Directory) HasPeer() bool { return d.state.GetMeta().Peer != 0 }

// checkFirstPeer refuses the push that opens another leader's session while the configured members do not answer in the
// sender's generation, or a standby may have replaced it. A restore sends only pages, and needs no other site.
func (l *leader) checkFirstPeer(ctx context.Context, request metadata.SyncBatch) error {
	if l.HasPeer() || request.Page != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sitesync.LinkTimeout/2)
	defer cancel()
	if _, err := rpc.CallDirectory(ctx, l.options.PeerDirectory, protocol.GetMemberStatus, protocol.Empty{}); err != nil {
		return errcode.Errorf(errcode.Unavailable, "the directory of site %s is new, and has not reached its peer_directory_members %v: %v",
			l.options.Endpoint.Site, l.options.PeerDirectory.ListAddresses(), err)
	}
	if err := l.checkPeerStandbys(ctx); err != nil {
		return errcode.Errorf(errcode.Unavailable, "the directory of site %s is new, and %v", l.options.Endpoint.Site, err)
	}
	return nil
}
