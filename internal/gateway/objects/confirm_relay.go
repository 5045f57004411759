package objects

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// confirmRelayDelay is how long a store of the other site may be silent before nodes of its site repeat the call.
	confirmRelayDelay = time.Second
	maxConfirmRelays  = 2
)

// RegisterConfirmRelay makes a node serve protocol.RelayConfirmParts.
func RegisterConfirmRelay(server *rpc.Server, client *rpc.Client) {
	rpc.Handle(server, protocol.RelayConfirmParts, func(ctx context.Context, request protocol.RelayConfirmPartsRequest) (protocol.ConfirmPartsResponse, error) {
		if site := client.GetIdentity().Site; request.Store.Site != site {
			return protocol.ConfirmPartsResponse{}, errcode.Errorf(errcode.Invalid, "store %s is not in site %s", request.Store.Address, site)
		}
		ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
		defer cancel()
		return rpc.Call(ctx, client, request.Store, protocol.ConfirmParts, request.PartList)
	})
}

// callConfirmParts returns the first answer of store. Appends reach the other site through a relay, so one of its stores can
// hold parts although this node cannot reach it. peers are nodes of that site.
func callConfirmParts(ctx context.Context, client *rpc.Client, peers []cluster.Node, store cluster.Endpoint, request protocol.PartList) (protocol.ConfirmPartsResponse, error) {
	type result struct {
		response protocol.ConfirmPartsResponse
		err      error
	}
	var calls sync.WaitGroup
	defer calls.Wait() // ctx belongs to the request
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	relays := slices.DeleteFunc(slices.Clone(peers), func(peer cluster.Node) bool { return peer.Endpoint.Site != store.Site || peer.Endpoint == store })
	relays = relays[:min(len(relays), maxConfirmRelays)]
	results := make(chan result, 1+len(relays))
	calls.Go(func() {
		response, err := rpc.Call(ctx, client, store, protocol.ConfirmParts, request)
		results <- result{response, err}
	})
	var last result
	for pendingCount := 1 + len(relays); pendingCount > 0; relays = nil {
		select {
		case last = <-results:
			if pendingCount--; last.err == nil {
				return last.response, nil
			}
		case <-time.After(confirmRelayDelay):
		}
		for _, relay := range relays {
			calls.Go(func() {
				response, err := rpc.Call(ctx, client, relay.Endpoint, protocol.RelayConfirmParts, protocol.RelayConfirmPartsRequest{Store: store, PartList: request})
				results <- result{response, err}
			})
		}
	}
	return last.response, last.err
}
