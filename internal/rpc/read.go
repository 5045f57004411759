package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
)

// ReadResponse is what a store knows and a gateway of a large site cannot: its queue, and what is popular.
type ReadResponse struct {
	// RefusedLatency, unless zero, is the predicted latency of a read that was refused for exceeding MaxWait.
	RefusedLatency time.Duration `cbor:"RefusedLatency,omitempty"`
	// IsHot asks the gateway to cache the needle.
	IsHot bool `cbor:"IsHot,omitempty"`
}

// BusyError is ErrBusy with the latency that the read would have had.
type BusyError time.Duration

func (e BusyError) Error() string {
	return "disk would take " + time.Duration(e).Round(time.Millisecond).String()
}
func (BusyError) Unwrap() error { return ErrBusy }

// GetExpectedLatency returns the value of a BusyError in err, or zero.
func GetExpectedLatency(err error) time.Duration {
	busy, _ := errors.AsType[BusyError](err)
	return time.Duration(busy)
}

// HandleRead makes server serve a read method. A BusyError reaches the caller of CallRead.
func HandleRead[Request any](
	server *Server, method Method[Request, ReadResponse], read func(context.Context, Request) (data buffer.Ref, isHot bool, err error),
) {
	HandlePayload(server, method, func(ctx context.Context, request Request) (ReadResponse, buffer.Ref, error) {
		data, isHot, err := read(ctx, request)
		if latency := GetExpectedLatency(err); latency > 0 {
			return ReadResponse{RefusedLatency: latency}, buffer.Ref{}, nil
		}
		return ReadResponse{IsHot: isHot}, data, err
	})
}

// CallRead calls a method that HandleRead serves.
func CallRead[Request any](
	ctx context.Context, client *Client, method Method[Request, ReadResponse], endpoint cluster.Endpoint, request Request,
) (data buffer.Ref, isHot bool, err error) {
	response, data, err := method.CallPayload(ctx, client, endpoint, request)
	if err == nil && response.RefusedLatency > 0 {
		err = BusyError(response.RefusedLatency)
	}
	return data, response.IsHot, err
}
