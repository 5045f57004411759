package test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/bench"
	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/history"
	"github.com/mipic/haystore/internal/units"
	"github.com/mipic/haystore/internal/volume"
	"github.com/mipic/haystore/internal/wakeup"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// docs/background-work.md has the commands and the results of these benchmarks.

const hardDiskObjectSize = 150_000

// hardDiskReadRate is the most objects that one emulated disk reads in a second.
var hardDiskReadRate = 1 / faults.DiskUsage{RequestCount: 1, ByteCount: hardDiskObjectSize}.GetBusyTime().Seconds()

// startHardDiskCluster returns a cluster without caches. Its disks are fast until emulateHardDisks.
func startHardDiskCluster(b *testing.B, options harness.Options) benchCluster {
	options.Build = harness.FaultsBuild
	options.Settings = slices.Concat([]string{harness.NoCache, "store.cache_size=0", "directory.convert_min_size=1MiB"},
		options.Settings, strings.Fields(*settingsFlag))
	b.ReportMetric(0, "ns/op")
	return benchCluster{harness.StartCluster(b, options), b}
}

// preloadObjects uploads through all gateways but excluded, seals the volumes, and returns a generator of uniform reads.
func (c benchCluster) preloadObjects(objectCount int, excluded ...clusterfile.Process) loadGenerator {
	config := newReadConfig(excluded...)
	config.Keys, config.ObjectSize, config.PreloadCount, config.Concurrency = bench.KeysUniform, hardDiskObjectSize, objectCount, 128
	generator := c.newGenerator(config)
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	return generator
}

// preloadWithGarbage mixes small objects into the preload. Deleting them gives compaction a reason to run.
func (c benchCluster) preloadWithGarbage(objectCount int, excluded ...clusterfile.Process) (generator loadGenerator, deleteGarbage func()) {
	ctx, cancel := context.WithCancel(c.b.Context())
	defer cancel()
	var uploaders sync.WaitGroup
	for _, node := range c.listOtherNodes(excluded...) {
		uploaders.Go(func() {
			for ctx.Err() == nil {
				c.TryUpload(node.URL, 1000)
				wakeup.Sleep(ctx, 50*time.Millisecond)
			}
		})
	}
	generator = c.preloadObjects(objectCount, excluded...)
	cancel()
	uploaders.Wait()
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	return generator, func() {
		uploads, _ := history.SplitUploads(c.GetEvents())
		var deleters errgroup.Group
		deleters.SetLimit(64)
		for _, upload := range uploads {
			deleters.Go(func() error { c.Client.DeleteObject(c.Sites[0].Nodes[0].URL, upload); return nil })
		}
		require.NoError(c.b, deleters.Wait())
	}
}

func (c benchCluster) emulateHardDisks(isEmulated bool) {
	for _, node := range c.ListNodes() {
		c.UpdatePlan(node, func(plan *faults.Plan) { plan.IsHardDisk = isEmulated })
	}
	time.Sleep(10 * faults.PollInterval)
}

// measureDisks runs work, and returns its duration and what each running node's disk did meanwhile.
func (c benchCluster) measureDisks(work func()) (elapsed time.Duration, usages []faults.DiskUsage) {
	nodes := slices.DeleteFunc(c.ListNodes(), func(node clusterfile.Process) bool { return !c.IsRunning(node.Name) })
	loadUsage := func(node clusterfile.Process) faults.DiskUsage {
		usage, err := faults.LoadDiskUsage(c.GetPlanPath(node.Name))
		require.NoError(c.b, err)
		return usage
	}
	for _, node := range nodes {
		usages = append(usages, loadUsage(node))
	}
	start := time.Now()
	work()
	elapsed = time.Since(start)
	for index, node := range nodes {
		after := loadUsage(node)
		usages[index] = faults.DiskUsage{RequestCount: after.RequestCount - usages[index].RequestCount, ByteCount: after.ByteCount - usages[index].ByteCount}
	}
	return elapsed, usages
}

func sumUsages(usages []faults.DiskUsage) (total, busiest faults.DiskUsage) {
	for _, usage := range usages {
		total.RequestCount += usage.RequestCount
		total.ByteCount += usage.ByteCount
		if usage.GetBusyTime() > busiest.GetBusyTime() {
			busiest = usage
		}
	}
	return total, busiest
}

// measureReads offers load times what all disks of the cluster can read, or a closed loop if load is zero.
func (c benchCluster) measureReads(generator loadGenerator, name string, load float64) {
	limit := hardDiskReadRate * float64(len(c.ListNodes()))
	generator.SetWindow(0, getFaultDuration(8*time.Second))
	before := c.readDegradedCounters()
	var summary bench.Summary
	elapsed, usages := c.measureDisks(func() {
		result, err := generator.Run(c.b.Context(), load*limit)
		require.NoError(c.b, err)
		require.NoError(c.b, result.CheckAnswers())
		summary = result.ComputeSummary()
	})
	total, busiest := sumUsages(usages)
	reads := summary.Classes[bench.ImageRead]
	readCount, after := float64(reads.Count), c.readDegradedCounters()
	c.b.Logf("%-22s goodput %3.0f%% of the limit, failed %5.2f%%, p50 %4.0f ms, p99 %4.0f ms, %.2f requests and %3.0f KB per read, "+
		"degraded %4.1f%%, decoded %4.1f%%, busiest disk %3.0f%%, dispatch lag p99 %.0f ms",
		name, 100*summary.Goodput/limit, 100*float64(summary.MissCount)/readCount, reads.P50, reads.P99,
		float64(total.RequestCount)/readCount, float64(total.ByteCount)/readCount/1e3, 100*(after.degradedReads-before.degradedReads)/readCount,
		100*(after.decodes-before.decodes)/readCount, 100*busiest.GetBusyTime().Seconds()/elapsed.Seconds(), summary.DispatchLagP99)
}

// BenchmarkHardDiskReads loads both sites at once, from replicas and then from stripes, with a dead holder in each site.
func BenchmarkHardDiskReads(b *testing.B) {
	for _, path := range []string{reader.DegradedRemote, reader.DegradedDecode} {
		b.Run(path, func(b *testing.B) {
			settings := []string{noRepair, "gateway.reader.degraded_read=" + path}
			c := startHardDiskCluster(b, harness.Options{NodesPerSite: 8, VolumeSize: 4 * units.MiB, Settings: settings})
			targets := []clusterfile.Process{c.Sites[0].Nodes[1], c.Sites[1].Nodes[1]}
			generator := c.preloadObjects(1500, targets...)
			c.emulateHardDisks(true)
			c.measureReads(generator, "cold start, 70%", normalLoad)
			c.measureReads(generator, "replicas, 70%", normalLoad)
			c.measureReads(generator, "replicas, closed loop", 0)

			c.emulateHardDisks(false)
			c.GetShell().ConvertAll()
			c.emulateHardDisks(true)
			c.measureReads(generator, "stripes, 50%", 0.5)
			c.measureReads(generator, "stripes, 70%", normalLoad)
			c.measureReads(generator, "stripes, 120%", 1.2)
			c.measureReads(generator, "stripes, 70% again", normalLoad)
			c.KillProcesses(targets...)
			c.measureReads(generator, "holders dead, 50%", 0.5)
			c.measureReads(generator, "holders dead, 70%", normalLoad)
		})
	}
}

// BenchmarkHardDiskPacing compares read latency with and without compaction and conversion, at 70% load.
func BenchmarkHardDiskPacing(b *testing.B) {
	for _, pacing := range []string{"true", "false"} {
		b.Run("pacing="+pacing, func(b *testing.B) {
			// The deleted objects must not start a compaction before the command does.
			settings := []string{"store.background.pacing=" + pacing, "directory.compact_garbage_share=1"}
			c := startHardDiskCluster(b, harness.Options{NodesPerSite: 8, VolumeSize: 8 * units.MiB, Settings: settings})
			generator, deleteGarbage := c.preloadWithGarbage(3000)
			measureJobs := func(name, command string) {
				c.emulateHardDisks(true)
				c.measureReads(generator, name+", warm-up", normalLoad)
				c.measureReads(generator, name+", quiet", normalLoad)
				// The load starts first, so that the jobs do not find idle disks.
				var jobs sync.WaitGroup
				jobs.Go(func() { time.Sleep(time.Second); c.GetShell().RunCommand("admin", command, "--all") })
				const metric = "haystore_job_written_bytes_total"
				writtenBytes, start := c.sumMetric(metric), time.Now()
				c.measureReads(generator, name+", "+command, normalLoad)
				jobs.Wait()
				b.Logf("jobs wrote %.1f MB/s per disk", (c.sumMetric(metric)-writtenBytes)/time.Since(start).Seconds()/float64(len(c.ListNodes()))/1e6)
				c.emulateHardDisks(false)
				c.GetShell().RunCommand("admin", command, "--all", "--wait")
			}
			measureJobs("replicas", "convert")
			deleteGarbage()
			measureJobs("stripes", "compact")
		})
	}
}

// measureWork logs how much of the disks' sequential rate some background work uses. The time ends with the last job,
// because the removal of the replaced copies follows after a fixed delay.
func (c benchCluster) measureWork(name string, work func()) {
	start := time.Now()
	elapsed, usages := c.measureDisks(work)
	if events := c.findLogEvents(start, "job finished"); len(events) > 0 {
		elapsed = events[len(events)-1].time.Sub(start)
	}
	total, busiest := sumUsages(usages)
	diskSeconds := elapsed.Seconds() * float64(len(usages))
	c.b.Logf("%s: %.1f s, %.0f MB in %d requests, mean disk %.0f%% busy at %.0f%% of its sequential rate, busiest disk %.0f%% at %.0f%%",
		name, elapsed.Seconds(), float64(total.ByteCount)/1e6, total.RequestCount,
		100*total.GetBusyTime().Seconds()/diskSeconds, 100*float64(total.ByteCount)/faults.BytesPerSecond/diskSeconds,
		100*busiest.GetBusyTime().Seconds()/elapsed.Seconds(), 100*float64(busiest.ByteCount)/faults.BytesPerSecond/elapsed.Seconds())
}

// BenchmarkHardDiskIdleWork converts, compacts and scrubs 3 GB of objects without foreground load.
func BenchmarkHardDiskIdleWork(b *testing.B) {
	c := startHardDiskCluster(b, harness.Options{NodesPerSite: 8, VolumeSize: units.GiB})
	_, deleteGarbage := c.preloadWithGarbage(20000)
	c.emulateHardDisks(true)
	time.Sleep(5 * time.Second) // the schedulers forget the preload
	for _, command := range []string{"convert", "compact", "scrub"} {
		c.measureWork(command, func() { c.GetShell().RunCommand("admin", command, "--all", "--wait") })
		if command == "convert" {
			deleteGarbage()
		}
	}
}

// measureCopies returns the number and total size of a node's copies.
func (c benchCluster) measureCopies(node clusterfile.Process) (copyCount int, byteCount int64) {
	paths, err := harness.ListFiles(node)
	require.NoError(c.b, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && strings.HasSuffix(path, volume.DataSuffix) && info.Size() > hardDiskObjectSize {
			copyCount, byteCount = copyCount+1, byteCount+info.Size()
		}
	}
	return copyCount, byteCount
}

// BenchmarkHardDiskRepair removes a store with the same number of bytes from sites of two sizes.
func BenchmarkHardDiskRepair(b *testing.B) {
	const basePort, volumeCount, objectsPerVolume = 15000, 48, 140 // a reserved block has too few ports for 64 nodes
	for _, nodeCount := range []int{8, 32} {
		b.Run(fmt.Sprint("stores=", nodeCount), func(b *testing.B) {
			settings := []string{"gateway.writer.volume_idle_timeout=1s"}
			c := startHardDiskCluster(b, harness.Options{NodesPerSite: nodeCount, BasePort: basePort + 10*nodeCount, Settings: settings})
			target := c.Sites[0].Nodes[0]
			// A gateway puts its first volume on its own store, which keeps the other stores' data small.
			config := newReadConfig(c.listOtherNodes(target)...)
			config.ObjectSize, config.PreloadCount, config.Concurrency = hardDiskObjectSize, objectsPerVolume, 16
			for range volumeCount {
				c.newGenerator(config)
				time.Sleep(1200 * time.Millisecond) // the gateway seals its idle volumes
			}
			c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
			lostCount, lostBytes := c.measureCopies(target)
			c.emulateHardDisks(true)
			c.KillProcesses(target)
			harness.WaitUntil(b, "the dead node can be removed", func() error {
				_, err := c.GetShell().TryCommand("admin", "remove-node", target.Name)
				return err
			})
			start := time.Now()
			c.measureWork(fmt.Sprintf("repair of %d MB in %d copies", lostBytes/1e6, lostCount), func() {
				harness.WaitUntil(b, "the lost copies are rebuilt", func() error {
					if events := c.findLogEvents(start.Add(-time.Second), "job finished"); len(events) < lostCount {
						return fmt.Errorf("%d of %d jobs have finished", len(events), lostCount)
					}
					return nil
				})
			})
			b.ReportMetric(float64(lostBytes)/1e6/time.Since(start).Seconds(), "repaired-MB/s")
		})
	}
}
