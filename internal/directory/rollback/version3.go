package rollback

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// isVerifiedVersion3Member asks a member whose build lacks protocol.GetVerifiedBranch. It serves protocol.GetMembers
// only once it is verified.
func (g *Guard) isVerifiedVersion3Member(ctx context.Context, member cluster.Endpoint) bool {
	if g.State.GetMeta().ClusterVersion >= cluster.Version4 {
		return false
	}
	_, err := rpc.Call(ctx, g.Directory.Client, member, protocol.GetMembers, protocol.Empty{})
	return err == nil
}
