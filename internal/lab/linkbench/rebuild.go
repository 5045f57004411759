package linkbench

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetlink"
)

var rebuiltBytesPattern = regexp.MustCompile(`source_bytes_total\{\w+="other_site"\} (\S+)`)

// startRebuild stores more than the link carries in duration, and then gives all nodes of site b empty disks.
func (r *run) startRebuild(ctx context.Context, conditions packetlink.Conditions, duration time.Duration) error {
	r.link.SetConditions(packetlink.Conditions{RoundTrip: conditions.RoundTrip})
	nodes := r.cluster.Nodes[cluster.SiteA]
	var uploads errgroup.Group
	uploads.SetLimit(4 * len(nodes))
	for index := range int(float64(conditions.Bandwidth)/8*(duration+3*warmUp).Seconds()) / maxImageSize {
		uploads.Go(func() error {
			// Both volume pools of each gateway get the same amount.
			return r.cluster.UploadWithRetries(ctx, cluster.SiteA, nodes[index/2%len(nodes)], getRandomBytes()[:maxImageSize+index%2])
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	r.link.SetConditions(conditions)
	return r.cluster.ReplaceDisks(ctx, cluster.SiteB)
}

// countRebuiltBytes returns what the jobs of site b have read across the link.
func (r *run) countRebuiltBytes(ctx context.Context) (total float64) {
	for _, node := range r.cluster.Nodes[cluster.SiteB] {
		metrics, _ := r.cluster.SendRequest(ctx, cluster.SiteB, http.MethodGet, node.URL+"/metrics", nil) // a failure counts as no bytes
		if match := rebuiltBytesPattern.FindSubmatch(metrics); match != nil {
			byteCount, _ := strconv.ParseFloat(string(match[1]), 64)
			total += byteCount
		}
	}
	return total
}
