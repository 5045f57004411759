package linkbench

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/devcluster/packetcluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetlink"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	drillRackCount = 8
	drillTimeout   = 30 * time.Minute
	// uploadMargin is added to the round trip for the limit of an image upload.
	uploadMargin       = 50 * time.Millisecond
	baselineDuration   = 10 * time.Second
	recoveryWindow     = 2 * time.Second
	statusPollInterval = 500 * time.Millisecond
)

// drillAssignments scale the volumes and the repair delay down to the data.
var drillAssignments = []string{"directory.volume_size=32MiB", "directory.convert_min_size=4MiB", "directory.detector.repair_grace=10s"}

// drill destroys site b, and rebuilds it while site a serves the mix.
type drill struct {
	*run
	drillOptions
	generator *bench.Generator
	// urls are those of all nodes before the loss.
	urls []string
	// uploadOverhead is the link bytes of each uploaded byte before the loss.
	uploadOverhead float64
}

func (o drillOptions) getConditions() packetlink.Conditions {
	return packetlink.Conditions{RoundTrip: o.roundTrip, LossPercent: o.lossPercent, Bandwidth: o.bandwidth}
}

func runDrill(ctx context.Context, o drillOptions) error {
	ctx, cancel := context.WithTimeout(ctx, drillTimeout)
	defer cancel()
	deployment := packetcluster.Options{
		Executable: o.executable, NodesPerSite: o.nodesPerSite, RackCount: drillRackCount, Assignments: o.assignments, DirectoryAssignments: drillAssignments,
	}
	_, err := runOnNewCluster(ctx, packetlink.Conditions{}, deployment, o.logDirectory, func(r *run) error {
		d := &drill{run: r, drillOptions: o}
		for _, runStep := range []func(context.Context) error{d.preloadData, d.measureBaseline, d.measureRebuild, d.verifySubstitute} {
			if err := runStep(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func (d *drill) countLinkBytes() float64 { return float64(d.link.GetCounters()[cluster.SiteA].Bytes) }

func (d *drill) measureBaseline(ctx context.Context) error {
	d.link.SetConditions(d.getConditions())
	if _, err := d.sendLoad(ctx, d.requestsPerSecond, 2*warmUp); err != nil {
		return err
	}
	startBytes := d.countLinkBytes()
	result, err := d.sendLoad(ctx, d.requestsPerSecond, baselineDuration)
	if err != nil {
		return err
	}
	_, uploadedBytes := result.CountUploads()
	d.uploadOverhead = (d.countLinkBytes() - startBytes) / float64(uploadedBytes)
	fmt.Printf("before the loss: %s\n", describeLoad(result))
	return nil
}

func (d *drill) measureRebuild(ctx context.Context) error {
	getOldBytes, startCounters := d.generator.TrackLiveBytes(), d.link.GetCounters()[cluster.SiteA]
	if err := d.cluster.DestroySite(cluster.SiteB); err != nil {
		return err
	}
	startedAt := time.Now()
	if err := d.cluster.StartSite(cluster.SiteB, d.substituteNodeCount); err != nil {
		return err
	}
	var copying copyResult
	tasks, ctx := errgroup.WithContext(ctx)
	hasStarted := make(chan struct{})
	tasks.Go(func() (err error) {
		copying, err = d.watchCopying(ctx, hasStarted)
		return err
	})
	tasks.Go(func() error { return d.measureLoad(ctx, startedAt, hasStarted, tasks) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	oldBytes, counters := float64(getOldBytes()), d.link.GetCounters()[cluster.SiteA]
	counters.Packets, counters.LatePackets = counters.Packets-startCounters.Packets, counters.LatePackets-startCounters.LatePackets
	fmt.Printf("resync: %.0f MB live at its end in %.1f s, %.0f Mbit/s; %.3f bytes read across the link for each; %d stripes; %.1f%% of the packets late\n",
		oldBytes/1e6, copying.duration.Seconds(), 8*oldBytes/1e6/copying.duration.Seconds(), d.countRebuiltBytes(context.WithoutCancel(ctx))/oldBytes,
		copying.stripeCount, 100*float64(counters.LatePackets)/float64(counters.Packets))
	return nil
}

// measureLoad sends the mix from the substitute's start until d.duration after the start of the copying.
func (d *drill) measureLoad(ctx context.Context, startedAt time.Time, hasCopyingStarted <-chan struct{}, tasks *errgroup.Group) error {
	for hasRecovered, isCopying := false, false; !hasRecovered || !isCopying; {
		elapsed := time.Since(startedAt)
		result, err := d.sendLoad(ctx, d.requestsPerSecond, recoveryWindow)
		if err != nil {
			return err
		}
		uploads := result.ComputeSummary().Classes[bench.ImageUpload]
		if !hasRecovered && uploads.Count > 0 && uploads.P99 <= bench.Milliseconds((d.roundTrip+uploadMargin).Milliseconds()) {
			hasRecovered = true
			fmt.Printf("uploads are within their limit %.1f s after the start of the substitute\n", elapsed.Seconds())
		}
		select {
		case <-hasCopyingStarted:
			isCopying = true
		default:
		}
	}
	if d.hasFaults {
		tasks.Go(func() error { return d.injectFaults(ctx) })
	}
	startBytes, start := d.countLinkBytes(), time.Now()
	result, err := d.sendLoad(ctx, d.requestsPerSecond, d.duration)
	if err != nil {
		return err
	}
	_, uploadedBytes := result.CountUploads()
	copyBitsPerSecond := 8 * (d.countLinkBytes() - startBytes - d.uploadOverhead*float64(uploadedBytes)) / time.Since(start).Seconds()
	fmt.Printf("during the resync: %s; the link carries %.0f Mbit/s besides uploads, with a budget of %s\n", describeLoad(result), copyBitsPerSecond/1e6, d.budget)
	return nil
}

type copyResult struct {
	duration    time.Duration
	stripeCount int64
}

// watchCopying sets the budget, closes hasStarted at the first job, and returns once site b can read every volume.
func (d *drill) watchCopying(ctx context.Context, hasStarted chan<- struct{}) (copyResult, error) {
	_, err := d.waitForStatus(ctx, cluster.SiteB, func(site admin.Site) bool {
		if d.budget == 0 {
			return true
		}
		_, err := d.cluster.RunAdminCommand(cluster.SiteB, "admin", "limit-resync", "--link-budget", d.budget.String())
		return err == nil
	})
	if err == nil {
		_, err = d.waitForStatus(ctx, cluster.SiteB, func(admin.Site) bool { return d.countRebuiltBytes(ctx) > 0 })
	}
	if err != nil {
		return copyResult{}, err
	}
	close(hasStarted)
	start := time.Now().Add(-statusPollInterval)
	site, err := d.waitForStatus(ctx, cluster.SiteB, func(site admin.Site) bool { return site.Volumes.Unreadable == 0 && !site.Volumes.IsCounting })
	return copyResult{time.Since(start), site.Volumes.Striped}, err
}

// waitForStatus polls the nodes of site until its leader reports a status that isExpected accepts.
func (d *drill) waitForStatus(ctx context.Context, site cluster.Site, isExpected func(admin.Site) bool) (admin.Site, error) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, statusPollInterval) {
		var status admin.Status
		output, err := d.cluster.RunAdminCommand(site, "status", "--json")
		if err == nil && json.Unmarshal(output, &status) == nil && status.Sites[site].Error == "" && isExpected(status.Sites[site]) {
			return status.Sites[site], nil
		}
	}
	return admin.Site{}, context.Cause(ctx)
}

func (d *drill) verifySubstitute(ctx context.Context) error {
	if err := d.cluster.DestroySite(cluster.SiteA); err != nil {
		return err
	}
	d.selectGateways(d.cluster.ListURLs(cluster.SiteB))
	count, err := d.generator.ReadBack(ctx)
	if err != nil {
		return fmt.Errorf("read from the substitute alone: %w", err)
	}
	fmt.Printf("no wrong answer; the substitute alone answers rightly for all %d objects\n", count)
	return nil
}
