package deletehistory

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	maxGatewayAttempts = 3
	storeTimeout       = 10 * time.Second
	// readTimeout leaves a request for the feed time for a second gateway.
	readTimeout = 3 * time.Second
)

// GatewayStore is the ObjectStore that calls this site's gateways.
type GatewayStore struct {
	Client *rpc.Client
	// ListGateways returns the healthy ones first.
	ListGateways func() []cluster.Endpoint
	// preferred is the last gateway that answered. Staying with it fills one volume instead of opening many.
	preferred atomic.Pointer[cluster.Endpoint]
}

// StoreObject implements ObjectStore. The object of a failed attempt expires by itself.
func (s *GatewayStore) StoreObject(ctx context.Context, content []byte, ttl time.Duration) (string, error) {
	return callGateway(ctx, s, storeTimeout, protocol.StoreHistoryArchive, protocol.StoreHistoryArchiveRequest{Content: content, TTL: ttl})
}

// ReadObject implements ObjectStore.
func (s *GatewayStore) ReadObject(ctx context.Context, id string) ([]byte, error) {
	return callGateway(ctx, s, readTimeout, protocol.ReadHistoryArchive, id)
}

func callGateway[Request, Response any](ctx context.Context, s *GatewayStore, timeout time.Duration, method protocol.Method[Request, Response],
	request Request,
) (response Response, err error) {
	gateways := s.ListGateways()
	if preferred := s.preferred.Load(); preferred != nil {
		if index := slices.Index(gateways, *preferred); index > 0 {
			gateways[0], gateways[index] = gateways[index], gateways[0]
		}
	}
	err = errcode.Errorf(errcode.Unavailable, "the site has no gateway")
	for _, gateway := range gateways[:min(len(gateways), maxGatewayAttempts)] {
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		response, err = rpc.Call(callCtx, s.Client, gateway, method, request)
		if cancel(); err == nil || errcode.GetCode(err) == errcode.Deleted {
			s.preferred.Store(&gateway)
			break
		}
		s.preferred.Store(nil)
	}
	return response, err
}
