package test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/test/harness"
)

// BenchmarkOverloadAtCapacity measures the capacity with a closed loop, offers three times as much for 15 s, and then
// returns to normal load. In the variant "retries", every client repeats a failed request at once, up to five times.
// In "timeouts", all requests are reads of images, and those of the burst are abandoned after 500 ms, as by the shipped balancers.
// In "closed", the burst comes from 8,000 clients that each send their next request as soon as they have any answer.
func BenchmarkOverloadAtCapacity(b *testing.B) {
	b.Run("once", func(b *testing.B) { measureOverloadAtCapacity(b, 3, 0, 0) })
	b.Run("retries", func(b *testing.B) { measureOverloadAtCapacity(b, 3, 5, 0) })
	b.Run("timeouts", func(b *testing.B) { measureOverloadAtCapacity(b, 3, 0, 500*time.Millisecond) })
	b.Run("closed", func(b *testing.B) { measureOverloadAtCapacity(b, 0, 0, 0) })
}

// measureOverloadAtCapacity takes the burst's rate as a multiple of the capacity, or 0 for a closed loop.
func measureOverloadAtCapacity(b *testing.B, burstLoad float64, retryCount int, burstTimeout time.Duration) {
	const burstDuration, recoveryTime = 15 * time.Second, 10 * time.Second
	config := newMixConfig()
	config.Concurrency, config.PreloadCount, config.RetryCount = 256, 300, retryCount
	if burstTimeout > 0 {
		config.Mode, config.ClipFraction = bench.ModeRead, 0
	}
	c := startBenchCluster(b, harness.ReleaseBuild)
	normal, excessive := c.newGenerator(config), c.newGenerator(config)
	capacity := excessive.startLoad("closed loop", 0, baselineDuration, baselineDuration)()
	healthy := normal.startLoad("healthy", normalLoad*capacity.Goodput, time.Second, baselineDuration)()

	start, initialRefusalCount := time.Now(), c.sumMetric("haystore_gateway_requests_total", "503")
	excessive.SetClients(8000, cmp.Or(burstTimeout, config.Timeout))
	waitForBurst := excessive.startLoad("burst", burstLoad*capacity.Goodput, 0, burstDuration)
	time.Sleep(burstDuration)
	waitForRecovery := normal.startLoad("afterwards", normalLoad*capacity.Goodput, recoveryTime, baselineDuration)
	burst, recovered := waitForBurst(), waitForRecovery()
	refusalCount := c.sumMetric("haystore_gateway_requests_total", "503") - initialRefusalCount
	// The capacity drifts with the machine's speed and the share of the objects that are cached.
	excessive.SetClients(config.Concurrency, config.Timeout)
	finalCapacity := excessive.startLoad("final closed loop", 0, time.Second, baselineDuration)()

	b.ReportMetric(capacity.Goodput, "capacity-before")
	b.ReportMetric(finalCapacity.Goodput, "capacity-afterwards")
	b.ReportMetric(200*burst.Goodput/(capacity.Goodput+finalCapacity.Goodput), "goodput-%")
	b.ReportMetric(refusalCount/burstDuration.Seconds()/burst.Goodput, "refusals/success")
	// Refusing mostly the expensive requests would raise the count of answers, but lower their mean size.
	b.ReportMetric(100*burst.ByteRate/burst.Goodput/(capacity.ByteRate/capacity.Goodput), "mean-size-%")
	b.ReportMetric(float64(recovered.MissCount), "failed-afterwards")
	b.ReportMetric(float64(healthy.Classes[bench.ImageRead].P99), "read-p99-ms-before")
	b.ReportMetric(float64(recovered.Classes[bench.ImageRead].P99), "read-p99-ms-afterwards")
	b.ReportMetric(slices.Max(c.listPeakMemoryKiB())/1024, "max-node-MiB")
	c.reportFalseAlarms(start)
}
