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
	if request.ListsNodes {
		return g.listKnownNodes(), nil
	}
	if request.CopyLinkLogName != "" {
		return g.listLoggedCopyLinks(request)
	}
	if request.ListsCheckpoints {
		page, err := g.deleteLog.ListCheckpoints(request.ListDeletesRequest)
		return protocol.GatewayRecords{Node: g.options.Node.Name, Checkpoints: page.Checkpoints, Next: page.Next}, err
	}
	if len(request.ExpectedUnixMillis) > 0 {
		missing, next, err := g.deleteLog.FindMissingEntries(request.ListDeletesRequest, request.ExpectedUnixMillis)
		return protocol.GatewayRecords{MissingUnixMillis: missing, Next: next}, err
	}
	listTombstones := g.listLoggedDeletes
	if request.IsTakedownLog {
		listTombstones = g.deleteLog.Takedowns.ListTakedowns
	}
	deleted, next, err := listTombstones(request.ListDeletesRequest)
	response := protocol.GatewayRecords{Deleted: deleted, Next: next}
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
	return response, err
}

func (g *Gateway) listLoggedDeletes(request protocol.ListDeletesRequest) (deleted []cluster.NeedleKey, next string, _ error) {
	request.OmitsFailed = true
	ids, next, err := g.deleteLog.ListDeletes(request)
	for _, id := range ids {
		deleted = append(deleted, id.Needle)
	}
	return deleted, next, err
}

func (g *Gateway) listKnownNodes() protocol.GatewayRecords {
	response := protocol.GatewayRecords{KnownDisks: g.routes.ListKnownDisks()}
	for _, record := range g.routes.ListNodes() {
		if record.Node.URL != "" {
			response.Gateways = append(response.Gateways, record.Node)
		}
	}
	for _, peer := range g.link.ListPeers() {
		if peer.URL != "" {
			response.PeerGateways = append(response.PeerGateways, peer)
		}
	}
	return response
}
