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
	rpc.Handle(n.server, protocol.RelayRegister, func(ctx context.Context, request protocol.RegisterRequest) (protocol.RelayedAnswers, error) {
		return table.RelayRequest(ctx, n.callHolder, request)
	})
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

func (n *node) callHolder(ctx context.Context, holder cluster.Endpoint, request protocol.RegisterRequest) (protocol.RegisterState, error) {
	return rpc.Call(ctx, n.directory.Client, holder, protocol.AccessRegister, request)
}
