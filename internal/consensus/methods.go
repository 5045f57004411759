package consensus

import (
	"context"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Methods are the calls between the members of one group. Each group of a process has its own.
type Methods struct {
	deliver  protocol.Method[[]*envelope, protocol.Empty]
	snapshot protocol.Method[*envelope, protocol.Empty]
}

var defaultMethods = DeclareMethods("Consensus1")

// DeclareMethods is called once for each prefix, which carries the protocol's version.
func DeclareMethods(prefix string) *Methods {
	return &Methods{
		deliver:  protocol.NewDirectoryMethod[[]*envelope, protocol.Empty](prefix+".Deliver", protocol.AllowLocalDirectory|protocol.OneWay),
		snapshot: protocol.NewDirectoryMethod[*envelope, protocol.Empty](prefix+".Snapshot", protocol.AllowLocalDirectory),
	}
}

// RegisterHandlers passes each call to the result of getGroup, which is nil while the process runs no member.
func (m *Methods) RegisterHandlers(server *rpc.Server, getGroup func() *Group) {
	rpc.Handle(server, m.deliver, func(ctx context.Context, batch []*envelope) (protocol.Empty, error) {
		if group := getGroup(); group != nil {
			return group.acceptEnvelopes(ctx, batch)
		}
		return protocol.Empty{}, errStopped
	})
	rpc.HandleStream(server, m.snapshot, func(ctx context.Context, incoming *envelope) (func(*rpc.Stream), error) {
		if group := getGroup(); group != nil {
			return group.acceptSnapshot(ctx, incoming)
		}
		return nil, errStopped
	})
}

// RegisterHandlers adds the methods that members call on each other.
func (g *Group) RegisterHandlers(server *rpc.Server) {
	g.transport.methods.RegisterHandlers(server, func() *Group { return g })
}
