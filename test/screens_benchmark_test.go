package test

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/test/harness"
)

const imagesPerScreen, screenImageSize, screenImageCount = 20, 100_000, 2000

// BenchmarkScreensInDarkSite loads screens of 20 images through each front end, at 70% of one site's capacity, while the
// nearest site stops and its packets are dropped.
func BenchmarkScreensInDarkSite(b *testing.B) {
	harness.RunInNetworkNamespace(b, func(network harness.Network) {
		for _, frontEnd := range []string{"client", "haproxy", "nginx"} {
			b.Run(frontEnd, func(b *testing.B) { measureScreensInDarkSite(b, network, frontEnd) })
		}
	})
}

// measureImageCapacity returns the reads per second of a closed loop through urls, or else -load.peak.
func (c benchCluster) measureImageCapacity(urls []string) float64 {
	if *peakFlag > 0 {
		return *peakFlag
	}
	config := newMixConfig()
	config.Mode, config.Keys, config.ObjectSize, config.PreloadCount = bench.ModeRead, bench.KeysUniform, screenImageSize, screenImageCount
	var site clusterfile.Site
	for _, url := range urls {
		site.Nodes = append(site.Nodes, clusterfile.Process{URL: url})
	}
	generator, err := bench.NewGenerator(c.b.Context(), config, bench.NewHaystoreTarget([]clusterfile.Site{site}, c.GetDescription().Token), nil)
	require.NoError(c.b, err)
	defer generator.Close()
	return loadGenerator{generator, c.b}.startLoad("capacity", 0, time.Second, baselineDuration)().Goodput
}

func measureScreensInDarkSite(b *testing.B, network harness.Network, frontEnd string) {
	lab := harness.LabBuild.GetExecutable(b)
	c := benchCluster{harness.StartCluster(b, harness.Options{NodesPerSite: 3, Settings: []string{"store.cache_size=64MiB"}}), b}
	c.pinNodes()
	nearest, other := c.Sites[cluster.SiteA].Nodes, c.Sites[cluster.SiteB].Nodes
	urls, arguments := harness.ListURLs(nearest), []string{"screens", "--fallback-url", strings.Join(harness.ListURLs(other), ",")}
	if fileName, isBalancer := harness.BalancerFiles[frontEnd]; isBalancer {
		urls, arguments = []string{harness.StartBalancer(b, c.ListNodes(), frontEnd, fileName)}, []string{"screens", "--plain"}
	}
	screenRate := normalLoad * c.measureImageCapacity(urls) / imagesPerScreen
	command := exec.CommandContext(b.Context(), lab, append(arguments,
		"--url", strings.Join(urls, ","), "--token", c.GetDescription().Token, fmt.Sprint("--rate=", screenRate),
		fmt.Sprint("--duration=", 2*baselineDuration), fmt.Sprint("--size=", screenImageSize), fmt.Sprint("--images=", screenImageCount))...)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	command.Stderr = b.Output()
	require.NoError(b, command.Start())
	lines := bufio.NewScanner(output)
	require.True(b, lines.Scan(), "expected the column names, which precede the load")
	time.Sleep(time.Until(time.Now().Add(baselineDuration).Truncate(time.Second)))
	darkUnix := time.Now().Unix()
	require.NoError(b, network.DropReplies(b, nearest...))
	for _, process := range c.ListSiteProcesses(cluster.SiteA) {
		require.NoError(b, c.SignalProcess(process.Name, syscall.SIGSTOP))
	}

	var failedScreenCount, longestWait, laterLongestWait int64
	for lines.Scan() {
		var unixTime, screenCount, failureCount, medianWait, maxWait int64
		_, err := fmt.Sscan(lines.Text(), &unixTime, &screenCount, &failureCount, &medianWait, &maxWait)
		require.NoError(b, err)
		b.Logf("%+d s: %s", unixTime-darkUnix, lines.Text())
		failedScreenCount, longestWait = failedScreenCount+failureCount, max(longestWait, maxWait)
		if unixTime >= darkUnix+2 {
			laterLongestWait = max(laterLongestWait, maxWait)
		}
	}
	require.NoError(b, command.Wait())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(screenRate, "screens/s")
	b.ReportMetric(float64(failedScreenCount), "failed-screens")
	b.ReportMetric(float64(longestWait), "max-ms")
	b.ReportMetric(float64(laterLongestWait), "max-ms-after-2-s")
}
