// Package harness runs clusters of real processes for tests, with a client that records every request.
//
// The tests are spread over several packages, so that each stays far below the timeout of "go test" on two cores.
package harness

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/lab/devcluster"
)

// ConvergenceTimeout bounds every wait for a condition. It is generous, because it is not a speed goal.
const ConvergenceTimeout = 2 * time.Minute

// moduleDirectory holds go.mod, and buildDirectory the binaries.
var moduleDirectory, buildDirectory string

// RunTests is the TestMain of every package that starts clusters.
func RunTests(m *testing.M) {
	// The command line overrides this.
	if err := flag.Set("test.parallel", fmt.Sprint(getDefaultClusterLimit())); err != nil {
		panic(err)
	}
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		panic(err)
	}
	moduleDirectory = filepath.Dir(string(modulePath))
	if buildDirectory, err = os.MkdirTemp("", "haystore-build-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	if UsesTLS {
		trustLoopbackCertificate()
	}
	m.Run()
}

// selectParentDirectory returns a tmpfs, unless TMPDIR is set or the tmpfs is too small, as in a container. On a disk that
// hundreds of processes share, one test's writes delay the syncs of all others by seconds, and those then refuse uploads.
func selectParentDirectory() string {
	const tmpfsDirectory, minFreeBytes = "/dev/shm", 8 << 30
	var status unix.Statfs_t
	if os.Getenv("TMPDIR") == "" && unix.Statfs(tmpfsDirectory, &status) == nil &&
		status.Flags&unix.ST_NOEXEC == 0 && status.Bavail*uint64(status.Bsize) >= minFreeBytes {
		return tmpfsDirectory
	}
	return os.TempDir()
}

// ReserveDirectoryAndPorts runs the test in parallel with others, and returns a directory and a range of free ports for
// one cluster. It first compiles ReleaseBuild and builds. The directory is kept if the test fails.
func ReserveDirectoryAndPorts(t testing.TB, builds ...*Build) (directory string, basePort int) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	parentDirectory := "" // benchmarks measure the disk
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
		for _, build := range append(builds, ReleaseBuild) { // so that neither a permit nor a command of a Shell waits for the compiler
			build.GetExecutable(t)
		}
		// -parallel limits the clusters of all packages together. A single one would leave the machine idle while a lease expires.
		release, err := acquireClusterPermit(max(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int), 2))
		require.NoError(t, err)
		t.Cleanup(release)
		parentDirectory = selectParentDirectory()
	}
	testName, _, _ := strings.Cut(t.Name(), "/")
	directory, err := os.MkdirTemp(parentDirectory, "haystore-test-"+testName+"-") //nolint:usetesting // t.TempDir would not outlive a failure
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs, data and history are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory, ReservePorts(t)
}

// FrozenBasePort starts the block whose addresses are stored in the frozen data directories. ReservePorts skips it, so
// that those stale addresses reach no other test.
const FrozenBasePort = 13900

const firstPort, portBlockSize, portBlockCount = 10100, 100, 49

// ReservePorts waits for a free block of ports. A listener on the block's last port keeps other test processes out of it.
//
// The blocks lie below 16384, where some kernels' ephemeral range starts: an outgoing connection could otherwise take
// the port of a stopped process. They start above 10080, the highest port that the fetch API refuses.
func ReservePorts(t testing.TB) (basePort int) {
	require.Less(t, devcluster.CountPorts(16), portBlockSize)
	WaitUntil(t, "a block of ports is free", func() (err error) {
		basePort, err = tryReservePorts(t)
		return err
	})
	return basePort
}

func tryReservePorts(t testing.TB) (int, error) {
	// A child that is forked meanwhile would keep the closed listeners bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, block := range rand.Perm(portBlockCount) {
		basePort := firstPort + block*portBlockSize
		if basePort == FrozenBasePort {
			continue
		}
		var listeners []net.Listener
		for port := basePort + portBlockSize - 1; port >= basePort; port-- {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				break
			}
			listeners = append(listeners, listener)
		}
		isFree := len(listeners) == portBlockSize
		for index, listener := range listeners {
			if isFree && index == 0 {
				t.Cleanup(func() { _ = listener.Close() })
			} else {
				_ = listener.Close()
			}
		}
		if isFree {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("all blocks of %d ports from %d on are in use", portBlockSize, firstPort)
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after ConvergenceTimeout.
func WaitUntil(t testing.TB, condition string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(ConvergenceTimeout)
	for {
		start := time.Now()
		err := check()
		if err == nil {
			return
		}
		if start.After(deadline) {
			t.Fatalf("waited %s until %s: %v", ConvergenceTimeout, condition, err)
		}
		time.Sleep(max(100*time.Millisecond, min(time.Since(start), 2*time.Second)))
	}
}
