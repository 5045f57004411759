package rpc_test

import (
	"context"
	"net"
	"testing"

	"github.com/mipic/haystore/internal/testing/dialtest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestDialTCPUsesTheCachingResolver(t *testing.T) {
	dialtest.RequireCachingResolver(t, func(ctx context.Context, _, address string) (net.Conn, error) {
		var target rpc.DialTarget
		target.Address = address
		return rpc.DialTCP(ctx, target)
	})
}
