package test

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/test/harness"
)

// newLongRunConfig has as many uploads as the production mix, but small ones, so that a long run fits on a disk.
func newLongRunConfig(excluded ...clusterfile.Process) bench.Config {
	config := newMixConfig(excluded...)
	config.ObjectSize = 2 * units.KiB
	return config
}

func (c benchCluster) pauseProcess(target clusterfile.Process, duration time.Duration) {
	require.NoError(c.b, c.SignalProcess(target.Name, syscall.SIGSTOP))
	time.Sleep(duration)
	require.NoError(c.b, c.SignalProcess(target.Name, syscall.SIGCONT))
}

// BenchmarkFlappingStore pauses a store every other 10 s.
func BenchmarkFlappingStore(b *testing.B) {
	const period = 10 * time.Second
	rate, duration := normalLoad*getPeakRate(b), getFaultDuration(10*time.Minute)
	c := startBenchCluster(b, harness.ReleaseBuild)
	target := c.Sites[0].Nodes[1]
	wait := c.newGenerator(newLongRunConfig(target)).startLoad("flapping", rate, 0, duration)
	start := time.Now()
	for ; time.Since(start) < duration; time.Sleep(period) {
		c.pauseProcess(target, period)
	}
	b.ReportMetric(float64(wait().MissCount), "failed-requests")
	c.reportLogEvents(start, "node="+target.Name+" .*health=healthy", "readmissions")
}

// BenchmarkNoise runs healthy stores with a jittery link and a sub-second pause of a random process about every
// second. For 10 s of each minute it adds a closed loop of reads that saturates the nodes' cores.
func BenchmarkNoise(b *testing.B) {
	rate, duration := normalLoad*getPeakRate(b), getFaultDuration(30*time.Minute)
	c := startBenchCluster(b, harness.ReleaseBuild)
	c.UpdateLink(func(conditions *link.Conditions) { conditions.Jitter = 20 * time.Millisecond })
	burstConfig := newReadConfig()
	burstConfig.Concurrency, burstConfig.PreloadCount, burstConfig.ObjectSize = 2000, 200, 150*units.KiB
	bursts := c.newGenerator(burstConfig)
	wait := c.newGenerator(newLongRunConfig()).startLoad("noise", rate, 0, duration)
	start, processes, random := time.Now(), c.ListProcesses(), rand.New(rand.NewPCG(*harness.SeedFlag, 0))
	for time.Since(start) < duration {
		waitForBurst := bursts.startLoad("burst", 0, 0, 10*time.Second)
		for minute := time.Now(); time.Since(minute) < time.Minute; time.Sleep(500 * time.Millisecond) {
			c.pauseProcess(processes[random.IntN(len(processes))], time.Duration(random.Int64N(int64(time.Second))))
		}
		waitForBurst()
	}
	b.ReportMetric(float64(wait().MissCount), "failed-requests")
	c.reportFalseAlarms(start)
}
