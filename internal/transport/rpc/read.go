package rpc

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// HandleRead makes server serve a read method. A BusyError reaches the caller of CallRead.
func HandleRead[Request any](
	server *Server, method protocol.Method[Request, protocol.ReadResponse], read func(context.Context, Request) (data buffer.Ref, isHot bool, err error),
) {
	HandlePayload(server, method, func(ctx context.Context, request Request) (protocol.ReadResponse, buffer.Ref, error) {
		ticket, err := server.admitRead(ctx)
		if err != nil {
			return protocol.ReadResponse{}, buffer.Ref{}, err
		}
		data, isHot, err := read(ctx, request)
		ticket.ChargeBytes(len(data.Bytes))
		if latency := errcode.GetExpectedLatency(err); latency > 0 {
			return protocol.ReadResponse{RefusedLatency: latency}, buffer.Ref{}, nil
		}
		return protocol.ReadResponse{IsHot: isHot}, data, err
	})
}

func (s *Server) admitRead(ctx context.Context) (admission.Ticket, error) {
	if s.ReadScheduler == nil {
		return admission.Ticket{}, nil
	}
	ticket, err := s.ReadScheduler.Admit(admission.PeerReads, admission.ReadCost, 0)
	if err != nil {
		return ticket, errcode.Errorf(errcode.Overloaded, "%v", err)
	}
	return ticket, ctx.Err()
}

// CallRead calls a method that HandleRead serves.
func CallRead[Request any](
	ctx context.Context, client *Client, endpoint cluster.Endpoint, method protocol.Method[Request, protocol.ReadResponse], request Request,
) (data buffer.Ref, isHot bool, err error) {
	return convertReadResponse(CallPayload(ctx, client, endpoint, method, request))
}

func convertReadResponse(response protocol.ReadResponse, data buffer.Ref, err error) (_ buffer.Ref, isHot bool, _ error) {
	if err == nil && response.RefusedLatency > 0 {
		err = errcode.BusyError(response.RefusedLatency)
	}
	return data, response.IsHot, err
}
