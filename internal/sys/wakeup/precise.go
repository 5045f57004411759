package wakeup

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd that is registered with the runtime's poller.
type kernelTimer struct {
	file       *os.File
	descriptor int
}

// idleTimers may drop a timer, whose file is then closed by its finalizer.
var idleTimers sync.Pool

// SleepUntil is more precise than time.Sleep, which an idle process rounds up to whole milliseconds and which
// would thereby lengthen an emulated round trip or a measured latency. See journal/decisions/tools/link-emulator.md.
func SleepUntil(deadline time.Time) {
	if time.Until(deadline) <= 0 {
		return
	}
	timer, _ := idleTimers.Get().(*kernelTimer)
	if timer == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			time.Sleep(time.Until(deadline))
			return
		}
		timer = &kernelTimer{os.NewFile(uintptr(descriptor), "timerfd"), descriptor}
	}
	defer idleTimers.Put(timer)
	// An expiration of zero would disarm the timer.
	expiration := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(time.Until(deadline)), 1))}
	err := unix.TimerfdSettime(timer.descriptor, 0, &expiration, nil)
	if err == nil {
		var expirationCount [8]byte
		_, err = timer.file.Read(expirationCount[:])
	}
	if err != nil {
		time.Sleep(time.Until(deadline))
	}
}
