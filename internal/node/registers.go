package node

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const registersFileName = "registers"

// openRegisters serves the node's registers, and logs them for the next process until closeLog is called.
func (n *node) openRegisters(memoryLimit units.Bytes) (closeLog func()) {
	table := register.NewTable(int(memoryLimit), n.Clock.GetWallTime(), n.registry)
	generation := n.client.GetIdentity().Generation
	n.removeReplacedRegisterLogs(generation)
	closeLog = table.OpenLog(n.FS, n.getRegisterLogPath(generation), n.logger)
	n.rollbackDetector = register.NewRollbackDetector(table, n.logger, bindPositionExchange(n.directory), bindPositionExchange(n.peerDirectory))
	rpc.Handle(n.server, protocol.AccessRegister, table.ServeRequest)
	rpc.Handle(n.server, protocol.AccessRegisters, table.ServeRequests)
	relay := &register.Relay{Table: table, Locate: bindNodeCall(n, protocol.LocateRegister), Calls: &register.HolderBatcher{
		Site: n.client.GetIdentity().Site, CallOne: bindNodeCall(n, protocol.AccessRegister), CallMany: bindNodeCall(n, protocol.AccessRegisters),
		CanBatch: func() bool { return n.registers.GetClusterVersion() >= cluster.Version6 },
	}}
	rpc.Handle(n.server, protocol.RelayRegister, relay.ServeRequest)
	rpc.Handle(n.server, protocol.RelayRegisters, relay.ServeRequests)
	rpc.Handle(n.server, protocol.WriteRegisterCopy, relay.WriteCopy)
	rpc.Handle(n.server, protocol.TransferRegisters, table.ServeTransfer)
	rpc.Handle(n.server, protocol.FetchRegisterLayout, table.ServeLayout)
	if !n.config.EnableGateway {
		rpc.Handle(n.server, protocol.LocateRegister, table.LocateHolders)
	}
	n.registers = &register.LayoutFollower{Table: table, Node: n.heartbeater.node, Directory: n.directory, Logger: n.logger}
	n.registers.IsStopping = func() bool { return n.gateway != nil && n.gateway.IsStopping() }
	n.heartbeater.handlers = append(n.heartbeater.handlers, n.registers.HandleHeartbeat)
	n.heartbeater.reporters = append(n.heartbeater.reporters, table.FillHeartbeat)
	return closeLog
}

func bindPositionExchange(directory *rpc.DirectoryClient) register.ExchangePosition {
	return func(ctx context.Context, position protocol.RegisterLogPosition) (int64, error) {
		ctx, cancel := context.WithTimeout(ctx, register.CallTimeout)
		defer cancel()
		return rpc.CallDirectory(ctx, directory, protocol.ExchangeRegisterLogPosition, position)
	}
}

func bindNodeCall[Request, Response any](n *node, method protocol.Method[Request, Response]) func(context.Context, cluster.Endpoint, Request) (Response, error) {
	return func(ctx context.Context, holder cluster.Endpoint, request Request) (Response, error) {
		return rpc.Call(ctx, n.directory.Client, holder, method, request)
	}
}
