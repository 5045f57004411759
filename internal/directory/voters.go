package directory

import (
	"context"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// callVoters returns the responses of the other live voters that answer before ctx ends, by name.
func callVoters[Request, Response any](ctx context.Context, l *leader, method protocol.Method[Request, Response], request Request) map[string]Response {
	status, responses := l.state.Group.GetStatus(), map[string]Response{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range status.Members {
		if !member.Voter || !member.Live || member.Name == status.Name {
			continue
		}
		calls.Go(func() {
			endpoint := cluster.Endpoint{Site: l.options.Endpoint.Site, Address: member.Address}
			if response, err := rpc.Call(ctx, l.options.Client, endpoint, method, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[member.Name] = response
			}
		})
	}
	calls.Wait()
	return responses
}
