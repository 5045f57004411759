package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Methods are the calls between the members of the groups of one kind.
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

// GroupKey selects one of the groups that share a Router. Builds of cluster version 5 ignore it, and know only zero.
type GroupKey uint64

// Router passes the calls of one Methods to the members that are open in this process.
type Router struct {
	methods *Methods
	// groups maps a GroupKey to a *Group.
	groups sync.Map
}

// NewRouter returns a router without members. Open adds them, and Close and Abandon remove them.
func NewRouter(methods *Methods) *Router { return &Router{methods: methods} }

func (r *Router) addGroup(g *Group) error {
	if _, exists := r.groups.LoadOrStore(g.key, g); exists {
		return fmt.Errorf("a member of the group with key %d is already open", g.key)
	}
	return nil
}

func (r *Router) removeGroup(g *Group) { r.groups.CompareAndDelete(g.key, g) }

// findRecipient fails unless all of batch is for one open member.
func (r *Router) findRecipient(batch ...*envelope) (*Group, error) {
	var key GroupKey
	for index, incoming := range batch {
		if incoming == nil || index > 0 && incoming.Key != key {
			return nil, errcode.Errorf(errcode.Invalid, "envelope %d is null, or has another group key than the first", index)
		}
		key = incoming.Key
	}
	value, _ := r.groups.Load(key)
	if g, isOpen := value.(*Group); isOpen {
		if g.acceptsSender != nil && slices.ContainsFunc(batch, func(incoming *envelope) bool { return !g.acceptsSender(incoming.Sender.Name, incoming.Group.Nonce) }) {
			return nil, errcode.Errorf(errcode.Unavailable, "the sender is not in the group with key %d", key)
		}
		return g, nil
	}
	return nil, errcode.Errorf(errcode.Unavailable, "no member of the group with key %d is open", key)
}

// RegisterHandlers adds the methods that members call on each other.
func (r *Router) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, r.methods.deliver, func(ctx context.Context, batch []*envelope) (protocol.Empty, error) {
		g, err := r.findRecipient(batch...)
		if err != nil {
			return protocol.Empty{}, err
		}
		return g.acceptEnvelopes(ctx, batch)
	})
	rpc.HandleStream(server, r.methods.snapshot, func(ctx context.Context, incoming *envelope) (func(*rpc.Stream), error) {
		g, err := r.findRecipient(incoming)
		if err != nil {
			return nil, err
		}
		return g.acceptSnapshot(ctx, incoming)
	})
}

// RegisterHandlers is Router.RegisterHandlers for a member that was opened without Options.Router.
func (g *Group) RegisterHandlers(server *rpc.Server) { g.router.RegisterHandlers(server) }
