package gateway

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// listGatewayRecords serves protocol.ListGatewayRecords.
func (s *Service) listGatewayRecords(_ context.Context, request protocol.ListGatewayRecordsRequest) (protocol.GatewayRecords, error) {
	if request.ListsNodes {
		return s.listKnownNodes(), nil
	}
	response, err := s.deleteLog.ReadRestorePage(request)
	if response.ClusterVersion = s.Objects.GetClusterVersion(); s.Registers.GetLayout() != nil {
		response.ClusterVersion = max(response.ClusterVersion, cluster.Version3)
	}
	if request.TenancyDigests != nil {
		response.Tenancy = s.Tenants.ListDifferingRecords(*request.TenancyDigests)
		response.QueuedDiscards = s.deletion.ListOrphans()
	}
	for _, key := range s.Routes.ListKeys() {
		response.Keys = append(response.Keys, key.GetSource())
	}
	return response, err
}

func (s *Service) listKnownNodes() protocol.GatewayRecords {
	response := protocol.GatewayRecords{KnownDisks: s.Routes.ListKnownDisks()}
	for _, record := range s.Routes.ListNodes() {
		if record.Node.URL != "" {
			response.Gateways = append(response.Gateways, record.Node)
		}
	}
	for _, peer := range s.Link.ListPeers() {
		if peer.URL != "" {
			response.PeerGateways = append(response.PeerGateways, peer)
		}
	}
	return response
}
