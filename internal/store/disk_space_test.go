package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// inodeLimitedFS reports a given number of free inodes.
type inodeLimitedFS struct {
	vfs.FS
	freeCount *atomic.Uint64
}

func (l inodeLimitedFS) GetUsage(path string) (vfs.Usage, error) {
	usage, err := l.FS.GetUsage(path)
	usage.TotalInodes, usage.AvailableInodes = 1000, l.freeCount.Load()
	return usage, err
}

func TestDiskWithoutInodesReportsAProblem(t *testing.T) {
	f, freeCount := newFixture(t, "/disk"), &atomic.Uint64{}
	f.options.FS = inodeLimitedFS{f.memory, freeCount}
	f.startStore()
	require.Contains(t, f.getDiskReport().Problem, "inodes")
	freeCount.Store(100)
	f.waitUntil("the problem has ended", func() bool {
		f.ListDisks()[0].refreshSpace()
		return f.getDiskReport().Problem == ""
	})
}

func TestDiskOverItsQuotaReportsAProblemUntilItCanCreateAFile(t *testing.T) {
	f := startFixture(t)
	f.waitUntilReady()
	hasProblem := func() bool {
		f.ListDisks()[0].monitorWakeup.Notify()
		return strings.Contains(f.getDiskReport().Problem, "quota")
	}
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpWrite && strings.HasSuffix(operation.Path, vfs.PartialSuffix) {
			return syscall.EDQUOT
		}
		return nil
	})
	if o := f.assignWriteReplica(1); o.openSink(t.Context()) == nil {
		o.sendRecords(1)
		require.Error(t, o.awaitOutcome())
	}
	f.waitUntil("the problem is reported", hasProblem)
	f.hook.Store(nil)
	f.waitUntil("the problem has ended", func() bool { return !hasProblem() })
}

func TestSharedFileSystemIsReportedAndCountedOnce(t *testing.T) {
	f := newFixture(t, "/srv/first", "/srv/second", "/other")
	f.memory.SetCapacity(100 << 20)
	f.options.FS = mountedFS{f.memory, "/srv"}
	f.startStore()
	heartbeat := f.exchangeHeartbeat(protocol.HeartbeatResponse{})
	for index, expected := range []int64{50 << 20, 50 << 20, 100 << 20} {
		require.Equal(t, expected, heartbeat.Disks[index].CapacityBytes)
		require.InEpsilon(t, expected, heartbeat.Disks[index].FreeBytes, 0.05)
	}
	require.Equal(t, []protocol.Warning{{Path: "/srv/first", Text: "shares its file system with /srv/second"}}, heartbeat.Warnings)
}

func TestSlowReadsStartProbes(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 1)
	f.waitUntilReady()
	stalled := f.stallOperations(vfs.OpRead, volume.DataSuffix)
	var reading sync.WaitGroup
	reading.Go(func() { _ = f.readNeedle(1, 0) })
	f.waitUntil("a probe is due", func() bool {
		return f.getDiskReport().OldestPending > suspectLatency && f.ListDisks()[0].health.getNextProbeTime(f.clock.Now()) <= f.clock.Now().Add(protocol.HeartbeatInterval)
	})
	stalled.resume()
	reading.Wait()
}

func TestHeartbeatReportsTheBytesOfOpenWriteReplicas(t *testing.T) {
	f := startFixture(t)
	replica := f.createWriteReplica(1, 3)
	f.waitUntil("the open bytes are reported", func() bool { return f.getDiskReport().OpenBytes > 0 })
	openBytes := f.getDiskReport().OpenBytes
	require.Equal(t, openBytes, replica.closeAndAwaitReport().SizeBytes)
	require.Zero(t, f.getDiskReport().OpenBytes)
}
