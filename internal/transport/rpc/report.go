package rpc

import (
	"context"

	"github.com/mipic/haystore/internal/protocol"
)

// minDigestedShards is the size of an inventory from which a digest saves more than its call costs.
const minDigestedShards = 32

// SendShardReport calls ReportShards, and first shrinks a large inventory to what differs from the directory's records.
func SendShardReport(ctx context.Context, directory *DirectoryClient, request protocol.ReportShardsRequest) error {
	if request.Inventory && len(request.Shards) >= minDigestedShards {
		committed, err := CallDirectory(ctx, directory, protocol.DigestInventory, protocol.DigestInventoryRequest{Process: request.Process, Disk: request.Disk})
		if err != nil {
			return err
		}
		request = request.OmitCommitted(committed)
	}
	_, err := CallDirectory(ctx, directory, protocol.ReportShards, request)
	return err
}
