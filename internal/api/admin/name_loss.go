package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const nameLossAcceptancePath = "/name-loss-acceptance"

func acceptNameLoss(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	for groups, key := rangemap.NewPlain(directory), []byte(nil); ; {
		bounds, err := rangemap.Call(r.Context(), groups, key, protocol.AcceptNameLoss, protocol.RangeKey{Key: key})
		if key = bounds.End; err != nil || len(key) == 0 {
			return protocol.Empty{}, err
		}
	}
}

// AcceptNameLoss lets the name table of site serve although it may lack acknowledged writes.
func (c *Client) AcceptNameLoss(ctx context.Context, site cluster.Site) error {
	return c.sendChange(ctx, site, http.MethodPut, nameLossAcceptancePath, nil)
}
