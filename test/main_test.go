// Package test checks the promises on real processes. docs/guarantees.md maps each promise to its tests.
package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/devcluster"
)

// convergenceTimeout bounds every wait for a condition. It is generous, because it is not a speed goal.
const convergenceTimeout = 2 * time.Minute

// buildDirectory holds the binaries.
var buildDirectory string

func TestMain(m *testing.M) {
	// One cluster per core would starve the processes, and the promises have time limits. Fewer than three would
	// leave a small machine idle while tests wait for leases to expire. The command line overrides this.
	err := flag.Set("test.parallel", fmt.Sprint(max(runtime.NumCPU()/4, 3)))
	if err != nil {
		panic(err)
	}
	if buildDirectory, err = os.MkdirTemp("", "haystore-build-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// reserveDirectoryAndPorts runs the test in parallel with others, and returns a directory and a range of free ports for
// one cluster. The directory is kept if the test fails.
func reserveDirectoryAndPorts(t testing.TB) (directory string, basePort int) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	directory, err := os.MkdirTemp("", "haystore-test-") //nolint:usetesting // t.TempDir would not outlive a failure
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs, data and history are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory, reservePorts(t)
}

// reservePorts picks a block below the kernel's ephemeral range. A listener on the block's last port keeps other
// test processes out of it.
func reservePorts(t testing.TB) int {
	const firstPort, blockSize, blockCount = 24000, 100, 80
	require.Less(t, devcluster.CountPorts(16), blockSize)
	// A child that is forked meanwhile would keep the closed listeners bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, block := range rand.Perm(blockCount) {
		basePort := firstPort + block*blockSize
		var listeners []net.Listener
		for port := basePort + blockSize - 1; port >= basePort; port-- {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				break
			}
			listeners = append(listeners, listener)
		}
		isFree := len(listeners) == blockSize
		for index, listener := range listeners {
			if isFree && index == 0 {
				t.Cleanup(func() { _ = listener.Close() })
			} else {
				_ = listener.Close()
			}
		}
		if isFree {
			return basePort
		}
	}
	t.Fatalf("no block of %d ports from %d on is free", blockSize, firstPort)
	return 0
}

// waitUntil polls check until it returns nil, and fails the test with its last error after convergenceTimeout.
func waitUntil(t testing.TB, condition string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(convergenceTimeout)
	for {
		start := time.Now()
		err := check()
		if err == nil {
			return
		}
		if start.After(deadline) {
			t.Fatalf("waited %s until %s: %v", convergenceTimeout, condition, err)
		}
		time.Sleep(max(100*time.Millisecond, min(time.Since(start), 2*time.Second)))
	}
}
