// Package clock provides the time source for leases and cache entries.
package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Instant is a reading of a monotonic clock that keeps counting while the machine is suspended.
// Instants of different machines are not comparable.
type Instant int64

// Now reads the clock. It costs a system call, because Go's own monotonic clock stops during suspension.
func Now() Instant {
	var now unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread; see journal/wake-ups.md.
	unix.RawSyscallNoError(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return Instant(now.Nano())
}

// Add returns the instant that lies duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }
