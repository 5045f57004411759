package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// getMembers does not answer before the member is verified, because it may belong to a replaced directory.
func (d *Directory) getMembers(context.Context, protocol.Empty) (response protocol.MemberAddresses, _ error) {
	status, site := d.state.Group.GetStatus(), d.options.Endpoint.Site
	if status.Leader == "" || !d.state.IsVerified() {
		return response, errcode.Errorf(errcode.Unavailable, "this member may not know the current membership")
	}
	for _, member := range status.Members {
		response.Sites[site] = append(response.Sites[site], member.Address)
	}
	response.PeerGeneration = d.options.Client.GetCredentials().ExportPeerGeneration()
	response.Sites[site.GetPeer()] = d.options.PeerDirectory.ListAddresses()
	return response, d.state.CheckHistory()
}
