package node

import (
	"net"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/machine"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Environment is what a process uses of its machine. Tests replace its parts to inject faults.
type Environment struct {
	Clock  clock.Clock
	Listen func(network, address string) (net.Listener, error)
	Dial   rpc.DialFunc
	// DatabaseFS holds a directory member's embedded store, and FS all other files.
	FS         vfs.FS
	DatabaseFS pebblevfs.FS
	// GetCPULoad returns the busy share of the machine's cores.
	GetCPULoad func() float64
	// NewIdleWait returns admission.Options.WaitUntilIdle.
	NewIdleWait func() (func(), error)
}

// NewSystemEnvironment returns the environment of the operating system.
func NewSystemEnvironment() Environment {
	return Environment{
		Listen: net.Listen, Dial: rpc.DialTCP, FS: vfs.OS{}, DatabaseFS: pebblevfs.Default, GetCPULoad: new(machine.CPUMeter).GetLoad,
		NewIdleWait: wakeup.NewIdleWait,
	}
}
