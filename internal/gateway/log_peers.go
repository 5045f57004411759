package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// logPeerCount gateways of this site are tried before those of the other.
	logPeerCount = 3
	// logPeerLifetime keeps a scan of all nodes off the path of a delete.
	logPeerLifetime = time.Second
)

// logPeers is a sample of the healthy gateways on the other machines of this site.
type logPeers struct {
	mutex     sync.Mutex
	endpoints []cluster.Endpoint
	sampledAt time.Time
	// lastServer stays first while it is healthy, so that a paused peer delays one call, and a sample needs no handshake.
	lastServer cluster.Endpoint
}

// rotateToFront returns a copy of endpoints that begins with first, if that is one of them.
func rotateToFront(endpoints []cluster.Endpoint, first cluster.Endpoint) []cluster.Endpoint {
	index := max(slices.Index(endpoints, first), 0)
	return slices.Concat(endpoints[index:], endpoints[:index])
}

func (s *Service) listLogPeers() []cluster.Endpoint {
	peers := &s.logPeers
	peers.mutex.Lock()
	defer peers.mutex.Unlock()
	if time.Since(peers.sampledAt) >= logPeerLifetime {
		var endpoints []cluster.Endpoint
		for _, record := range s.Routes.ListNodes() {
			if record.Node.URL != "" && !record.Removed && record.Health == cluster.Healthy && record.Node.Machine != s.Node.Machine {
				endpoints = append(endpoints, record.Node.Endpoint)
			}
		}
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
		endpoints = rotateToFront(endpoints, peers.lastServer)
		peers.endpoints, peers.sampledAt = endpoints[:min(len(endpoints), logPeerCount)], time.Now()
	}
	return slices.Concat(peers.endpoints, s.Link.ListPeerGateways())
}

func (s *Service) replicateLogLines(ctx context.Context, lines protocol.LogLines) error {
	endpoints := s.listLogPeers()
	index, err := rpc.FindServer(ctx, s.Client, endpoints, protocol.ReplicateLogLines, lines)
	if err == nil {
		peers := &s.logPeers
		peers.mutex.Lock()
		defer peers.mutex.Unlock()
		peers.endpoints, peers.lastServer = rotateToFront(peers.endpoints, endpoints[index]), endpoints[index]
	}
	return err
}
