package linkbench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/devcluster/packetlink"
)

const (
	// preloadGatewayCount gateways write the initial data, so that their volumes are not tiny.
	preloadGatewayCount = 4
	preloadConcurrency  = 16
)

// siteDialer is a target whose connections start in the network namespace of their server.
type siteDialer struct {
	*bench.HaystoreTarget
	link *packetlink.Link
}

func (d siteDialer) Dial(address string) (net.Conn, error) {
	site := cluster.SiteA
	if slices.Contains(d.GetSites()[cluster.SiteB], "http://"+address) {
		site = cluster.SiteB
	}
	return d.link.Dial(context.Background(), site, address)
}

// preloadData stores old data in stripes and new data in replicas, and deletes a quarter of the objects of each.
func (d *drill) preloadData(ctx context.Context) (err error) {
	sites := make([]clusterfile.Site, len(d.cluster.Nodes))
	for site, nodes := range d.cluster.Nodes {
		for _, node := range nodes {
			sites[site].Nodes, d.urls = append(sites[site].Nodes, clusterfile.Process{URL: node.URL}), append(d.urls, node.URL)
		}
	}
	config := bench.DefaultConfig()
	config.Route, config.PreloadCount, config.Concurrency = bench.RouteAny, 1, preloadConcurrency
	if d.generator, err = bench.NewGenerator(ctx, config, siteDialer{bench.NewHaystoreTarget(sites, d.cluster.Tokens[cluster.SiteA]), d.link}, nil); err != nil {
		return err
	}
	d.selectGateways(d.cluster.ListURLs(cluster.SiteA)[:preloadGatewayCount])
	d.generator.SetReadsPerUpload(0)
	if err := d.uploadUntil(ctx, int64(d.dataSize)*2/3); err != nil {
		return err
	}
	for _, operation := range []string{"seal", "convert"} {
		if _, err := d.cluster.RunAdminCommand(cluster.SiteA, "admin", operation, "--all", "--wait", "--only-site=a"); err != nil {
			return err
		}
	}
	err = d.uploadUntil(ctx, int64(d.dataSize))
	d.generator.SetReadsPerUpload(config.ReadsPerUpload)
	return err
}

func (d *drill) selectGateways(urls []string) {
	d.generator.ExcludeGateways(slices.DeleteFunc(slices.Clone(d.urls), func(url string) bool { return slices.Contains(urls, url) }))
}

func (d *drill) uploadUntil(ctx context.Context, liveBytes int64) error {
	for d.generator.TrackLiveBytes()() < liveBytes {
		if _, err := d.sendLoad(ctx, 0, 500*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// sendLoad fails on a wrong answer.
func (d *drill) sendLoad(ctx context.Context, requestsPerSecond float64, duration time.Duration) (*bench.Result, error) {
	d.generator.SetWindow(0, duration)
	result, err := d.generator.Run(ctx, requestsPerSecond)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return result, result.CheckAnswers()
}

func describeLoad(result *bench.Result) string {
	summary := result.ComputeSummary()
	reads, uploads := summary.Classes[bench.ImageRead], summary.Classes[bench.ImageUpload]
	return fmt.Sprintf("image read p99 %s ms; image upload p50 %s, p99 %s ms; %d of %d reads and %d of %d uploads of images failed; errors %v",
		reads.P99, uploads.P50, uploads.P99, reads.MissCount, reads.Count, uploads.MissCount, uploads.Count, result.ErrorCounts)
}
