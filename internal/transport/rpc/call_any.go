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
	_, err := FindServer(ctx, client, endpoints, method, request)
	return err
}

// FindServer is CallAny that also returns the index of the endpoint that has served the call.
func FindServer[Request any](
	ctx context.Context, client *Client, endpoints []cluster.Endpoint, method protocol.Method[Request, protocol.Empty], request Request,
) (index int, _ error) {
	type outcome struct {
		index int
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(endpoints))
	last := outcome{err: errcode.Errorf(errcode.Unavailable, "no node is available for the call")}
	for startedCount, finishedCount := 0, 0; finishedCount < len(endpoints); {
		if startedCount < len(endpoints) {
			go func(index int) {
				_, err := Call(ctx, client, endpoints[index], method, request)
				outcomes <- outcome{index, err}
			}(startedCount)
			startedCount++
		}
		select {
		case last = <-outcomes:
			if finishedCount++; last.err == nil {
				return last.index, nil
			}
		case <-time.After(nextEndpointDelay):
		}
	}
	return 0, last.err
}
