package gateway

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
)

// listGatewayRecords serves protocol.ListGatewayRecords.
func (g *Gateway) listGatewayRecords(_ context.Context, request protocol.ListDeletesRequest) (protocol.GatewayRecords, error) {
	request.OmitsFailed = true
	ids, next, err := g.deleteLog.ListDeletes(request)
	if errors.Is(err, trash.ErrLogIncomplete) { // the restore also reads the stores' tombstones
		g.options.Logger.Warn("a restore reads an incomplete delete log", "error", err)
		err = nil
	}
	response := protocol.GatewayRecords{Next: next}
	for _, key := range g.routes.ListKeys() {
		response.Keys = append(response.Keys, key.GetSource())
	}
	for _, id := range ids {
		response.Deleted = append(response.Deleted, id.Needle)
	}
	return response, err
}
