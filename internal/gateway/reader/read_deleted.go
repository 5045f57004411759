package reader

import (
	"bytes"
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// ReadDeleted returns the verified content and stored media type of a deleted needle from one store.
func ReadDeleted(ctx context.Context, client *rpc.Client, store cluster.Endpoint, query Query) (content []byte, mediaType string, err error) {
	var result Result
	defer result.Release()
	query = query.widenToWhole()
	record, _, err := rpc.CallRead(ctx, client, store, protocol.ReadDeletedNeedle, query.newReadRequest())
	if err == nil {
		err = query.verifyRecord(record, &result)
	}
	return bytes.Join(result.Pieces, nil), string(result.MediaType), err
}
