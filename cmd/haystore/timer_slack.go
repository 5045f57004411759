package main

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a server's sleeps. The Go runtime's monitor thread polls every 20 µs
// around each disk operation, which costs a tenth of a node's CPU time without it. See journal/wake-ups.md.
const timerSlack = 500 * time.Microsecond

// init restarts a server with timerSlack, because a thread inherits the setting at its creation and the monitor
// already exists. It has to run on the main thread, and before signals are caught. A failure costs only speed.
func init() {
	const defaultSlack = 50 * time.Microsecond
	if len(os.Args) < 2 || (os.Args[1] != "node" && os.Args[1] != "directory") {
		return
	}
	if getTimerSlack() != defaultSlack {
		return // set by the first start, or by the operator
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if executable, err := os.Executable(); err == nil && getTimerSlack() == timerSlack {
		_ = syscall.Exec(executable, os.Args, os.Environ())
	}
}

func getTimerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack)
}
