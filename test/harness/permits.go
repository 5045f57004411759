package harness

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	permitPollInterval = 100 * time.Millisecond
	// loadSampleInterval also spaces the starts of clusters, so that each sample includes the previous start.
	loadSampleInterval = 250 * time.Millisecond
	// minIdleShare of the cores is left for the clusters' bursts, because their promises have time limits.
	minIdleShare = 0.35
	// stealWeight discounts the idle time by that which a hypervisor withholds, since it may not grant the idle cores either.
	stealWeight = 5
)

// getDefaultClusterLimit leaves half of the port blocks to balancers. An average cluster keeps a third of a core busy.
func getDefaultClusterLimit() int { return min(2*runtime.NumCPU(), portBlockCount/2) }

// acquireClusterPermit waits until one more of at most limit clusters may run. Three per eight cores always may, and
// further ones while minIdleShare of the cores is idle.
func acquireClusterPermit(limit int) (release func(), _ error) {
	guaranteedCount := min(max(runtime.NumCPU()*3/8, 2), limit)
	return acquirePermit("cluster", guaranteedCount, func(cores *unix.CPUSet) (int, error) {
		if idleShare, err := measureIdleShare(cores); err != nil || idleShare < minIdleShare {
			return guaranteedCount, err
		}
		return limit, nil
	})
}

// acquireLock waits for the only permit of name.
func acquireLock(name string) (release func(), _ error) {
	return acquirePermit(name, 1, awaitNextPoll)
}

func awaitNextPoll(*unix.CPUSet) (permitCount int, _ error) {
	time.Sleep(permitPollInterval)
	return 1, nil
}

// awaitPermitCount returns, after a delay, how many permits the next attempt may choose from.
type awaitPermitCount func(cores *unix.CPUSet) (int, error)

// acquirePermit waits for one of the permits that the test processes with this CPU affinity share.
// A permit is an abstract socket, so the kernel releases that of a killed process.
func acquirePermit(name string, initialCount int, awaitCount awaitPermitCount) (release func(), _ error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return nil, err
	}
	// Without this turnstile, a package's next test would take each permit that the package releases.
	leaveTurnstile, err := pollPermits(name+"-turnstile", &cores, 1, awaitNextPoll)
	if err != nil {
		return nil, err
	}
	defer leaveTurnstile()
	return pollPermits(name, &cores, initialCount, awaitCount)
}

func pollPermits(name string, cores *unix.CPUSet, permitCount int, awaitCount awaitPermitCount) (release func(), err error) {
	for ; err == nil; permitCount, err = awaitCount(cores) {
		for index := range permitCount {
			listener, err := net.Listen("unix", fmt.Sprintf("@haystore-test-%x-%s-%d", crc32.ChecksumIEEE(fmt.Append(nil, *cores)), name, index))
			if err == nil {
				return func() { _ = listener.Close() }, nil
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				return nil, err
			}
		}
	}
	return nil, err
}

// measureIdleShare returns the share of the next loadSampleInterval for which cores are idle.
func measureIdleShare(cores *unix.CPUSet) (float64, error) {
	start := time.Now()
	startSeconds, startErr := readIdleSeconds(cores)
	time.Sleep(loadSampleInterval)
	endSeconds, endErr := readIdleSeconds(cores)
	return (endSeconds - startSeconds) / time.Since(start).Seconds() / float64(cores.Count()), errors.Join(startErr, endErr)
}

func readIdleSeconds(cores *unix.CPUSet) (idleSeconds float64, _ error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	for core, times := range stat.CPU {
		if cores.IsSet(int(core)) {
			idleSeconds += times.Idle - stealWeight*times.Steal
		}
	}
	return idleSeconds, err
}
