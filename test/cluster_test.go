package test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/internal/devcluster"
	"github.com/mipic/haystore/internal/devcluster/link"
	"github.com/mipic/haystore/internal/history"
	"github.com/mipic/haystore/internal/units"
	"github.com/mipic/haystore/test/faults"
)

// clusterOptions are what tests vary. The zero value is the released binary with three nodes per site.
type clusterOptions struct {
	build        *build
	nodesPerSite int
	volumeSize   units.Bytes
	settings     []string
	// basePort replaces the reserved ports.
	basePort int
	// prepare may fill the cluster's directory before the start.
	prepare func(directory string)
}

// testCluster is a local cluster with a client that records its history.
type testCluster struct {
	*devcluster.Cluster
	t         testing.TB
	directory string
	sites     []clusterfile.Site
	client    *history.Client
	// lastSeed makes the content of every upload unique.
	lastSeed atomic.Uint64
	// mayExit holds the names of the processes that may currently end by themselves.
	mayExit sync.Map
	plans   map[string]faults.Plan
}

func startCluster(t testing.TB, options clusterOptions) *testCluster {
	directory, basePort := reserveDirectoryAndPorts(t)
	if options.prepare != nil {
		options.prepare(directory)
	}
	c := &testCluster{t: t, directory: directory, plans: map[string]faults.Plan{}}
	var err error
	c.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Directory:      directory,
		Executable:     cmp.Or(options.build, releaseBuild).getExecutable(t),
		NodesPerSite:   cmp.Or(options.nodesPerSite, 3),
		BasePort:       cmp.Or(options.basePort, basePort),
		RoundTrip:      linkRoundTrip,
		VolumeSize:     cmp.Or(options.volumeSize, 64*units.MiB),
		Assignments:    options.settings,
		GetEnvironment: func(name string) []string { return []string{faults.PlanVariable + "=" + c.getPlanPath(name)} },
		OnFailure: func(name string, err error) {
			if _, isExpected := c.mayExit.Load(name); !isExpected {
				t.Error(err)
			}
		},
	})
	require.NoError(t, err)
	t.Cleanup(c.Kill)
	description := c.GetDescription()
	c.sites = description.Sites
	file, err := os.Create(filepath.Join(directory, "history.jsonl"))
	require.NoError(t, err)
	c.client = history.NewClient(&history.Recorder{File: file}, description.Token)
	t.Cleanup(func() { c.client.Close(); _ = file.Close() })
	return c
}

func (c *testCluster) logf(format string, arguments ...any) {
	c.t.Helper()
	c.t.Log(time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (c *testCluster) listNodes() []clusterfile.Process {
	return slices.Concat(c.sites[0].Nodes, c.sites[1].Nodes)
}

func (c *testCluster) listSiteProcesses(site cluster.Site) []clusterfile.Process {
	return slices.Concat(c.sites[site].Nodes, c.sites[site].Directory)
}

func (c *testCluster) listProcesses() []clusterfile.Process {
	return slices.Concat(c.listSiteProcesses(cluster.SiteA), c.listSiteProcesses(cluster.SiteB))
}

func listURLs(processes []clusterfile.Process) []string {
	return clusterfile.Site{Nodes: processes}.GetNodeURLs()
}

// listLiveURLs returns the URLs of the running gateways, for each site that has any.
func (c *testCluster) listLiveURLs() [][]string {
	var sites [][]string
	for _, site := range c.sites {
		running := slices.DeleteFunc(slices.Clone(site.Nodes), func(node clusterfile.Process) bool { return !c.IsRunning(node.Name) })
		if len(running) > 0 {
			sites = append(sites, listURLs(running))
		}
	}
	return sites
}

func (c *testCluster) killProcesses(processes ...clusterfile.Process) {
	var kills sync.WaitGroup
	for _, process := range processes {
		kills.Go(func() { c.StopProcess(process.Name, syscall.SIGKILL) })
	}
	kills.Wait()
}

// startProcesses starts those of processes that are not running.
func (c *testCluster) startProcesses(processes ...clusterfile.Process) {
	for _, process := range processes {
		if !c.IsRunning(process.Name) {
			c.mayExit.Delete(process.Name)
			require.NoError(c.t, c.StartProcess(process.Name))
		}
	}
}

// copyData takes the kind of copy that a disk snapshot would.
func (c *testCluster) copyData(source clusterfile.Process, destination string) {
	require.NoError(c.t, c.SignalProcess(source.Name, syscall.SIGSTOP))
	waitUntil(c.t, "the data of "+source.Name+" is copied", func() error {
		// A system call that was in progress at the pause may still remove a file.
		return errors.Join(os.RemoveAll(destination), os.MkdirAll(source.DataDirectory, 0o700), exec.Command("cp", "-a", source.DataDirectory, destination).Run())
	})
	require.NoError(c.t, c.SignalProcess(source.Name, syscall.SIGCONT))
}

func (c *testCluster) getPlanPath(name string) string {
	return filepath.Join(c.directory, name+".faults")
}

// updatePlan changes the faults of a process of faultsBuild. It takes effect within faults.PollInterval.
func (c *testCluster) updatePlan(process clusterfile.Process, change func(*faults.Plan)) {
	plan := c.plans[process.Name]
	change(&plan)
	c.plans[process.Name] = plan
	require.NoError(c.t, plan.Save(c.getPlanPath(process.Name)))
}

// cutPower ends processes of faultsBuild. A node loses its unsynced writes.
func (c *testCluster) cutPower(processes ...clusterfile.Process) {
	for _, process := range processes {
		c.mayExit.Store(process.Name, true)
		c.updatePlan(process, func(plan *faults.Plan) { plan.IsPowerLost = true })
	}
	for _, process := range processes {
		waitUntil(c.t, process.Name+" has lost power", func() error {
			if c.IsRunning(process.Name) {
				return errors.New("process is running")
			}
			return nil
		})
		c.updatePlan(process, func(plan *faults.Plan) { plan.IsPowerLost = false })
	}
}

// blockTraffic silently drops what sender sends to each of receivers, all of faultsBuild, until unblockTraffic.
func (c *testCluster) blockTraffic(sender clusterfile.Process, receivers ...clusterfile.Process) {
	for _, receiver := range receivers {
		senderAddress, senderErr := c.GetRPCAddress(sender.Name)
		receiverAddress, receiverErr := c.GetRPCAddress(receiver.Name)
		require.NoError(c.t, errors.Join(senderErr, receiverErr))
		c.updatePlan(sender, func(plan *faults.Plan) { plan.BlockedSends = append(plan.BlockedSends, receiverAddress) })
		c.updatePlan(receiver, func(plan *faults.Plan) { plan.BlockedReceives = append(plan.BlockedReceives, senderAddress) })
	}
}

// separateProcess blocks both directions between process and each of peers.
func (c *testCluster) separateProcess(process clusterfile.Process, peers ...clusterfile.Process) {
	c.blockTraffic(process, peers...)
	for _, peer := range peers {
		c.blockTraffic(peer, process)
	}
}

func (c *testCluster) unblockTraffic() {
	for _, process := range c.listProcesses() {
		c.updatePlan(process, func(plan *faults.Plan) { plan.BlockedSends, plan.BlockedReceives = nil, nil })
	}
}

func (c *testCluster) updateLink(change func(*link.Conditions)) {
	_, err := c.Control.UpdateLink(c.t.Context(), change)
	require.NoError(c.t, err)
}

// setLinkCut takes the directions to cut, by sending site.
func (c *testCluster) setLinkCut(cutFrom [2]bool) {
	c.updateLink(func(conditions *link.Conditions) { conditions.CutFrom = cutFrom })
}

// beginInterval returns a function that ends the interval and records it.
func (c *testCluster) beginInterval(kind history.Kind) (end func(exempt ...clusterfile.Process)) {
	start := time.Now()
	return func(exempt ...clusterfile.Process) {
		c.client.Recorder.Record(history.Event{Kind: kind, Start: start, End: time.Now(), ExemptURLs: listURLs(exempt)})
	}
}

// startLoad sends requests to the gateways that are running now, until stop is called.
func (c *testCluster) startLoad(requestsPerSecond int) (stop func()) {
	load := history.Load{
		Sites: c.listLiveURLs(), Seed: *seedFlag<<32 + c.lastSeed.Add(1), RequestsPerSecond: requestsPerSecond, MaxLiveBytes: 256 << 20,
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var driver sync.WaitGroup
	driver.Go(func() { c.client.RunLoad(ctx, load) })
	c.t.Cleanup(driver.Wait)
	return func() { cancel(); driver.Wait() }
}

func (c *testCluster) tryUpload(url string, size int64) history.Event {
	return c.client.UploadObject(url, history.Content{Seed: c.lastSeed.Add(1), Size: size})
}

// uploadObject repeats an upload until it is acknowledged.
func (c *testCluster) uploadObject(url string, size int64) (upload history.Event) {
	c.t.Helper()
	waitUntil(c.t, url+" accepts an upload", func() error {
		if upload = c.tryUpload(url, size); !upload.IsAcknowledged() {
			return errors.New(upload.String())
		}
		return nil
	})
	return upload
}

// deleteObject repeats a delete until it is acknowledged.
func (c *testCluster) deleteObject(url string, upload history.Event) {
	c.t.Helper()
	waitUntil(c.t, url+" accepts a delete", func() error {
		if deletion := c.client.DeleteObject(url, upload); !deletion.IsAcknowledged() {
			return errors.New(deletion.String())
		}
		return nil
	})
}

// waitUntilUploaded waits until the history has count more acknowledged uploads.
func (c *testCluster) waitUntilUploaded(count int) {
	c.t.Helper()
	firstIndex := len(c.getEvents())
	waitUntil(c.t, "the load has uploaded objects", func() error {
		if live, deleted := history.SplitUploads(c.getEvents()[firstIndex:]); len(live)+len(deleted) < count {
			return fmt.Errorf("%d of %d uploads were acknowledged", len(live)+len(deleted), count)
		}
		return nil
	})
}

// waitUntilRecovered waits until every process is ready and every gateway accepts uploads.
func (c *testCluster) waitUntilRecovered() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout)
	defer cancel()
	for _, process := range c.listProcesses() {
		require.NoError(c.t, c.WaitUntilReady(ctx, process.Name))
	}
	for _, node := range c.listNodes() {
		c.uploadObject(node.URL, 1000)
	}
}

func (c *testCluster) getEvents() []history.Event {
	events, err := c.client.Recorder.GetEvents()
	require.NoError(c.t, err)
	return events
}

// auditObjects reads every object from each site that has a running gateway.
func (c *testCluster) auditObjects(retryTimeout time.Duration) {
	c.auditGateways(retryTimeout, c.listLiveURLs()...)
}

// auditGateways reads every object through one gateway of each group.
func (c *testCluster) auditGateways(retryTimeout time.Duration, groups ...[]string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), retryTimeout)
	defer cancel()
	c.client.RunAudit(ctx, c.getEvents(), groups)
}

func (c *testCluster) requireNoViolations() {
	c.t.Helper()
	events := c.getEvents()
	c.logf("%s", history.SummarizeEvents(events))
	violations := history.Check(events, 0)
	var report strings.Builder
	for _, violation := range violations[:min(len(violations), 20)] {
		fmt.Fprintln(&report, violation)
	}
	if len(violations) > 0 {
		c.t.Fatalf("history has %d violations:\n%s", len(violations), &report)
	}
}
