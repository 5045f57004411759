package node

import (
	"path/filepath"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const registersFileName = "registers"

// openRegisters serves the node's registers, and returns a function that saves them for the next process.
func (n *node) openRegisters(memoryLimit units.Bytes) (saveRegisters func()) {
	table, path := register.NewTable(int(memoryLimit), n.Clock.GetWallTime(), n.registry), filepath.Join(n.config.DataDirectory, registersFileName)
	if err := table.LoadSnapshot(n.FS, path); err != nil {
		n.logger.Warn("cannot load the registers; their other holders still have them", "error", err)
	}
	rpc.Handle(n.server, protocol.AccessRegister, table.ServeRequest)
	return func() {
		if err := table.SaveSnapshot(n.FS, path); err != nil {
			n.logger.Warn("cannot save the registers", "error", err)
		}
	}
}
