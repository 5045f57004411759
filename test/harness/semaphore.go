package harness

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

// acquireSemaphore waits for one of permitCount permits, which all test processes of a network namespace share.
// A permit is an abstract socket, so the kernel releases that of a killed process.
func acquireSemaphore(name string, permitCount int) (release func(), _ error) {
	// Without this turnstile, a package's next test would take each permit that the package releases.
	leaveTurnstile, err := pollPermits(name+"-turnstile", 1)
	if err != nil {
		return nil, err
	}
	defer leaveTurnstile()
	return pollPermits(name, permitCount)
}

func pollPermits(name string, permitCount int) (release func(), _ error) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		for index := range permitCount {
			listener, err := net.Listen("unix", fmt.Sprintf("@haystore-test-%s-%d", name, index))
			if err == nil {
				return func() { _ = listener.Close() }, nil
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				return nil, err
			}
		}
	}
}
