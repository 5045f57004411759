package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const nameLossAcceptancePath = "/name-loss-acceptance"

func acceptNameLoss(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.AcceptNameLoss, protocol.Empty{})
}

// AcceptNameLoss lets the name table of site serve although it may lack acknowledged writes.
func (c *Client) AcceptNameLoss(ctx context.Context, site cluster.Site) error {
	return c.sendChange(ctx, site, http.MethodPut, nameLossAcceptancePath, nil)
}
