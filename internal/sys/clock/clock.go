// Package clock provides the two clocks that can differ from Go's monotonic one, which all timeouts use: one that counts
// suspension, for leases and cache entries, and the wall clock, for stored timestamps.
package clock

import (
	"os"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Instant is a reading of a monotonic clock that keeps counting while the machine is suspended.
// Instants of different machines are not comparable.
type Instant int64

// Clock reads a machine's clocks. A nil field stands for the operating system's.
type Clock struct {
	ReadInstant  func() Instant
	ReadWallTime func() time.Time
	// ReadMonotonicTime replaces Go's monotonic clock for a Sample.
	ReadMonotonicTime func() time.Time
	// ReadBootID names the origin of ReadInstant.
	ReadBootID func() string
}

// GetWallTime returns the time for a timestamp, or for the comparison with one.
func (c Clock) GetWallTime() time.Time {
	if c.ReadWallTime != nil {
		return c.ReadWallTime()
	}
	return time.Now()
}

// Now costs a system call, because Go's own monotonic clock stops during suspension.
func (c Clock) Now() Instant {
	if c.ReadInstant != nil {
		return c.ReadInstant()
	}
	var now unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread; see journal/decisions/system/wake-ups.md.
	unix.RawSyscallNoError(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return Instant(now.Nano())
}

var readKernelBootID = sync.OnceValue(func() string {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // empty after an error
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")       // missing in a kernel without time namespaces
	return formatBootID(strings.TrimSpace(string(content)), string(offsets))
})

// formatBootID adds a time namespace's offset of CLOCK_BOOTTIME, because all namespaces share the kernel's boot ID.
func formatBootID(bootID, offsets string) string {
	for line := range strings.Lines(offsets) {
		// The clock is "boottime" or, before Linux 5.7, its number.
		if fields := strings.Fields(line); bootID != "" && len(fields) == 3 && (fields[0] == "boottime" || fields[0] == "7") && fields[1]+fields[2] != "00" {
			return bootID + " " + fields[1] + " " + fields[2]
		}
	}
	return bootID
}

// GetBootID is equal for processes whose instants are comparable. It is empty if that is unknown.
func (c Clock) GetBootID() string {
	if c.ReadBootID != nil {
		return c.ReadBootID()
	} else if c.ReadInstant != nil {
		return ""
	}
	return readKernelBootID()
}

// Add returns the instant that lies duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }
