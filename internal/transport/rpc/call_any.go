package rpc

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// nextEndpointDelay exceeds a round trip over the link and a sync.
const nextEndpointDelay = 200 * time.Millisecond

// CallAny returns nil once one of endpoints has served an idempotent method. It calls the next one after each failure,
// and after each nextEndpointDelay without an answer.
func CallAny[Request any](ctx context.Context, client *Client, endpoints []cluster.Endpoint, method protocol.Method[Request, protocol.Empty], request Request) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(endpoints))
	lastErr := errcode.Errorf(errcode.Unavailable, "no node is available for the call")
	for pendingCount := 0; len(endpoints)+pendingCount > 0; {
		if len(endpoints) > 0 {
			go func(endpoint cluster.Endpoint) {
				_, err := Call(ctx, client, endpoint, method, request)
				results <- err
			}(endpoints[0])
			endpoints, pendingCount = endpoints[1:], pendingCount+1
		}
		select {
		case lastErr = <-results:
			if pendingCount--; lastErr == nil {
				return nil
			}
		case <-time.After(nextEndpointDelay):
		}
	}
	return lastErr
}
