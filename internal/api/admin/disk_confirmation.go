package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const diskConfirmationPath = "/disk-confirmation"

func confirmDisks(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.ConfirmDisks, protocol.Empty{})
}

// ConfirmDisks attests that the directory of site has its current disks, and has not been replaced.
func (c *Client) ConfirmDisks(ctx context.Context, site cluster.Site) error {
	return c.sendChange(ctx, site, http.MethodPut, diskConfirmationPath, nil)
}
