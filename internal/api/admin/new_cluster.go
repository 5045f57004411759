package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const newClusterConfirmationPath = "/new-cluster-confirmation"

func confirmNewCluster(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.ConfirmNewCluster, protocol.Empty{})
}

// ConfirmNewCluster lets the directory of site deny the IDs whose key it lacks.
func (c *Client) ConfirmNewCluster(ctx context.Context, site cluster.Site) error {
	return c.sendChange(ctx, site, http.MethodPut, newClusterConfirmationPath, nil)
}
