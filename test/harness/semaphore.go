package harness

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// acquireSemaphore waits for one of permitCount permits, which the test processes with this CPU affinity share.
// A permit is an abstract socket, so the kernel releases that of a killed process.
func acquireSemaphore(name string, permitCount int) (release func(), _ error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, err
	}
	name = fmt.Sprintf("%s-%x", name, crc32.ChecksumIEEE(fmt.Append(nil, affinity)))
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
