package rpc

import (
	"context"

	"github.com/mipic/haystore/internal/protocol"
)

// minDigestedCopies is the size of an inventory from which a digest saves more than its call costs.
const minDigestedCopies = 32

// SendCopyReport calls ReportCopies, and first shrinks a large inventory to what differs from the directory's records.
func SendCopyReport(ctx context.Context, directory *DirectoryClient, request protocol.ReportCopiesRequest) error {
	if request.Inventory && len(request.Copies) >= minDigestedCopies {
		committed, err := CallDirectory(ctx, directory, protocol.DigestInventory, protocol.DigestInventoryRequest{Process: request.Process, Disk: request.Disk})
		if err != nil {
			return err
		}
		request = request.OmitCommitted(committed)
	}
	_, err := CallDirectory(ctx, directory, protocol.ReportCopies, request)
	return err
}
