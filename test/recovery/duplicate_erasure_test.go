package recovery

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

const hedgedSize = 20_001

func getVolumeText(upload history.Event) string {
	volume, _, _ := strings.Cut(upload.ID, "-")
	return volume
}

// twoWriteReplicas is the setting with which one paused store causes a hedge.
const twoWriteReplicas = "directory.write_replicas_per_site=2"

// uploadWithHedge pauses a store of the gateway's primary volume, and the processes paused, during an upload. Those stay paused.
func uploadWithHedge(c *harness.Cluster, gateway clusterfile.Process, paused ...clusterfile.Process) (upload history.Event) {
	signalProcesses := func(signal syscall.Signal, processes ...clusterfile.Process) {
		for _, process := range processes {
			require.NoError(c.T, c.SignalProcess(process.Name, signal))
		}
	}
	c.UploadObject(gateway.URL, 1000)
	harness.WaitUntil(c.T, "the spare volume is open", func() error {
		if !strings.Contains(string(c.FetchAsAdmin(gateway.URL+"/metrics")), "haystore_writer_open_volumes 2") {
			return errors.New("haystore_writer_open_volumes is not 2")
		}
		return nil
	})
	hedgeCountLine := regexp.MustCompile(`haystore_writer_hedges_total \d+`)
	uploadObject := func(size int64) (_ history.Event, isHedged bool) {
		before := hedgeCountLine.Find(c.FetchAsAdmin(gateway.URL + "/metrics"))
		uploaded := c.UploadObject(gateway.URL, size)
		return uploaded, !slices.Equal(before, hedgeCountLine.Find(c.FetchAsAdmin(gateway.URL+"/metrics")))
	}
	var earlier history.Event
	var store clusterfile.Process
	// Only an upload without a hedge identifies the primary volume, and a slow store can still change that.
	harness.WaitUntil(c.T, "an upload is hedged around the paused store", func() error {
		var isHedged bool
		if earlier, isHedged = uploadObject(1); isHedged {
			return errors.New("the primary volume is unknown")
		}
		store = c.FindHolder(cluster.SiteA, earlier)
		signalProcesses(syscall.SIGSTOP, append(paused, store)...)
		upload, isHedged = uploadObject(hedgedSize)
		if signalProcesses(syscall.SIGCONT, store); isHedged {
			return nil
		}
		signalProcesses(syscall.SIGCONT, paused...)
		c.DeleteObject(gateway.URL, upload)
		return errors.New("the first attempt went to another volume")
	})
	waitForShardSize(c, store, earlier, hedgedSize) // so that no seal excludes the duplicate
	require.NotEqual(c.T, getVolumeText(earlier), getVolumeText(upload))
	return upload
}

// waitForShardSize waits until the data file of the volume of upload exceeds minBytes on store.
func waitForShardSize(c *harness.Cluster, store clusterfile.Process, upload history.Event, minBytes int64) {
	harness.WaitUntil(c.T, "the store has the append", func() error {
		paths, err := harness.ListFiles(store)
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && strings.Contains(path, getVolumeText(upload)) && info.Size() > minBytes {
				return nil
			}
		}
		return errors.Join(errors.New("its data file is too short"), err)
	})
}

func startHedgingCluster(t *testing.T) (_ *harness.Cluster, gateway clusterfile.Process) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 4, Settings: []string{"directory.trash_retention=72h", "directory.detector.repair_grace=5s"}})
	c.SaveBackup()
	return c, c.Sites[0].Nodes[3] // FindHolder returns an earlier node
}

// requirePendingDuplicate erases only the object's own needle.
func requirePendingDuplicate(c *harness.Cluster, upload history.Event) {
	shell := c.GetShell()
	c.DeleteObject(c.Sites[1].Nodes[0].URL, upload)
	shell.RunCommand("admin", "seal", "--all", "--wait")
	shell.RunCommand("admin", "compact", getVolumeText(upload), "--wait")
	waitForDuplicateStatus(c, upload)
}

func waitForDuplicateStatus(c *harness.Cluster, upload history.Event) {
	harness.WaitUntil(c.T, "erasure-status names the duplicate", func() error {
		output, err := c.GetShell().TryCommand("admin", "erasure-status", upload.ID)
		require.Error(c.T, err, output)
		if strings.Contains(output, "has a deleted duplicate") {
			return nil
		}
		return errors.Join(errors.New(output), err)
	})
}

func TestObjectIsNotErasedWhileADeletedDuplicateRemains(t *testing.T) {
	c, gateway := startHedgingCluster(t)
	upload := uploadWithHedge(c, gateway)
	requirePendingDuplicate(c, upload)
	c.DestroyDirectories() // no needle names the duplicate any more, and the backup lacks the link
	c.RestoreBackup()
	waitForDuplicateStatus(c, upload)
	c.GetShell().PurgeObjects(upload.ID)
}

func TestDuplicateIsDiscardedWithoutItsGatewayAndTheDirectories(t *testing.T) {
	c, gateway := startHedgingCluster(t)
	upload := uploadWithHedge(c, gateway, slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
	c.DestroyProcesses(gateway)
	c.DestroyDirectories()
	c.StartProcesses(gateway)
	c.RestoreBackup()
	c.WaitUntilRecovered()
	harness.WaitUntil(t, "only the object has its size", func() error {
		if slices.ContainsFunc(c.ListObjects(), func(listed history.ListedObject) bool { return listed.Size == hedgedSize && listed.ID != upload.ID }) {
			return errors.New("the duplicate is listed")
		}
		return nil
	})
	c.VerifyAllObjects()
}

func TestHedgedObjectAndItsDuplicateAreFoundAfterConversion(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 7, Settings: []string{"directory.trash_retention=72h", twoWriteReplicas}})
	shell, upload := c.GetShell(), uploadWithHedge(c, c.Sites[0].Nodes[6])
	shell.ConvertAll()
	require.Positive(t, c.WaitUntilRedundant())
	c.VerifyAllObjects()
	requirePendingDuplicate(c, upload)
	shell.PurgeObjects(upload.ID)
}
