package faults

import (
	"time"
	"unsafe"

	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// NewEnvironment returns the operating system's environment with the plan's faults.
func NewEnvironment() node.Environment { return newEnvironment(volatileFS{vfs.OS{}}) }

// NewDurableEnvironment is NewEnvironment without the undo records for a power loss, which cost a read per write.
func NewDurableEnvironment() node.Environment { return newEnvironment(vfs.OS{}) }

func newEnvironment(fileSystem vfs.FS) node.Environment {
	environment := node.NewSystemEnvironment()
	system := environment.Clock
	environment.FS, environment.Dial = vfs.WithHook(smallFlashFS{fileSystem}, injectDiskFault), dialWithFaults
	environment.Clock = clock.Clock{
		ReadInstant:  func() clock.Instant { return system.Now().Add(getPlan().SuspendedTime) },
		ReadWallTime: func() time.Time { return shiftWallClock(system.GetWallTime(), getPlan().WallClockOffset) },
	}
	return environment
}

// shiftWallClock leaves the monotonic reading unchanged, as a real step does. No exported function can, so it edits the
// representation of time.Time, whose first word holds the wall clock's seconds above 30 bits of nanoseconds.
func shiftWallClock(now time.Time, offset time.Duration) time.Time {
	*(*uint64)(unsafe.Pointer(&now)) += uint64(offset/time.Second) << 30
	return now
}
