package test

import (
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/harness"
)

func TestUploadIsReadableEverywhereAtOnce(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	endAvailability := c.BeginInterval(history.Availability)
	for _, source := range c.ListNodes() {
		for _, size := range []int64{0, 1, 64 << 10, 150_000, 4 << 20, 17 << 20} {
			upload := c.UploadObject(source.URL, size)
			var reads sync.WaitGroup
			for _, node := range c.ListNodes() {
				reads.Go(func() { c.Client.GetObject(node.URL, upload) })
			}
			reads.Wait()
		}
	}
	endAvailability()
	c.RequireNoViolations()
	c.WaitUntilRedundant()
}

func TestDeletedObjectIsNotFoundInBothSites(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	nodes := c.ListNodes()
	for index, size := range []int64{0, 150_000, 17 << 20} {
		upload := c.UploadObject(nodes[index].URL, size)
		for _, node := range slices.Repeat(nodes, 3) { // fills the caches
			c.Client.GetObject(node.URL, upload)
		}
		c.DeleteObject(nodes[len(nodes)-1-index].URL, upload)
		c.DeleteObject(nodes[index].URL, upload)
	}
	c.UploadObject(nodes[0].URL, 150_000)
	auditEachGateway := func() {
		for _, node := range nodes {
			c.AuditGateways(history.DeleteVisibilityLimit, []string{node.URL})
		}
	}
	auditEachGateway()
	c.KillProcesses(c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
	auditEachGateway()
	c.RequireNoViolations()
}

func TestKillOfEveryProcessLosesNothing(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{VolumeSize: 4 * units.MiB})
	stopLoad := c.StartLoad(harness.ScenarioRate)
	for range 2 {
		c.WaitUntilUploaded(75)
		c.KillProcesses(c.ListProcesses()...)
		c.StartProcesses(c.ListProcesses()...)
	}
	c.WaitUntilRecovered()
	stopLoad()
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	c.WaitUntilRedundant()
}

// losePowerEverywhere is a scenario for FaultsBuild.
func losePowerEverywhere(c *harness.Cluster, auditTimeout time.Duration) {
	stopLoad := c.StartLoad(harness.ScenarioRate)
	c.WaitUntilUploaded(100)
	c.CutPower(c.ListNodes()...)
	c.KillProcesses(c.ListProcesses()...)
	stopLoad()
	c.StartProcesses(c.ListProcesses()...)
	c.WaitUntilRecovered()
	c.AuditObjects(auditTimeout)
}

func TestPowerLossLosesNothing(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild})
	losePowerEverywhere(c, harness.ConvergenceTimeout)
	c.RequireNoViolations()
	c.WaitUntilRedundant()
}

func TestLossOfSiteAndOneMachineLosesNothing(t *testing.T) {
	t.Parallel()
	for _, lostSite := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		t.Run(lostSite.String(), func(t *testing.T) {
			c := harness.StartCluster(t, harness.Options{Settings: []string{harness.NoCache}})
			stopLoad := c.StartLoad(harness.ScenarioRate)
			c.WaitUntilUploaded(100)
			survivor := c.Sites[lostSite.GetPeer()]
			lost := append(c.ListSiteProcesses(lostSite), survivor.Nodes[0], survivor.Directory[0])
			c.KillProcesses(lost...)
			for _, process := range lost {
				require.NoError(t, os.RemoveAll(process.DataDirectory))
			}
			endPartition, endAvailability := c.BeginInterval(history.Partition), c.BeginInterval(history.Availability)
			time.Sleep(2 * history.RefusalLimit)
			stopLoad()
			c.AuditObjects(harness.ConvergenceTimeout)
			endPartition()
			endAvailability(lost...)

			// The survivors do not depend on anything that only their memory holds.
			c.KillProcesses(c.ListProcesses()...)
			c.StartProcesses(slices.Concat(survivor.Nodes[1:], survivor.Directory[1:])...)
			c.ConfirmDisks(lostSite.GetPeer())
			c.AuditObjects(harness.ConvergenceTimeout)
			c.RequireNoViolations()
		})
	}
}

// cutLinkUnderLoad is a scenario in which every read must succeed and every write must be refused in time.
func cutLinkUnderLoad(c *harness.Cluster, cutFrom [2]bool, duration time.Duration) {
	stopLoad := c.StartLoad(harness.ScenarioRate)
	defer stopLoad()
	c.WaitUntilUploaded(50)
	c.SetLinkCut(cutFrom)
	endPartition, endAvailability := c.BeginInterval(history.Partition), c.BeginInterval(history.Availability)
	time.Sleep(duration)
	events := c.GetEvents()
	require.True(c.T, slices.ContainsFunc(events[len(events)-harness.ScenarioRate:], func(event history.Event) bool {
		return event.Kind == history.Get && event.Reply.Status == http.StatusOK
	}), "no object was read near the end of the cut")
	endPartition()
	endAvailability()
	c.SetLinkCut([2]bool{})
	c.WaitUntilRecovered()
}

func TestLinkCutForLongerThanLease(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{harness.NoCache}})
	cutLinkUnderLoad(c, [2]bool{true, true}, protocol.LeaseDuration+5*time.Second)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	for _, event := range c.GetEvents() {
		if event.Kind == history.Upload || event.Kind == history.Delete {
			require.Empty(t, event.Reply.TransportError, "a refusal is a response: %s", event)
			require.NotEqual(t, http.StatusTooManyRequests, event.Reply.Status, event)
		}
	}
	c.WaitUntilRedundant()
}

func TestLinkCutInOneDirection(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	cutLinkUnderLoad(c, [2]bool{cluster.SiteA: true}, 2*history.RefusalLimit)
	cutLinkUnderLoad(c, [2]bool{cluster.SiteB: true}, 2*history.RefusalLimit)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}

// deleteBehindStaleStores is a scenario for FaultsBuild with two nodes per site, in which neither store of site a
// can learn of a delete: one is cut off from both directories, and the other is paused.
func deleteBehindStaleStores(c *harness.Cluster) {
	isolated, paused, remote := c.Sites[0].Nodes[0], c.Sites[0].Nodes[1], c.Sites[1].Nodes[0]
	deleted, kept := c.UploadObject(remote.URL, 150_000), c.UploadObject(remote.URL, 150_000)
	readObjects := func(nodes ...clusterfile.Process) {
		for _, node := range nodes {
			for _, read := range []history.Event{{Kind: history.Get}, {Kind: history.Head}, {Kind: history.Get, IsConditional: true}} {
				read.URL = node.URL
				c.Client.ReadObject(read, deleted)
				c.Client.ReadObject(read, kept)
			}
		}
	}
	readObjects(isolated, paused)
	c.SeparateProcess(isolated, slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
	require.NoError(c.T, c.SignalProcess(paused.Name, syscall.SIGSTOP))
	time.Sleep(time.Second)
	c.DeleteObject(remote.URL, deleted)
	for end := time.Now().Add(history.DeleteVisibilityLimit); time.Now().Before(end); time.Sleep(time.Second) {
		readObjects(isolated)
	}
	// The paused node gets no chance to catch up before it answers.
	c.SeparateProcess(paused, slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
	var reads sync.WaitGroup
	reads.Go(func() { readObjects(paused, isolated) })
	time.Sleep(100 * time.Millisecond)
	require.NoError(c.T, c.SignalProcess(paused.Name, syscall.SIGCONT))
	reads.Wait()
	c.UnblockTraffic()
}

func TestStaleStoreStopsServingDeletedObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	deleteBehindStaleStores(c)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}

func TestSiteServesReadsWithoutItsDirectory(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{harness.NoCache}})
	stopLoad := c.StartLoad(harness.ScenarioRate)
	c.WaitUntilUploaded(50)
	c.KillProcesses(c.Sites[0].Directory...)
	endAvailability := c.BeginInterval(history.Availability)
	time.Sleep(protocol.LeaseDuration + 5*time.Second)
	stopLoad()

	// With the other site's stores gone, only leases from the other site's directory can explain a read.
	c.KillProcesses(c.Sites[1].Nodes...)
	c.AuditObjects(harness.ConvergenceTimeout)
	endAvailability(c.Sites[1].Nodes...)
	c.StartProcesses(c.ListProcesses()...)
	c.WaitUntilRecovered()
	c.RequireNoViolations()
}

func TestStripesSurviveDarkSiteAndTwoHolders(t *testing.T) {
	options := harness.ConversionOptions
	options.Settings = append(slices.Clone(options.Settings), "directory.detector.repair_grace=1h")
	c := harness.StartCluster(t, options)
	harness.ConvertVolumes(c)
	c.WaitUntilRedundant()
	c.SetLinkCut([2]bool{true, true})
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	nodes := c.Sites[0].Nodes
	for first := 0; first < len(nodes); first += 2 {
		targets := []clusterfile.Process{nodes[first], nodes[(first+1)%len(nodes)]}
		c.KillProcesses(targets...)
		c.AuditObjects(harness.ConvergenceTimeout)
		c.StartProcesses(targets...)
	}
	c.RequireNoViolations()
}
