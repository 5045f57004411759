package scale

import (
	"context"
	"log/slog"
	"math"
	"net"
	"slices"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// startNodeServer answers the leader's probes and audits for all of a shard's nodes until the process ends, and returns
// its address. It confirms every disk as recorded, so an audit's duration is the leader's share alone.
func startNodeServer(options rpc.Options, directoryAddress string) (string, error) {
	route, err := net.Dial("udp", directoryAddress) // sends nothing, but selects the interface
	if err != nil {
		return "", err
	}
	defer route.Close()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
	if err != nil {
		return "", err
	}
	server := rpc.NewServer(options, slog.New(slog.DiscardHandler))
	rpc.Handle(server, protocol.ConfirmShards, func(_ context.Context, request protocol.ConfirmShardsRequest) (protocol.ConfirmShardsResponse, error) {
		return protocol.ConfirmShardsResponse{Disks: slices.Repeat([]protocol.DiskConfirmation{{Unchanged: math.MaxUint64}}, len(request.Disks))}, nil
	})
	go server.Serve(context.Background(), listener)
	return listener.Addr().String(), nil
}
