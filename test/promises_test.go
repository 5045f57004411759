package test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/internal/history"
	"github.com/mipic/haystore/internal/objectid"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/units"
)

const (
	scenarioRate = 100
	// noCache makes every read reach a store.
	noCache = "gateway.reader.cache_size=0"
	// noRecordCache makes every read in a store reach a file, so that memory cannot hide a needle that the files lack.
	noRecordCache = "store.cache_size=0"
)

// eagerJobs makes volumes go through every background job within seconds.
var eagerJobs = []string{
	"gateway.writer.volume_idle_timeout=2s",
	"directory.seal_delay=1s",
	"directory.detector.down_after=2s",
	"directory.detector.repair_grace=1s",
	"directory.removal_delay=500ms",
	"directory.convert_after=2s",
	"directory.convert_min_size=128KiB",
	"directory.convert_max_read_rate=1000000",
	"directory.compact_garbage_share=0.1",
	"jobs.scrub_period=20s",
}

func TestUploadIsReadableEverywhereAtOnce(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	endAvailability := c.beginInterval(history.Availability)
	for _, source := range c.listNodes() {
		for _, size := range []int64{0, 1, 64 << 10, 150_000, 4 << 20, 17 << 20} {
			upload := c.uploadObject(source.URL, size)
			var reads sync.WaitGroup
			for _, node := range c.listNodes() {
				reads.Go(func() { c.client.GetObject(node.URL, upload) })
			}
			reads.Wait()
		}
	}
	endAvailability()
	c.requireNoViolations()
	c.waitUntilRedundant()
}

func TestDeletedObjectIsNotFoundInBothSites(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	nodes := c.listNodes()
	for index, size := range []int64{0, 150_000, 17 << 20} {
		upload := c.uploadObject(nodes[index].URL, size)
		for _, node := range slices.Repeat(nodes, 3) { // fills the caches
			c.client.GetObject(node.URL, upload)
		}
		c.deleteObject(nodes[len(nodes)-1-index].URL, upload)
		c.deleteObject(nodes[index].URL, upload)
	}
	c.uploadObject(nodes[0].URL, 150_000)
	auditEachGateway := func() {
		for _, node := range nodes {
			c.auditGateways(history.DeleteVisibilityLimit, []string{node.URL})
		}
	}
	auditEachGateway()
	c.killProcesses(c.listProcesses()...)
	c.startProcesses(c.listProcesses()...)
	auditEachGateway()
	c.requireNoViolations()
}

func TestKillOfEveryProcessLosesNothing(t *testing.T) {
	c := startCluster(t, clusterOptions{volumeSize: 4 * units.MiB})
	stopLoad := c.startLoad(scenarioRate)
	for range 2 {
		c.waitUntilUploaded(75)
		c.killProcesses(c.listProcesses()...)
		c.startProcesses(c.listProcesses()...)
	}
	c.waitUntilRecovered()
	stopLoad()
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
	c.waitUntilRedundant()
}

// losePowerEverywhere is a scenario for faultsBuild.
func losePowerEverywhere(c *testCluster, auditTimeout time.Duration) {
	stopLoad := c.startLoad(scenarioRate)
	c.waitUntilUploaded(100)
	c.cutPower(c.listNodes()...)
	c.killProcesses(c.listProcesses()...)
	stopLoad()
	c.startProcesses(c.listProcesses()...)
	c.waitUntilRecovered()
	c.auditObjects(auditTimeout)
}

func TestPowerLossLosesNothing(t *testing.T) {
	c := startCluster(t, clusterOptions{build: faultsBuild})
	losePowerEverywhere(c, convergenceTimeout)
	c.requireNoViolations()
	c.waitUntilRedundant()
}

func TestLossOfSiteAndOneMachineLosesNothing(t *testing.T) {
	for _, lostSite := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		t.Run(lostSite.String(), func(t *testing.T) {
			c := startCluster(t, clusterOptions{settings: []string{noCache}})
			stopLoad := c.startLoad(scenarioRate)
			c.waitUntilUploaded(100)
			survivor := c.sites[lostSite.GetPeer()]
			lost := append(c.listSiteProcesses(lostSite), survivor.Nodes[0], survivor.Directory[0])
			c.killProcesses(lost...)
			for _, process := range lost {
				require.NoError(t, os.RemoveAll(process.DataDirectory))
			}
			endPartition, endAvailability := c.beginInterval(history.Partition), c.beginInterval(history.Availability)
			time.Sleep(2 * history.RefusalLimit)
			stopLoad()
			c.auditObjects(convergenceTimeout)
			endPartition()
			endAvailability(lost...)

			// The survivors do not depend on anything that only their memory holds.
			c.killProcesses(c.listProcesses()...)
			c.startProcesses(slices.Concat(survivor.Nodes[1:], survivor.Directory[1:])...)
			c.auditObjects(convergenceTimeout)
			c.requireNoViolations()
		})
	}
}

// cutLinkUnderLoad is a scenario in which every read must succeed and every write must be refused in time.
func cutLinkUnderLoad(c *testCluster, cutFrom [2]bool, duration time.Duration) {
	stopLoad := c.startLoad(scenarioRate)
	defer stopLoad()
	c.waitUntilUploaded(50)
	c.setLinkCut(cutFrom)
	endPartition, endAvailability := c.beginInterval(history.Partition), c.beginInterval(history.Availability)
	time.Sleep(duration)
	events := c.getEvents()
	require.True(c.t, slices.ContainsFunc(events[len(events)-scenarioRate:], func(event history.Event) bool {
		return event.Kind == history.Get && event.Reply.Status == http.StatusOK
	}), "no object was read near the end of the cut")
	endPartition()
	endAvailability()
	c.setLinkCut([2]bool{})
	c.waitUntilRecovered()
}

func TestLinkCutForLongerThanLease(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: []string{noCache}})
	cutLinkUnderLoad(c, [2]bool{true, true}, rpc.LeaseDuration+5*time.Second)
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
	for _, event := range c.getEvents() {
		if event.Kind == history.Upload || event.Kind == history.Delete {
			require.Empty(t, event.Reply.TransportError, "a refusal is a response: %s", event)
			require.NotEqual(t, http.StatusTooManyRequests, event.Reply.Status, event)
		}
	}
	c.waitUntilRedundant()
}

func TestLinkCutInOneDirection(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	cutLinkUnderLoad(c, [2]bool{cluster.SiteA: true}, 2*history.RefusalLimit)
	cutLinkUnderLoad(c, [2]bool{cluster.SiteB: true}, 2*history.RefusalLimit)
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
}

// deleteBehindStaleStores is a scenario for faultsBuild with two nodes per site, in which neither store of site a
// can learn of a delete: one is cut off from both directories, and the other is paused.
func deleteBehindStaleStores(c *testCluster) {
	isolated, paused, remote := c.sites[0].Nodes[0], c.sites[0].Nodes[1], c.sites[1].Nodes[0]
	deleted, kept := c.uploadObject(remote.URL, 150_000), c.uploadObject(remote.URL, 150_000)
	readObjects := func(nodes ...clusterfile.Process) {
		for _, node := range nodes {
			for _, read := range []history.Event{{Kind: history.Get}, {Kind: history.Head}, {Kind: history.Get, IsConditional: true}} {
				read.URL = node.URL
				c.client.ReadObject(read, deleted)
				c.client.ReadObject(read, kept)
			}
		}
	}
	readObjects(isolated, paused)
	c.separateProcess(isolated, slices.Concat(c.sites[0].Directory, c.sites[1].Directory)...)
	require.NoError(c.t, c.SignalProcess(paused.Name, syscall.SIGSTOP))
	time.Sleep(time.Second)
	c.deleteObject(remote.URL, deleted)
	for end := time.Now().Add(history.DeleteVisibilityLimit); time.Now().Before(end); time.Sleep(time.Second) {
		readObjects(isolated)
	}
	// The paused node gets no chance to catch up before it answers.
	c.separateProcess(paused, slices.Concat(c.sites[0].Directory, c.sites[1].Directory)...)
	var reads sync.WaitGroup
	reads.Go(func() { readObjects(paused, isolated) })
	time.Sleep(100 * time.Millisecond)
	require.NoError(c.t, c.SignalProcess(paused.Name, syscall.SIGCONT))
	reads.Wait()
	c.unblockTraffic()
}

func TestStaleStoreStopsServingDeletedObject(t *testing.T) {
	c := startCluster(t, clusterOptions{build: faultsBuild, nodesPerSite: 2})
	deleteBehindStaleStores(c)
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
}

func TestSiteServesReadsWithoutItsDirectory(t *testing.T) {
	c := startCluster(t, clusterOptions{settings: []string{noCache}})
	stopLoad := c.startLoad(scenarioRate)
	c.waitUntilUploaded(50)
	c.killProcesses(c.sites[0].Directory...)
	endAvailability := c.beginInterval(history.Availability)
	time.Sleep(rpc.LeaseDuration + 5*time.Second)
	stopLoad()

	// With the other site's stores gone, only leases from the other site's directory can explain a read.
	c.killProcesses(c.sites[1].Nodes...)
	c.auditObjects(convergenceTimeout)
	endAvailability(c.sites[1].Nodes...)
	c.startProcesses(c.listProcesses()...)
	c.waitUntilRecovered()
	c.requireNoViolations()
}

// convertVolumes is a scenario for conversionOptions. It ends when each site holds only a stripe of every volume
// that it wrote to.
func convertVolumes(c *testCluster) {
	var volumeIDs []cluster.VolumeID
	for _, site := range c.sites {
		for range 24 {
			id, err := objectid.Parse(c.uploadObject(site.Nodes[0].URL, 300_000).ID)
			require.NoError(c.t, err)
			volumeIDs = append(volumeIDs, id.Needle.Volume)
		}
	}
	waitUntil(c.t, "the volumes are converted", func() error {
		copies, _, err := c.listCopies()
		for _, id := range volumeIDs {
			for _, site := range c.sites {
				if count := len(copies[siteVolume{site.Name, id}]); err == nil && count != cluster.StripeFragments && count != 0 {
					return fmt.Errorf("volume %s has %d copies in site %s", id, count, site.Name)
				}
			}
		}
		return err
	})
}

var conversionOptions = clusterOptions{nodesPerSite: 7, volumeSize: 2 * units.MiB, settings: append([]string{noCache, noRecordCache}, eagerJobs...)}

func TestStripesSurviveDarkSiteAndTwoHolders(t *testing.T) {
	options := conversionOptions
	options.settings = append(slices.Clone(options.settings), "directory.detector.repair_grace=1h")
	c := startCluster(t, options)
	convertVolumes(c)
	c.waitUntilRedundant()
	c.setLinkCut([2]bool{true, true})
	c.killProcesses(c.listSiteProcesses(cluster.SiteB)...)
	nodes := c.sites[0].Nodes
	for first := 0; first < len(nodes); first += 2 {
		targets := []clusterfile.Process{nodes[first], nodes[(first+1)%len(nodes)]}
		c.killProcesses(targets...)
		c.auditObjects(convergenceTimeout)
		c.startProcesses(targets...)
	}
	c.requireNoViolations()
}
