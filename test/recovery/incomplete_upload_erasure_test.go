package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// compactVolumesOfSite compacts the volumes in status that were written in the same site as upload.
func compactVolumesOfSite(shell harness.Shell, upload history.Event, status string) {
	for _, id := range regexp.MustCompile(getVolumeText(upload)[:8]+"[0-9a-f]{8}").FindAllString(status, -1) {
		shell.RunCommand("admin", "seal", id, "--wait")
		shell.RunCommand("admin", "compact", id, "--wait")
	}
}

// eraseOwnNeedles deletes the upload, and compacts only the volumes that site B's gateways have written.
func eraseOwnNeedles(c *harness.Cluster, upload history.Event) (status string) {
	shell := c.GetShell()
	c.DeleteObject(upload.URL, upload)
	harness.WaitUntil(c.T, "the upload's own needles are erased", func() error {
		status, _ = shell.TryCommand("admin", "erasure-status", upload.ID)
		if isSettledStatus(status) {
			return nil
		}
		compactVolumesOfSite(shell, upload, status)
		return errors.New(status)
	})
	return status
}

func waitUntilPartIsReplicated(c *harness.Cluster, upload pausedUpload) {
	lastBytes := upload.content[manifest.PartSize-32 : manifest.PartSize]
	lackingNodes := slices.Clone(c.ListNodes())
	harness.WaitUntil(c.T, "every write replica has the whole first part", func() error {
		lackingNodes = slices.DeleteFunc(lackingNodes, func(node clusterfile.Process) bool {
			return checkAbsentFromNodes([]clusterfile.Process{node}, lastBytes) != nil
		})
		if holderCount := len(c.ListNodes()) - len(lackingNodes); holderCount < 2*cluster.ReplicasPerSite {
			return fmt.Errorf("%d nodes have it", holderCount)
		}
		return nil
	})
}

func TestPartsOfAFailedUploadKeepItsRepeatPending(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		contentLength int64
		killsGateway  bool
	}{"disconnected client": {pausedUploadSize, false}, "crashed gateway": {pausedUploadSize, true}, "undeclared size": {-1, false}} {
		t.Run(name, func(t *testing.T) {
			c := harness.StartCluster(t, harness.Options{NodesPerSite: 3, Settings: []string{"gateway.stall_timeout=10m", "directory.trash_retention=72h"}})
			gateway, otherURL := c.Sites[0].Nodes[1], c.Sites[1].Nodes[0].URL
			failed := startPausedUploadWithLength(c, gateway.URL, test.contentLength)
			if test.killsGateway {
				waitUntilPartIsReplicated(c, failed) // the stores purge an unfinished part by themselves
				c.KillProcesses(gateway)
				c.StartProcesses(gateway)
				c.WaitUntilRecovered()
			}
			failed.body.CloseWithError(errors.New("injected disconnect"))
			require.Empty(t, <-failed.location)
			if test.contentLength > 0 {
				require.Contains(t, eraseOwnNeedles(c, c.UploadObject(otherURL, pausedUploadSize+1)), ",erased,")
			}
			repeat := c.UploadObject(otherURL, pausedUploadSize)
			require.Contains(t, eraseOwnNeedles(c, repeat), "may have left a part")
			require.Error(t, checkAbsentFromDisks(c, failed.getSample()))
			waitUntilErased(c.GetShell(), repeat.ID)
			require.NoError(t, checkAbsentFromDisks(c, failed.getSample()))
		})
	}
}

// killGatewayWithinPart leaves what a kill during the write of the first part leaves: half of it in the gateway's own store, and nothing elsewhere.
func killGatewayWithinPart(c *harness.Cluster, gateway clusterfile.Process) pausedUpload {
	c.UploadObject(gateway.URL, pausedUploadSize+1) // opens the volume for parts
	defer c.BeginInterval(history.Partition)()
	otherNodes := slices.DeleteFunc(slices.Clone(c.ListNodes()), func(node clusterfile.Process) bool { return node.Name == gateway.Name })
	c.BlockTraffic(gateway, otherNodes...)
	failed := startPausedUploadWithLength(c, gateway.URL, pausedUploadSize)
	c.KillProcesses(gateway)
	c.UnblockTraffic()
	failed.body.CloseWithError(errors.New("injected disconnect"))
	require.Empty(c.T, <-failed.location)

	paths, err := harness.ListFiles(gateway)
	require.NoError(c.T, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.T, err)
		if offset := bytes.Index(content, failed.getSample()); offset >= 0 {
			require.NoError(c.T, os.Truncate(path, int64(min(len(content), offset+manifest.PartSize/2))))
			require.NoError(c.T, os.RemoveAll(strings.TrimSuffix(path, volume.DataSuffix)+volume.IndexSuffix)) // no checkpoint covers a torn write
		}
	}
	require.NoError(c.T, checkAbsentFromNodes(otherNodes, failed.getSample()))
	return failed
}

// From cluster version 6 on, no append reaches only the gateway's own store.
func TestRepeatIsErasedOnlyAfterATornPartOfItsFailedUpload(t *testing.T) {
	settings := []string{"gateway.stall_timeout=10m", "directory.trash_retention=72h", "directory.max_cluster_version=5"}
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 3, Settings: settings})
	gateway, shell := c.Sites[0].Nodes[1], c.GetShell()
	failed := killGatewayWithinPart(c, gateway)
	repeat := c.UploadObject(c.Sites[1].Nodes[0].URL, pausedUploadSize)
	c.DeleteObject(repeat.URL, repeat)
	require.Error(t, checkAbsentFromDisks(c, failed.getSample()))
	waitForStatus := func(description string, isExpected func(status string) bool) {
		harness.WaitUntil(t, description, func() error {
			status, _ := shell.TryCommand("admin", "erasure-status", repeat.ID)
			if strings.Contains(status, ",erased,") {
				require.NoError(t, checkAbsentFromDisks(c, failed.getSample()), status)
			}
			if isExpected(status) {
				return nil
			}
			compactVolumesOfSite(shell, repeat, status)
			return errors.New(status)
		})
	}
	waitForStatus("only the stopped store remains to be examined", func(status string) bool {
		return !strings.Contains(status, "deleted") && (strings.Contains(status, "did not confirm copy") || strings.Contains(status, "may have an unfinished append"))
	})
	c.StartProcesses(gateway)
	waitForStatus("the torn part is purged", func(status string) bool { return strings.Contains(status, ",erased,") })
}

func readLastBytes(t *testing.T, upload history.Event) []byte {
	lastBytes, err := io.ReadAll(upload.Content.NewReader(upload.Content.Size-32, 32))
	require.NoError(t, err)
	return lastBytes
}

// crashDuringAppend kills a gateway whose append has reached only its own store and a relay, and that relay. repeat is an erased object with that content,
// and earlier the gateway's previous upload.
func crashDuringAppend(t *testing.T) (_ *harness.Cluster, repeat, earlier history.Event, killed []clusterfile.Process) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2, Settings: []string{"directory.trash_retention=72h"}})
	gateway := c.Sites[0].Nodes[1] // with two nodes in each site, every relay is a holder
	repeat = c.UploadObject(c.Sites[1].Nodes[0].URL, hedgedSize)
	require.Contains(t, eraseOwnNeedles(c, repeat), ",erased,")
	earlier = c.UploadObject(gateway.URL, 10*hedgedSize) // so that the append is too little garbage for a compaction
	lastBytes := readLastBytes(t, repeat)
	require.NoError(t, checkAbsentFromDisks(c, lastBytes))
	lacksAppend := func(node clusterfile.Process) bool {
		return checkAbsentFromNodes([]clusterfile.Process{node}, lastBytes) == nil
	}
	defer c.BeginInterval(history.Partition)()
	c.BlockTraffic(gateway, c.Sites[0].Nodes[0])
	c.SeparateProcess(c.Sites[1].Nodes[0], c.Sites[1].Nodes[1])
	first := make(chan history.Event, 1)
	go func() { first <- c.Client.UploadObject(gateway.URL, repeat.Content) }()
	harness.WaitUntil(t, "a relay has the append", func() error {
		if len(slices.DeleteFunc(slices.Clone(c.Sites[1].Nodes), lacksAppend)) == 0 {
			return errors.New("no file of site b has its last bytes")
		}
		return nil
	})
	c.KillProcesses(gateway)
	require.False(t, (<-first).IsAcknowledged())
	relays := slices.DeleteFunc(slices.Clone(c.Sites[1].Nodes), lacksAppend)
	c.KillProcesses(relays...)
	c.UnblockTraffic()
	return c, repeat, earlier, append(relays, gateway)
}

// waitForSettledStatus returns the first output of erasure-status that does not wait for a crashed gateway.
func waitForSettledStatus(c *harness.Cluster, upload history.Event) (status string) {
	harness.WaitUntil(c.T, "the crashed gateway's volumes are settled", func() error {
		if status, _ = c.GetShell().TryCommand("admin", "erasure-status", upload.ID); !isSettledStatus(status) {
			return errors.New(status)
		}
		return nil
	})
	return status
}

func isSettledStatus(status string) bool {
	return strings.Contains(status, ",erased,") || strings.Contains(status, "may have left ")
}

func TestAppendThatReachedOnlySomeStoresKeepsItsRepeatPending(t *testing.T) {
	c, repeat, earlier, killed := crashDuringAppend(t)
	appendPaths := fmt.Sprint(locateContent(t, repeat, killed...))
	t.Log("the append is in", appendPaths)
	harness.WaitUntil(t, "only the stopped stores remain to be examined", func() error {
		status, _ := c.GetShell().TryCommand("admin", "erasure-status", repeat.ID)
		require.NotContains(t, status, ",erased,")
		if !strings.Contains(status, "may have an unfinished append") && !strings.Contains(status, "did not confirm copy") {
			return errors.New(status)
		}
		return nil
	})
	c.StartProcesses(killed...)
	c.WaitUntilRecovered()
	// After a slow append, the gateway prefers its spare volume. That is sealed empty, and its files are removed without a compaction.
	if status := waitForSettledStatus(c, repeat); strings.Contains(appendPaths, getVolumeText(earlier)) || !strings.Contains(status, ",erased,") {
		require.Contains(t, status, "may have left the copy")
		waitUntilErased(c.GetShell(), repeat.ID)
	}
	require.NoError(t, checkAbsentFromDisks(c, readLastBytes(t, repeat)))
}
