package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Both paths are below the survivor's, whose directory serves them.
const substitutePath, unreachablePeerPath = "/peer", "/replaced-peers/unreachable"

func substituteSite(r *http.Request, survivor *rpc.DirectoryClient) (any, error) {
	request, err := decodeBody[protocol.SubstituteSiteRequest](r)
	if err != nil {
		return nil, err
	}
	return rpc.CallDirectory(r.Context(), survivor, protocol.SubstituteSite, request)
}

func confirmUnreachable(r *http.Request, survivor *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), survivor, protocol.ConfirmUnreachable, survivor.Site.GetPeer())
}

// SubstituteSite replaces lost by a standby, or only checks that one.
func (c *Client) SubstituteSite(ctx context.Context, lost cluster.Site, standby protocol.SubstituteSiteRequest) (protocol.StandbyReport, error) {
	survivor := lost.GetPeer()
	return send[protocol.StandbyReport](ctx, c, c.groupsBySite[survivor], request{http.MethodPut, "/sites/" + survivor.String() + substitutePath, auditTimeout, standby})
}

// ConfirmUnreachable attests that no client and no node reaches the replaced generations of lost.
func (c *Client) ConfirmUnreachable(ctx context.Context, lost cluster.Site) error {
	return c.sendChange(ctx, lost.GetPeer(), http.MethodPut, unreachablePeerPath, nil)
}
