package harness

import (
	"cmp"
	"context"
	"errors"
	"flag"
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

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/devcluster"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/faults"
)

// LinkRoundTrip is the delay between the sites of every cluster.
const LinkRoundTrip = 20 * time.Millisecond

// SeedFlag seeds the load and the random faults.
var SeedFlag = flag.Uint64("seed", 1, "seed of the load and of the random faults")

// Options are what tests vary. The zero value is the released binary with three nodes per site.
type Options struct {
	// RoundTrip, unless zero, replaces LinkRoundTrip.
	RoundTrip time.Duration
	Build     *Build
	// LaterBuilds are those to which the test switches.
	LaterBuilds         []*Build
	NodesPerSite        int
	TableServersPerSite int
	DisksPerNode        int
	HasFlash            bool
	RackCount           int
	VolumeSize          units.Bytes
	Settings            []string
	// HasEdgeCases is passed to the load of StartLoad.
	HasEdgeCases bool
	// BasePort replaces the reserved ports.
	BasePort int
	// Prepare may fill the cluster's directory before the start.
	Prepare func(directory string)
}

// Cluster is a local cluster with a client that records its history.
type Cluster struct {
	*devcluster.Cluster
	T         testing.TB
	Directory string
	Sites     []clusterfile.Site
	Client    *history.Client
	// LastSeed makes the content of every upload unique.
	LastSeed atomic.Uint64
	// MayExit holds the names of the processes that may currently end by themselves.
	MayExit      sync.Map
	plans        map[string]faults.Plan
	hasEdgeCases bool
}

// StartCluster returns once both sites accept uploads, and every gateway of a new cluster uses the newest cluster version.
// The cluster is killed when the test ends.
func StartCluster(t testing.TB, options Options) *Cluster {
	build := cmp.Or(options.Build, ReleaseBuild)
	directory, basePort := ReserveDirectoryAndPorts(t, append(options.LaterBuilds, build)...)
	if options.Prepare != nil {
		options.Prepare(directory)
	}
	if UsesTLS {
		path := getLoopbackCertificatePath()
		options.Settings = append(slices.Clip(options.Settings), "gateway.tls_certificate_file="+path, "gateway.tls_key_file="+path)
	}
	c := &Cluster{T: t, Directory: directory, plans: map[string]faults.Plan{}, hasEdgeCases: options.HasEdgeCases}
	var err error
	c.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Directory:           directory,
		Executable:          build.GetExecutable(t),
		NodesPerSite:        cmp.Or(options.NodesPerSite, 3),
		TableServersPerSite: options.TableServersPerSite,
		BasePort:            cmp.Or(options.BasePort, basePort),
		DisksPerNode:        options.DisksPerNode,
		HasFlash:            options.HasFlash,
		RackCount:           options.RackCount,
		RoundTrip:           cmp.Or(options.RoundTrip, LinkRoundTrip),
		VolumeSize:          cmp.Or(options.VolumeSize, 64*units.MiB),
		Assignments:         options.Settings,
		GetEnvironment:      func(name string) []string { return []string{faults.PlanVariable + "=" + c.GetPlanPath(name)} },
		OnFailure: func(name string, err error) {
			if _, isExpected := c.MayExit.Load(name); !isExpected {
				t.Error(err)
			}
		},
	})
	require.NoError(t, err)
	t.Cleanup(c.Kill)
	description := c.GetDescription()
	c.Sites = description.Sites
	file, err := os.Create(filepath.Join(directory, "history.jsonl"))
	require.NoError(t, err)
	c.Client = history.NewClient(&history.Recorder{File: file}, description.Token)
	t.Cleanup(func() { c.Client.Close(); _ = file.Close() })
	limitsVersion := slices.ContainsFunc(options.Settings, func(setting string) bool { return strings.HasPrefix(setting, "directory.max_cluster_version=") })
	if build.commit == "" && !limitsVersion && options.Prepare == nil {
		c.WaitForNewestVersion(c.ListNodes()...)
		if options.TableServersPerSite == 0 { // otherwise the start has waited
			c.WaitForNameTables()
		}
	}
	return c
}

func (c *Cluster) Logf(format string, arguments ...any) {
	c.T.Helper()
	c.T.Log(time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (c *Cluster) ListNodes() []clusterfile.Process {
	return slices.Concat(c.Sites[0].Nodes, c.Sites[1].Nodes)
}

func (c *Cluster) ListSiteProcesses(site cluster.Site) []clusterfile.Process {
	return slices.Concat(c.Sites[site].Nodes, c.Sites[site].Directory)
}

func (c *Cluster) ListProcesses() []clusterfile.Process {
	return slices.Concat(c.ListSiteProcesses(cluster.SiteA), c.ListSiteProcesses(cluster.SiteB))
}

func ListURLs(processes []clusterfile.Process) []string {
	return clusterfile.Site{Nodes: processes}.GetNodeURLs()
}

// ListLiveURLs returns the URLs of the running gateways, for each site that has any.
func (c *Cluster) ListLiveURLs() [][]string {
	var sites [][]string
	for _, site := range c.Sites {
		running := slices.DeleteFunc(slices.Clone(site.Nodes), func(node clusterfile.Process) bool { return !c.IsRunning(node.Name) })
		if len(running) > 0 {
			sites = append(sites, ListURLs(running))
		}
	}
	return sites
}

func (c *Cluster) KillProcesses(processes ...clusterfile.Process) {
	defer c.BeginFault(history.Crash, processes...)()
	var kills sync.WaitGroup
	for _, process := range processes {
		kills.Go(func() { c.StopProcess(process.Name, syscall.SIGKILL) })
	}
	kills.Wait()
}

// StartProcesses starts those of processes that are not running.
func (c *Cluster) StartProcesses(processes ...clusterfile.Process) {
	for _, process := range processes {
		if !c.IsRunning(process.Name) {
			c.MayExit.Delete(process.Name)
			require.NoError(c.T, c.StartProcess(process.Name))
		}
	}
}

// CopyData takes the kind of copy that a disk snapshot would.
func (c *Cluster) CopyData(source clusterfile.Process, destination string) {
	require.NoError(c.T, c.SignalProcess(source.Name, syscall.SIGSTOP))
	WaitUntil(c.T, "the data of "+source.Name+" is copied", func() error {
		// A system call that was in progress at the pause may still remove a file.
		return errors.Join(os.RemoveAll(destination), os.MkdirAll(source.DataDirectory, 0o700), exec.Command("cp", "-a", source.DataDirectory, destination).Run())
	})
	require.NoError(c.T, c.SignalProcess(source.Name, syscall.SIGCONT))
}

func (c *Cluster) GetPlanPath(name string) string {
	return filepath.Join(c.Directory, name+".faults")
}

// UpdatePlan changes the faults of a process of FaultsBuild. It applies to every later disk operation, transfer and clock reading.
func (c *Cluster) UpdatePlan(process clusterfile.Process, change func(*faults.Plan)) {
	plan := c.plans[process.Name]
	change(&plan)
	c.plans[process.Name] = plan
	require.NoError(c.T, plan.Save(c.GetPlanPath(process.Name)))
}

// CutPower ends processes of FaultsBuild. A node loses its unsynced writes.
func (c *Cluster) CutPower(processes ...clusterfile.Process) {
	defer c.BeginFault(history.DataLoss, processes...)()
	for _, process := range processes {
		c.MayExit.Store(process.Name, true)
		c.UpdatePlan(process, func(plan *faults.Plan) { plan.IsPowerLost = true })
	}
	for _, process := range processes {
		WaitUntil(c.T, process.Name+" has lost power", func() error {
			if c.IsRunning(process.Name) {
				return errors.New("process is running")
			}
			return nil
		})
		c.UpdatePlan(process, func(plan *faults.Plan) { plan.IsPowerLost = false })
	}
}

// BlockTraffic silently drops what sender sends to each of receivers, all of FaultsBuild, until UnblockTraffic.
func (c *Cluster) BlockTraffic(sender clusterfile.Process, receivers ...clusterfile.Process) {
	for _, receiver := range receivers {
		senderAddress, senderErr := c.GetRPCAddress(sender.Name)
		receiverAddress, receiverErr := c.GetRPCAddress(receiver.Name)
		require.NoError(c.T, errors.Join(senderErr, receiverErr))
		c.UpdatePlan(sender, func(plan *faults.Plan) { plan.BlockedSends = append(plan.BlockedSends, receiverAddress) })
		c.UpdatePlan(receiver, func(plan *faults.Plan) { plan.BlockedReceives = append(plan.BlockedReceives, senderAddress) })
	}
}

// SeparateProcess blocks both directions between process and each of peers.
func (c *Cluster) SeparateProcess(process clusterfile.Process, peers ...clusterfile.Process) {
	c.BlockTraffic(process, peers...)
	for _, peer := range peers {
		c.BlockTraffic(peer, process)
	}
}

func (c *Cluster) UnblockTraffic() {
	for _, process := range c.ListProcesses() {
		c.UpdatePlan(process, func(plan *faults.Plan) { plan.BlockedSends, plan.BlockedReceives = nil, nil })
	}
}

func (c *Cluster) UpdateLink(change func(*link.Conditions)) {
	_, err := c.Control.UpdateLink(c.T.Context(), change)
	require.NoError(c.T, err)
}

// SetLinkCut takes the directions to cut, by sending site.
func (c *Cluster) SetLinkCut(cutFrom [2]bool) {
	c.UpdateLink(func(conditions *link.Conditions) { conditions.CutFrom = cutFrom })
}

// BeginInterval returns a function that ends the interval and records it.
func (c *Cluster) BeginInterval(kind history.Kind) (end func(exempt ...clusterfile.Process)) {
	start := time.Now()
	return func(exempt ...clusterfile.Process) {
		c.Client.Recorder.Record(history.Event{Kind: kind, Start: start, End: time.Now(), ExemptURLs: ListURLs(exempt)})
	}
}

// BeginFault returns a function that records a fault of each of processes, from now until its call.
func (c *Cluster) BeginFault(kind history.Kind, processes ...clusterfile.Process) (end func()) {
	start := time.Now()
	return func() {
		for _, process := range processes {
			c.Client.Recorder.Record(history.Event{Kind: kind, Start: start, End: time.Now(), URL: process.URL})
		}
	}
}

// StartLoad sends requests to the gateways that are running now, until stop is called.
func (c *Cluster) StartLoad(requestsPerSecond int) (stop func()) {
	load := history.Load{
		Sites: c.ListLiveURLs(), Seed: *SeedFlag<<32 + c.LastSeed.Add(1), RequestsPerSecond: requestsPerSecond, MaxLiveBytes: 256 << 20,
		HasEdgeCases: c.hasEdgeCases,
	}
	ctx, cancel := context.WithCancel(c.T.Context())
	var driver sync.WaitGroup
	driver.Go(func() { c.Client.RunLoad(ctx, load) })
	c.T.Cleanup(driver.Wait)
	return func() { cancel(); driver.Wait() }
}

func (c *Cluster) TryUpload(url string, size int64) history.Event {
	return c.Client.UploadObject(url, history.Content{Seed: c.LastSeed.Add(1), Size: size})
}

// UploadObject repeats an upload until it is acknowledged.
func (c *Cluster) UploadObject(url string, size int64) (upload history.Event) {
	c.T.Helper()
	WaitUntil(c.T, url+" accepts an upload", func() error {
		if upload = c.TryUpload(url, size); !upload.IsAcknowledged() {
			return errors.New(upload.String())
		}
		return nil
	})
	return upload
}

// DeleteObject repeats a delete until it is acknowledged.
func (c *Cluster) DeleteObject(url string, upload history.Event) {
	c.T.Helper()
	WaitUntil(c.T, url+" accepts a delete", func() error {
		if deletion := c.Client.DeleteObject(url, upload); !deletion.IsAcknowledged() {
			return errors.New(deletion.String())
		}
		return nil
	})
}

// WaitUntilUploaded waits until the history has count more acknowledged uploads.
func (c *Cluster) WaitUntilUploaded(count int) {
	c.T.Helper()
	firstIndex := len(c.GetEvents())
	WaitUntil(c.T, "the load has uploaded objects", func() error {
		if live, deleted := history.SplitUploads(c.GetEvents()[firstIndex:]); len(live)+len(deleted) < count {
			return fmt.Errorf("%d of %d uploads were acknowledged", len(live)+len(deleted), count)
		}
		return nil
	})
}

// WaitUntilRecovered waits until every process is ready and every gateway accepts uploads.
func (c *Cluster) WaitUntilRecovered() {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), ConvergenceTimeout)
	defer cancel()
	for _, process := range c.ListProcesses() {
		require.NoError(c.T, c.WaitUntilReady(ctx, process.Name))
	}
	for _, node := range c.ListNodes() {
		c.UploadObject(node.URL, 1000)
	}
}

func (c *Cluster) GetEvents() []history.Event {
	events, err := c.Client.Recorder.GetEvents()
	require.NoError(c.T, err)
	return events
}

// AuditObjects reads every object from each site that has a running gateway.
func (c *Cluster) AuditObjects(retryTimeout time.Duration) {
	c.AuditGateways(retryTimeout, c.ListLiveURLs()...)
}

// AuditGateways reads every object through one gateway of each group.
func (c *Cluster) AuditGateways(retryTimeout time.Duration, groups ...[]string) {
	ctx, cancel := context.WithTimeout(c.T.Context(), retryTimeout)
	defer cancel()
	c.Client.RunAudit(ctx, c.GetEvents(), groups)
}

func (c *Cluster) RequireNoViolations() {
	c.T.Helper()
	events := c.GetEvents()
	c.Logf("%s", history.SummarizeEvents(events))
	violations := history.Check(events, 0)
	var report strings.Builder
	for _, violation := range violations[:min(len(violations), 20)] {
		fmt.Fprintln(&report, violation)
	}
	if len(violations) > 0 {
		c.T.Fatalf("history has %d violations:\n%s", len(violations), &report)
	}
}
