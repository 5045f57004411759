package compare

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/lab/bench"
)

const timelineInterval = 5 * time.Millisecond

// timeline holds the usage of each process at short intervals.
type timeline struct {
	times []time.Time
	usage map[int][]processUsage // by PID, with one element for each of times
}

// startTimeline samples, with --profile, the threads that the nodes and the generator have now.
func (b *breakdown) startTimeline() (stop func() timeline) {
	result, files := timeline{usage: map[int][]processUsage{}}, map[int][]*os.File{}
	if !b.isProfiled {
		return func() timeline { return result }
	}
	for pid, role := range b.roles {
		if role != "nodes" && role != "generator" {
			continue
		}
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // the pattern is valid
		for _, path := range paths {
			if file, err := os.Open(path); err == nil {
				files[pid] = append(files[pid], file)
			}
		}
	}
	done := make(chan struct{})
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ticks := time.Tick(timelineInterval); ; {
			result.times = append(result.times, time.Now())
			for pid, threads := range files {
				result.usage[pid] = append(result.usage[pid], readThreads(threads))
			}
			select {
			case <-ticks:
			case <-done:
				return
			}
		}
	})
	return func() timeline {
		close(done)
		sampler.Wait()
		for _, file := range slices.Concat(slices.Collect(maps.Values(files))...) {
			file.Close()
		}
		return result
	}
}

// readThreads adds up open schedstat files. A thread that has ended counts as 0.
func readThreads(files []*os.File) (total processUsage) {
	var text [64]byte
	for _, file := range files {
		length, _ := unix.Pread(int(file.Fd()), text[:], 0)
		if fields := strings.Fields(string(text[:max(length, 0)])); len(fields) >= 2 {
			running, _ := strconv.ParseInt(fields[0], 10, 64)
			runnable, _ := strconv.ParseInt(fields[1], 10, 64)
			total = processUsage{total.running + float64(running)/1e9, total.runnable + float64(runnable)/1e9}
		}
	}
	return total
}

// getMeanThreads returns how many threads of a process ran and waited for a core in the intervals that a request touched.
func (t timeline) getMeanThreads(pid int, sample bench.Sample) processUsage {
	first, _ := slices.BinarySearchFunc(t.times, sample.DueTime, time.Time.Compare)
	last, _ := slices.BinarySearchFunc(t.times, sample.DueTime.Add(sample.Latency), time.Time.Compare)
	first, last = max(first-1, 0), min(last, len(t.times)-1)
	if first >= last {
		return processUsage{}
	}
	before, after, seconds := t.usage[pid][first], t.usage[pid][last], t.times[last].Sub(t.times[first]).Seconds()
	return processUsage{(after.running - before.running) / seconds, (after.runnable - before.runnable) / seconds}
}

// describeThreads returns the mean of getMeanThreads over samples, for their nodes and for the generator.
func (b *breakdown) describeThreads(t timeline, samples []bench.Sample) string {
	pids := map[string]int{}
	for _, node := range b.nodes {
		pids[node.URL] = node.PID
	}
	generator := os.Getpid()
	return fmt.Sprintf("node %.2f running, %.2f runnable; generator %.2f runnable",
		computeMean(samples, func(s bench.Sample) float64 { return t.getMeanThreads(pids[s.Server.URL], s).running }),
		computeMean(samples, func(s bench.Sample) float64 { return t.getMeanThreads(pids[s.Server.URL], s).runnable }),
		computeMean(samples, func(s bench.Sample) float64 { return t.getMeanThreads(generator, s).runnable }))
}
