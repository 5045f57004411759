package reader

import (
	"bytes"
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// ReadDeleted returns the verified content and stored media type of a deleted needle from the store of one of shards.
// The holder of a parity fragment decodes it from the others of its stripe.
func ReadDeleted(ctx context.Context, client *rpc.Client, shard protocol.JobSource, shards []protocol.JobSource, query Query) (content []byte, mediaType string, err error) {
	var result Result
	defer result.Release()
	query = query.widenToWhole()
	var record buffer.Ref
	if info := shard.Report.Info; info.Form == cluster.ParityFragment {
		request := protocol.NewDecodeRequest(query.newReadRequest(), &query.Layout, info.Stripe)
		for _, other := range slices.Backward(shards) { // the best source of a fragment comes first
			if other.Report.Info.Stripe == info.Stripe {
				request.Holders[other.Report.Info.Fragment] = other.Endpoint
			}
		}
		record, _, err = rpc.CallRead(ctx, client, shard.Endpoint, protocol.DecodeDeletedNeedle, request)
	} else {
		record, _, err = rpc.CallRead(ctx, client, shard.Endpoint, protocol.ReadDeletedNeedle, query.newReadRequest())
	}
	if err == nil {
		err = query.verifyRecord(record, &result)
	}
	return bytes.Join(result.Pieces, nil), string(result.MediaType), err
}
