package gateway

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
)

// listGatewayRecords serves protocol.ListGatewayRecords.
func (g *Gateway) listGatewayRecords(_ context.Context, request protocol.ListGatewayRecordsRequest) (protocol.GatewayRecords, error) {
	if request.CopyLinkLogName != "" {
		return g.listLoggedCopyLinks(request)
	}
	request.OmitsFailed = true
	log := g.deleteLog
	if request.IsTakedownLog {
		log = log.Takedowns
	}
	ids, next, err := log.ListDeletes(request.ListDeletesRequest)
	response := protocol.GatewayRecords{Next: next}
	if errors.Is(err, trash.ErrLogIncomplete) { // the restore also reads the stores' tombstones
		g.options.Logger.Warn("a restore reads an incomplete delete log", "error", err)
		response.LogProblem, err = err.Error(), nil
	}
	if g.options.Registers.GetLayout() != nil {
		response.ClusterVersion = cluster.Version3
	}
	for _, key := range g.routes.ListKeys() {
		response.Keys = append(response.Keys, key.GetSource())
	}
	for _, id := range ids {
		if response.Deleted = append(response.Deleted, id.Needle); request.IsTakedownLog {
			response.Deleted = append(response.Deleted, id.Needle.GetTakedownMark())
		}
	}
	return response, err
}
