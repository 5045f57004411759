package sitelink

import (
	"context"
	"io"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/transport/rpc"
)

type joinRequest struct {
	// Session is random, and the same for all connections of a session.
	Session uint64 `cbor:"Session"`
}

var (
	joinSession   = protocol.NewNodeMethod[joinRequest, protocol.Empty]("JoinSession", protocol.AllowRemoteNode|protocol.BulkData|protocol.Unpaced)
	countSessions = protocol.NewNodeMethod[protocol.Empty, int]("CountSessions", protocol.AllowRemoteNode)
)

// Conn is one connection of a session. One goroutine may read while another writes.
type Conn interface {
	io.ReadCloser
	WriteBuffers(buffers ...[]byte) error
	GetSendState() socket.SendState
}

// Network reaches the Receivers of the other site.
type Network interface {
	// JoinSession returns a connection whose other end is passed to Receiver.ServeConn.
	JoinSession(ctx context.Context, relay cluster.Endpoint, sessionID uint64) (Conn, error)
	// CountSessions calls Receiver.CountSessions.
	CountSessions(ctx context.Context, relay cluster.Endpoint) (int, error)
	// SendLargePing makes one round trip with a request of maxPieceBytes.
	SendLargePing(ctx context.Context, node cluster.Endpoint) error
}

// RPCNetwork is the Network of a real process.
type RPCNetwork struct{ Client *rpc.Client }

// JoinSession implements Network.
func (n RPCNetwork) JoinSession(ctx context.Context, relay cluster.Endpoint, sessionID uint64) (Conn, error) {
	return rpc.OpenStream(ctx, n.Client, relay, joinSession, joinRequest{Session: sessionID})
}

// CountSessions implements Network.
func (n RPCNetwork) CountSessions(ctx context.Context, relay cluster.Endpoint) (int, error) {
	return rpc.Call(ctx, n.Client, relay, countSessions, protocol.Empty{})
}

// largePingRequest is a request of protocol.Ping, whose handler skips unknown fields.
type largePingRequest struct {
	Padding []byte `cbor:"Padding"`
}

// SendLargePing implements Network. It uses a new connection, since a dropped packet would block the calls behind it.
func (n RPCNetwork) SendLargePing(ctx context.Context, node cluster.Endpoint) error {
	method := protocol.Method[largePingRequest, protocol.Empty]{Descriptor: protocol.Ping.Descriptor}
	stream, err := rpc.OpenStream(ctx, n.Client, node, method, largePingRequest{Padding: make([]byte, maxPieceBytes)})
	if err == nil {
		_ = stream.Close()
	}
	return err
}

// PingNode makes one round trip, for a Budget.
func (n RPCNetwork) PingNode(ctx context.Context, node cluster.Endpoint) error {
	_, err := rpc.Call(ctx, n.Client, node, protocol.Ping, protocol.Empty{})
	return err
}

// RegisterHandlers makes server answer an RPCNetwork.
func (r *Receiver) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, countSessions, func(context.Context, protocol.Empty) (int, error) { return r.CountSessions(), nil })
	rpc.HandleStream(server, joinSession, func(_ context.Context, request joinRequest) (func(*rpc.Stream), error) {
		return func(stream *rpc.Stream) { r.ServeConn(request.Session, stream) }, nil
	})
}
