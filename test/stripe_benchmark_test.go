package test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// noRepair keeps a dead holder's fragments missing.
const noRepair = "directory.detector.repair_grace=1h"

// listOtherNodes returns the nodes of both sites but excluded.
func (c benchCluster) listOtherNodes(excluded ...clusterfile.Process) []clusterfile.Process {
	return slices.DeleteFunc(c.ListNodes(), func(node clusterfile.Process) bool { return slices.Contains(harness.ListURLs(excluded), node.URL) })
}

type degradedCounters struct{ degradedReads, decodes, decodeBytes, linkBytes float64 }

func (c benchCluster) readDegradedCounters() degradedCounters {
	const sourceReads = "haystore_gateway_source_reads_total"
	return degradedCounters{
		c.sumMetric(sourceReads, "remote", "decode"), c.sumMetric(sourceReads, "decode"),
		c.sumMetric("haystore_decode_read_bytes_total"), c.getLinkBytes(),
	}
}

// BenchmarkDegradedRead reads converted volumes through one site while one of its nodes is dead, on each degraded path.
// Every disk read counts: it takes the time of a hard disk's seek, and no cache answers it.
func BenchmarkDegradedRead(b *testing.B) {
	const seekTime, rate = 7 * time.Millisecond, 300
	for _, path := range []string{reader.DegradedRemote, reader.DegradedDecode} {
		b.Run(path, func(b *testing.B) {
			c := startBenchCluster(b, harness.FaultsBuild, "gateway.reader.degraded_read="+path, noRepair, harness.NoCache, "store.cache_size=0", "directory.convert_min_size=1MiB")
			target := c.Sites[0].Nodes[1]
			config := newReadConfig(append(slices.Clone(c.Sites[1].Nodes), target)...)
			config.Keys, config.PreloadCount = bench.KeysUniform, 1500
			generator := c.newGenerator(config)
			c.GetShell().ConvertAll()
			for _, node := range c.ListNodes() {
				c.UpdatePlan(node, func(plan *faults.Plan) { plan.DiskDelay = seekTime })
			}
			healthy := generator.runBaseline(rate, baselineDuration)
			c.KillProcesses(target)
			generator.startLoad("transition", rate, 0, 2*time.Second)()

			before := c.readDegradedCounters()
			degraded := generator.startLoad("degraded", rate, 0, 15*time.Second)()
			after := c.readDegradedCounters()
			readCount := after.degradedReads - before.degradedReads
			b.ReportMetric(readCount, "degraded-reads")
			b.ReportMetric((after.decodes-before.decodes)/readCount, "decodes/degraded")
			b.ReportMetric((after.decodeBytes-before.decodeBytes)/readCount/1e3, "decode-KB/degraded")
			b.ReportMetric((after.linkBytes-before.linkBytes)/readCount/1e3, "link-KB/degraded")
			b.ReportMetric(degraded.ByteRate/degraded.Goodput/1e3, "KB/read")
			b.ReportMetric(degraded.ServerMicrosecondsPerRequest, "server-µs/read")
			b.ReportMetric(float64(degraded.MissCount), "failed-reads")
			b.ReportMetric(float64(healthy.Classes[bench.ImageRead].P99), "healthy-p99-ms")
			b.ReportMetric(float64(degraded.Classes[bench.ImageRead].P99), "p99-ms")
		})
	}
}

// BenchmarkConversion fills one volume of 1 GiB and converts it in both sites. It then reads every object with the
// other site dark and two holders dead.
func BenchmarkConversion(b *testing.B) {
	c := startBenchCluster(b, harness.ReleaseBuild, noRepair, harness.NoCache)
	gateway := c.Sites[0].Nodes[0]
	config := newReadConfig(c.listOtherNodes(gateway)...)
	config.ClipFraction, config.PreloadCount = 0, 6700
	generator := c.newGenerator(config)

	linkBytes := c.getLinkBytes()
	c.GetShell().ConvertAll()
	b.ReportMetric((c.getLinkBytes()-linkBytes)/1e6, "link-MB")
	c.WaitUntilRedundant()
	var storedBytes int64
	for _, node := range c.ListNodes() {
		paths, err := harness.ListFiles(node)
		require.NoError(b, err)
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				storedBytes += info.Size()
			}
		}
	}
	b.ReportMetric(float64(storedBytes)/float64(generator.GetLiveBytes()), "stored/live")
	b.ReportMetric(float64(generator.GetLiveBytes())/(1<<20), "live-MiB")

	c.SetLinkCut([2]bool{true, true})
	c.KillProcesses(append(c.ListSiteProcesses(1), c.Sites[0].Nodes[1:3]...)...)
	objectCount, err := generator.ReadBack(b.Context())
	require.NoError(b, err)
	b.ReportMetric(float64(objectCount), "objects-read")
}
