package wakeup

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewIdleWait returns a function that blocks until the runtime's network poller has reported every socket that was ready
// at the call. The runtime polls when a processor has no runnable goroutine, and otherwise every 10 ms. runtime.Gosched
// would return without a poll. Only one goroutine may call the function at a time. Its descriptor is closed by the collector.
func NewIdleWait() (func(), error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	raw, err := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
	increment, isSignalled := uint64(1), false
	// The poller is edge-triggered, and each write is an edge, so the counter is never read.
	signalOnce := func(descriptor uintptr) (isDone bool) {
		if isSignalled = !isSignalled; isSignalled {
			_, _, _ = unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment)) // fails after 2^64 calls
		}
		return !isSignalled
	}
	return func() { _ = raw.Read(signalOnce) }, err // the file is never closed, and has no deadline
}
