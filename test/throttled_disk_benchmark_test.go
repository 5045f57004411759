package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/bench"
	"github.com/mipic/haystore/internal/units"
	"github.com/mipic/haystore/internal/wakeup"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

const blkioRoot = "/sys/fs/cgroup/blkio"

// throttledGroup is the path of a cgroup whose reads the kernel limits like those of a hard disk.
type throttledGroup string

// createThrottledGroup limits the device that holds directory, which must not be a partition.
func createThrottledGroup(b *testing.B, directory string) throttledGroup {
	path, err := os.MkdirTemp(blkioRoot, "haystore-") //nolint:usetesting // creates a cgroup
	if err != nil {
		b.Skipf("needs root and cgroup v1: %v", err)
	}
	b.Cleanup(func() { require.NoError(b, os.Remove(path)) })
	var status unix.Stat_t
	require.NoError(b, unix.Stat(directory, &status))
	group, device := throttledGroup(path), fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	group.writeSetting(b, "blkio.throttle.read_iops_device", device, int(time.Second/faults.SeekTime))
	group.writeSetting(b, "blkio.throttle.read_bps_device", device, faults.BytesPerSecond)
	return group
}

func (g throttledGroup) writeSetting(b *testing.B, name string, values ...any) {
	require.NoError(b, os.WriteFile(filepath.Join(string(g), name), fmt.Appendln(nil, values...), 0o600))
}

func (g throttledGroup) countReads(b *testing.B) (readCount float64) {
	content, err := os.ReadFile(filepath.Join(string(g), "blkio.throttle.io_serviced"))
	require.NoError(b, err)
	for _, match := range regexp.MustCompile(`Read (\d+)`).FindAllSubmatch(content, -1) {
		count, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(b, err)
		readCount += count
	}
	return readCount
}

// measureFio returns the rate of random direct reads of one object's size in the group.
func (g throttledGroup) measureFio(b *testing.B, directory string) float64 {
	const script = `echo $$ > "$0/cgroup.procs" && exec fio --name=limit --directory="$1" --size=128m --rw=randread --bs=148k ` +
		`--direct=1 --ioengine=libaio --iodepth=8 --ramp_time=1 --runtime=8 --time_based --output-format=json`
	output, err := exec.Command("sh", "-c", script, string(g), directory).Output()
	require.NoError(b, err)
	var report struct {
		Jobs []struct{ Read struct{ IOPS float64 } }
	}
	require.NoError(b, json.Unmarshal(output, &report))
	return report.Jobs[0].Read.IOPS
}

// evictPages keeps files out of the page cache until ctx ends, as if they were far larger than memory.
func evictPages(ctx context.Context, paths []string) {
	for ctx.Err() == nil {
		for _, path := range paths {
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // disk-reads/read shows a failure
				_ = file.Close()
			}
		}
		wakeup.Sleep(ctx, 10*time.Millisecond)
	}
}

// BenchmarkThrottledDisk compares the released binary's uncached reads with fio's, on the real disk, with each
// process in a cgroup of its own.
func BenchmarkThrottledDisk(b *testing.B) {
	const nodesPerSite = 8
	// Cleanups run in reverse, so the groups are empty when they are removed.
	var groups []throttledGroup
	for range 2 * nodesPerSite {
		groups = append(groups, createThrottledGroup(b, os.TempDir()))
	}
	fioRate := groups[0].measureFio(b, b.TempDir())
	settings := []string{harness.NoCache, "store.cache_size=0"}
	c := benchCluster{harness.StartCluster(b, harness.Options{NodesPerSite: nodesPerSite, VolumeSize: 16 * units.MiB, Settings: settings}), b}
	generator := c.preloadObjects(4000)

	ctx, cancel := context.WithCancel(b.Context())
	var evictions sync.WaitGroup
	defer evictions.Wait()
	defer cancel()
	for index, node := range c.ListNodes() {
		paths, err := harness.ListFiles(node)
		require.NoError(b, err)
		groups[index].writeSetting(b, "cgroup.procs", node.PID)
		evictions.Go(func() { evictPages(ctx, paths) })
	}
	countReads := func() (total float64) {
		for _, group := range groups {
			total += group.countReads(b)
		}
		return total
	}
	limit := fioRate * float64(len(groups))
	generator.startLoad("warm-up", normalLoad*limit, 0, 2*time.Second)()
	normal := generator.startLoad("70%", normalLoad*limit, 0, 8*time.Second)()
	diskReadCount := countReads()
	saturated := generator.startLoad("closed loop", 0, 0, 15*time.Second)()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(fioRate, "fio-reads/s")
	b.ReportMetric(100*saturated.Goodput/limit, "%-of-fio")
	b.ReportMetric((countReads()-diskReadCount)/float64(saturated.Classes[bench.ImageRead].Count), "disk-reads/read")
	b.ReportMetric(float64(normal.MissCount+saturated.MissCount), "failed-reads")
	b.ReportMetric(float64(normal.Classes[bench.ImageRead].P99), "p99-at-70%-ms")
}
