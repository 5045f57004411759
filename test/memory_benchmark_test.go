package test

import (
	"slices"
	"testing"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/test/harness"
)

// BenchmarkMemoryLimit fills all memory budgets together: transfers of the largest needles, degraded reads, repairs and
// thousands of connections. It reports the largest node's peak after each phase, against memory_limit.
func BenchmarkMemoryLimit(b *testing.B) {
	for _, limit := range []units.Bytes{256 * units.MiB, 384 * units.MiB, 512 * units.MiB, units.GiB} {
		b.Run(limit.String(), func(b *testing.B) { measurePeakMemory(b, limit) })
	}
}

func measurePeakMemory(b *testing.B, limit units.Bytes) {
	c := startBenchCluster(b, harness.ReleaseBuild, "memory_limit="+limit.String(), "store.cache_size=64GiB",
		"directory.detector.down_after=2s", "directory.detector.repair_grace=6s")
	reportPeak := func(phase string) {
		b.ReportMetric(100*slices.Max(c.listPeakMemoryKiB())/float64(limit/units.KiB), phase+"-%")
	}
	lost := c.Sites[0].Nodes[6:]
	config := newMixConfig(slices.Concat(lost, c.Sites[1].Nodes)...)
	config.Keys, config.PreloadCount = bench.KeysUniform, 100
	mix := c.newGenerator(config)
	config.ObjectSize, config.PreloadCount, config.DeletesPerUpload, config.RangeFraction = 16_000_000, 24, 0, 0
	clips := c.newGenerator(config)
	reportPeak("uploads")
	c.GetShell().ConvertAll()
	reportPeak("conversions")

	c.KillProcesses(lost...)
	clips.SetClients(100, config.Timeout)
	clips.startLoad("degraded", 0, 0, baselineDuration)()
	reportPeak("degraded")

	mix.SetClients(4000, config.Timeout)
	waitForMix := mix.startLoad("mix", 0, 0, baselineDuration)
	b.ReportMetric((clips.startLoad("clips", 0, 0, baselineDuration)().ByteRate+waitForMix().ByteRate)/1e6, "MB/s")
	reportPeak("all")
}
