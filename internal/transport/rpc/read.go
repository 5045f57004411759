package rpc

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// HandleRead makes server serve a read method. A BusyError reaches the caller of CallRead.
func HandleRead[Request any](
	server *Server, method protocol.Method[Request, protocol.ReadResponse], read func(context.Context, Request) (data buffer.Ref, isHot bool, err error),
) {
	HandlePayload(server, method, func(ctx context.Context, request Request) (protocol.ReadResponse, buffer.Ref, error) {
		data, isHot, err := read(ctx, request)
		if latency := errcode.GetExpectedLatency(err); latency > 0 {
			return protocol.ReadResponse{RefusedLatency: latency}, buffer.Ref{}, nil
		}
		return protocol.ReadResponse{IsHot: isHot}, data, err
	})
}

// CallRead calls a method that HandleRead serves.
func CallRead[Request any](
	ctx context.Context, client *Client, endpoint cluster.Endpoint, method protocol.Method[Request, protocol.ReadResponse], request Request,
) (data buffer.Ref, isHot bool, err error) {
	response, data, err := CallPayload(ctx, client, endpoint, method, request)
	if err == nil && response.RefusedLatency > 0 {
		err = errcode.BusyError(response.RefusedLatency)
	}
	return data, response.IsHot, err
}
