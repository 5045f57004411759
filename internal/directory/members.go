package directory

import (
	"context"

	"github.com/mipic/haystore/internal/rpc"
)

// getMembers does not answer before the member is verified, because it may belong to a replaced directory.
func (d *Directory) getMembers(context.Context, rpc.Empty) (response rpc.MemberAddresses, _ error) {
	status, site := d.state.Group.GetStatus(), d.options.Endpoint.Site
	if status.Leader == "" || !d.state.IsVerified() {
		return response, rpc.Errorf(rpc.CodeUnavailable, "this member may not know the current membership")
	}
	for _, member := range status.Members {
		response.Sites[site] = append(response.Sites[site], member.Address)
	}
	response.Sites[site.GetPeer()] = d.options.PeerDirectory.ListAddresses()
	return response, d.state.CheckHistory()
}
