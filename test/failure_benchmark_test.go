package test

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

const injectedDelay = 200 * time.Millisecond

// processFault is a fault of one process, and the binary that it needs.
type processFault struct {
	name   string
	binary *harness.Build
	inject func(c benchCluster, target clusterfile.Process)
}

var (
	// noFault shows how much the figures vary by themselves.
	noFault    = processFault{"none", harness.ReleaseBuild, func(benchCluster, clusterfile.Process) {}}
	pauseFault = processFault{"pause", harness.ReleaseBuild, func(c benchCluster, target clusterfile.Process) {
		require.NoError(c.b, c.SignalProcess(target.Name, syscall.SIGSTOP))
	}}
	killFault     = processFault{"kill", harness.ReleaseBuild, func(c benchCluster, target clusterfile.Process) { c.KillProcesses(target) }}
	slowDiskFault = processFault{"slow-disk", harness.DelaysBuild, func(c benchCluster, target clusterfile.Process) {
		c.UpdatePlan(target, func(plan *faults.Plan) { plan.DiskDelay = injectedDelay })
	}}
	// slowNetworkFault delays the target's answers, but neither its disk nor its heartbeats.
	slowNetworkFault = processFault{"slow-network", harness.DelaysBuild, func(c benchCluster, target clusterfile.Process) {
		address, err := c.GetRPCAddress(target.Name)
		require.NoError(c.b, err)
		for _, node := range c.ListNodes() {
			c.UpdatePlan(node, func(plan *faults.Plan) { plan.DelayedReceives, plan.ReceiveDelay = []string{address}, injectedDelay })
		}
	}}
)

// measureFault injects a fault one second into a run, and returns when it did so. The healthy run is as long,
// because the p99 of a shorter one would miss most of the rare bursts of large clips.
func measureFault(generator loadGenerator, duration time.Duration, inject func()) (injectedAt time.Time) {
	rate := normalLoad * getPeakRate(generator.b)
	healthy := generator.runBaseline(rate, time.Second+duration)
	wait := generator.startLoad("faulty", rate, 0, time.Second+duration)
	time.Sleep(time.Second)
	injectedAt = time.Now()
	inject()
	reportImpact(generator.b, healthy, wait())
	return injectedAt
}

// BenchmarkStoreFault loads the gateways of both sites, so the target is a local store for half of them and a remote
// one for the others. Its own gateway gets no requests.
func BenchmarkStoreFault(b *testing.B) {
	for _, fault := range []processFault{noFault, pauseFault, killFault, slowDiskFault, slowNetworkFault} {
		b.Run(fault.name, func(b *testing.B) {
			getPeakRate(b)
			c := startBenchCluster(b, fault.binary)
			target := c.Sites[0].Nodes[1]
			start := measureFault(c.newGenerator(newMixConfig(target)), getFaultDuration(20*time.Second), func() { fault.inject(c, target) })
			if suspicions := c.findLogEvents(start, "node="+target.Name+" .*health=suspect"); len(suspicions) > 0 {
				b.ReportMetric(suspicions[0].time.Sub(start).Seconds(), "s-to-suspect")
			} else {
				b.Log("the target did not become suspect")
			}
			c.reportLogEvents(start, "request was slow", "slow-requests")
			c.reportLogEvents(start, `reason=(slow|failed)`, "abandoned-volumes")
			_ = c.SignalProcess(target.Name, syscall.SIGCONT) // a paused node would never serve its metrics
			b.ReportMetric(c.sumMetric("haystore_writer_hedges_total"), "append-hedges")
		})
	}
}

// BenchmarkDegradedPeak is BenchmarkPeak with one node paused, while the others keep compacting and scrubbing.
func BenchmarkDegradedPeak(b *testing.B) {
	c := startBenchCluster(b, harness.ReleaseBuild)
	target, shell := c.Sites[0].Nodes[1], c.GetShell()
	generator := c.newGenerator(newMixConfig(target))
	shell.RunCommand("admin", "seal", "--all", "--wait")
	pauseFault.inject(c, target)
	ctx, cancel := context.WithCancel(b.Context())
	var operator sync.WaitGroup
	defer operator.Wait()
	defer cancel()
	operator.Go(func() {
		for ; ctx.Err() == nil; wakeup.Sleep(ctx, 2*time.Second) {
			// The byte counts below show whether these took effect.
			_, _ = shell.TryCommand("admin", "compact", "--all", "--purge-trash")
			_, _ = shell.TryCommand("admin", "scrub", "--all")
		}
	})
	generator.startLoad("new volumes", 500, 0, baselineDuration)()
	start := time.Now()
	generator.reportPeakRate()
	require.NoError(b, c.SignalProcess(target.Name, syscall.SIGCONT))
	for unit, metric := range map[string]string{"scrub-MB/s": "haystore_scrub_bytes_total", "rewrite-MB/s": "haystore_job_written_bytes_total"} {
		b.ReportMetric(c.sumMetric(metric)/1e6/(baselineDuration+time.Since(start)).Seconds(), unit)
	}
}

func (c benchCluster) findLeader(site cluster.Site) clusterfile.Process {
	status, err := admin.NewClient(c.GetDescription()).GetStatus(c.b.Context())
	require.NoError(c.b, err)
	members := c.Sites[site].Directory
	return members[slices.IndexFunc(members, func(member clusterfile.Process) bool { return member.Name == status.Sites[site].Directory.Leader })]
}

func BenchmarkLeaderFault(b *testing.B) {
	for _, fault := range []processFault{pauseFault, killFault} {
		b.Run(fault.name, func(b *testing.B) {
			getPeakRate(b)
			c := startBenchCluster(b, fault.binary)
			leader := c.findLeader(cluster.SiteA)
			start := measureFault(c.newGenerator(newMixConfig()), getFaultDuration(10*time.Second), func() { fault.inject(c, leader) })
			c.reportFalseAlarms(start)
		})
	}
}

// newReadConfig returns the reads of the production mix.
func newReadConfig(excluded ...clusterfile.Process) bench.Config {
	config := newMixConfig(excluded...)
	config.Mode = bench.ModeRead
	return config
}

// BenchmarkDirectoryOutage reads through one site while its whole directory is dead. Few bytes on the link show that
// its own stores answer.
func BenchmarkDirectoryOutage(b *testing.B) {
	rate := normalLoad * getPeakRate(b) / 2
	c := startBenchCluster(b, harness.ReleaseBuild)
	generator := c.newGenerator(newReadConfig(c.Sites[1].Nodes...))
	linkBytes, duration := c.getLinkBytes(), getFaultDuration(5*time.Minute)
	c.KillProcesses(c.Sites[0].Directory...)
	summary := generator.startLoad("outage", rate, 0, duration)()
	b.ReportMetric(float64(summary.MissCount), "failed-reads")
	b.ReportMetric(float64(summary.Classes[bench.ImageRead].P99), "read-p99-ms")
	b.ReportMetric(100*(c.getLinkBytes()-linkBytes)/(summary.ByteRate*duration.Seconds()), "link-%-of-read-bytes")
}

// measureSlowest returns how long the slowest of nodes takes to return from wait, which runs for all at once.
func measureSlowest(nodes []clusterfile.Process, wait func(url string)) time.Duration {
	start := time.Now()
	var waits sync.WaitGroup
	for _, node := range nodes {
		waits.Go(func() { wait(node.URL) })
	}
	waits.Wait()
	return time.Since(start)
}

// BenchmarkDarkSite cuts the link for longer than a lease, and kills one more process of the site that takes all reads.
func BenchmarkDarkSite(b *testing.B) {
	for _, targetKind := range []string{"store", "leader"} {
		b.Run(targetKind, func(b *testing.B) {
			// The surviving site has half of the nodes, but on one machine it inherits all their cores.
			rate := normalLoad * getPeakRate(b)
			c := startBenchCluster(b, harness.ReleaseBuild)
			target, gateways := c.Sites[0].Nodes[0], c.Sites[0].Nodes[1:]
			config := newReadConfig(append(slices.Clone(c.Sites[1].Nodes), target)...)
			if targetKind == "leader" {
				target = c.findLeader(cluster.SiteA)
			}
			generator := c.newGenerator(config)
			wait := generator.startLoad("dark", rate, 0, getFaultDuration(50*time.Second))
			c.SetLinkCut([2]bool{true, true})
			c.KillProcesses(target)
			refusalTime := measureSlowest(gateways, func(url string) {
				if upload := c.TryUpload(url, 100_000); upload.Reply.Status != http.StatusServiceUnavailable {
					b.Errorf("expected status 503 for %s", upload)
				}
			})
			b.ReportMetric(refusalTime.Seconds(), "s-to-refuse")
			b.ReportMetric(float64(wait().MissCount), "failed-reads")
			_, err := generator.ReadBack(b.Context())
			require.NoError(b, err)
			c.SetLinkCut([2]bool{})
			resumeTime := measureSlowest(slices.Concat(gateways, c.Sites[1].Nodes), func(url string) { c.UploadObject(url, 100_000) })
			b.ReportMetric(resumeTime.Seconds(), "s-to-resume")
		})
	}
}

// measureVisibility returns the time from the call until every one of nodes has answered 404 for upload.
func (c benchCluster) measureVisibility(upload history.Event, nodes []clusterfile.Process) time.Duration {
	return measureSlowest(nodes, func(url string) {
		for start := time.Now(); time.Since(start) < harness.ConvergenceTimeout; time.Sleep(50 * time.Millisecond) {
			if c.Client.GetObject(url, upload).Reply.Status == http.StatusNotFound {
				return
			}
		}
	})
}

// BenchmarkDeleteVisibility deletes objects that every gateway has read often enough to cache them.
func BenchmarkDeleteVisibility(b *testing.B) {
	const objectCount, concurrency = 100, 5
	rate := normalLoad * getPeakRate(b)
	c := startBenchCluster(b, harness.ReleaseBuild)
	wait := c.newGenerator(newMixConfig()).startLoad("background", rate, 0, 25*time.Second)
	nodes, delays := c.ListNodes(), make([]time.Duration, objectCount)
	var deleters sync.WaitGroup
	for first := range concurrency {
		deleters.Go(func() {
			for index := first; index < objectCount; index += concurrency {
				upload := c.UploadObject(nodes[rand.IntN(len(nodes))].URL, 10_000)
				for range 3 {
					measureSlowest(nodes, func(url string) { c.Client.GetObject(url, upload) })
				}
				c.DeleteObject(nodes[rand.IntN(len(nodes))].URL, upload)
				delays[index] = c.measureVisibility(upload, nodes)
			}
		})
	}
	deleters.Wait()
	wait()
	slices.SortFunc(delays, cmp.Compare)
	b.ReportMetric(delays[objectCount/2].Seconds(), "p50-s")
	b.ReportMetric(delays[objectCount*99/100-1].Seconds(), "p99-s")
	b.ReportMetric(delays[objectCount-1].Seconds(), "max-s")
}

// BenchmarkDeleteVisibilityAtHolder deletes an object while its holder is paused, cut off from every process, or both.
// It reports when the holder last served the object, counted from the acknowledgement. Reads queue during a pause.
func BenchmarkDeleteVisibilityAtHolder(b *testing.B) {
	for _, fault := range []struct {
		name     string
		pause    time.Duration
		isCutOff bool
	}{
		{"cut-off", 0, true},
		{"paused-20s", 20 * time.Second, false},
		{"paused-60s", time.Minute, false},
		{"paused-20s-and-cut-off", 20 * time.Second, true},
		{"paused-60s-and-cut-off", time.Minute, true},
	} {
		b.Run(fault.name, func(b *testing.B) {
			c := startBenchCluster(b, harness.DelaysBuild)
			holder := c.Sites[0].Nodes[0]
			upload := c.UploadObject(holder.URL, 10_000)
			require.Equal(b, http.StatusOK, c.Client.GetObject(holder.URL, upload).Reply.Status)
			if fault.isCutOff {
				c.SeparateProcess(holder, c.ListProcesses()...)
				time.Sleep(2 * faults.PollInterval)
			}
			require.NoError(b, c.SignalProcess(holder.Name, syscall.SIGSTOP))
			c.DeleteObject(c.Sites[1].Nodes[0].URL, upload)
			start := time.Now()
			var reads sync.WaitGroup
			reads.Go(func() {
				time.Sleep(fault.pause)
				assert.NoError(b, c.SignalProcess(holder.Name, syscall.SIGCONT))
			})
			for ; time.Since(start) < 70*time.Second; time.Sleep(100 * time.Millisecond) {
				reads.Go(func() { c.Client.GetObject(holder.URL, upload) })
			}
			reads.Wait()
			var servedTime time.Duration
			for _, event := range c.GetEvents() {
				if event.Reply.Status == http.StatusOK {
					servedTime = max(servedTime, event.End.Sub(start))
				}
			}
			b.ReportMetric(servedTime.Seconds(), "s-served")
		})
	}
}
