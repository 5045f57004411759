package recovery

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// waitUntilErased compacts all volumes until erasure-status reports id as erased.
func waitUntilErased(shell harness.Shell, id string) {
	harness.WaitUntil(shell.T, "erasure-status prints erased", func() error {
		shell.RunCommand("admin", "seal", "--all", "--wait")
		shell.RunCommand("admin", "compact", "--all", "--purge-trash", "--wait")
		if output, _ := shell.TryCommand("admin", "erasure-status", id); !strings.Contains(output, ",erased,") {
			return fmt.Errorf("output is %q", output)
		}
		return nil
	})
}

// A crash just after the 201 leaves the same disks as one just before it, so only the application can tell them apart.
func TestLastUploadsOfACrashedGatewayStayAndKeepTheSameContentPending(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	shell, crashing, otherURL := c.GetShell(), c.Sites[0].Nodes[1], c.Sites[1].Nodes[0].URL
	c.UploadObject(otherURL, 100)
	c.UploadObject(crashing.URL, 100)
	uploadTwice := func(firstURL string) (first, repeat history.Event) {
		content := history.Content{Seed: c.LastSeed.Add(1), Size: 20_000}
		repeat, first = c.Client.UploadObject(otherURL, content), c.Client.UploadObject(firstURL, content)
		require.True(t, first.IsAcknowledged() && repeat.IsAcknowledged())
		return first, repeat
	}
	_, repeatWithoutCrash := uploadTwice(otherURL)
	used, repeatOfUsed := uploadTwice(crashing.URL)
	unused, repeatOfUnused := uploadTwice(crashing.URL)
	endFault := c.BeginFault(history.Crash, crashing)
	c.KillProcesses(crashing)
	c.StartProcesses(crashing)
	endFault()
	for _, repeat := range []history.Event{repeatWithoutCrash, repeatOfUsed, repeatOfUnused} {
		c.DeleteObject(otherURL, repeat)
	}
	waitUntilErased(shell, repeatWithoutCrash.ID)
	shell.RequireRefusal("confirm-in-use "+used.ID, "admin", "erasure-status", repeatOfUsed.ID)
	shell.RequireRefusal("confirm-in-use "+unused.ID, "admin", "erasure-status", repeatOfUnused.ID)
	c.VerifyAllObjects()

	shell.RunCommand("admin", "confirm-in-use", used.ID)
	shell.RunCommand("admin", "erasure-status", repeatOfUsed.ID)
	c.DeleteObject(otherURL, unused)
	waitUntilErased(shell, repeatOfUnused.ID)
	c.VerifyAllObjects()
}

func TestFirstAttemptOfAKeyedUploadFollowsTheDeleteOfItsRepeat(t *testing.T) {
	const content = "the bytes of one keyed upload"
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 3})
	shell, crashing := c.GetShell(), c.Sites[0].Nodes[1]
	sendUpload := func(url string) (status int, location string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/objects", strings.NewReader(content))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.GetDescription().Token)
		request.Header.Set("Idempotency-Key", "key")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode, url + response.Header.Get("Location")
	}
	waitForCopyCount := func(expectedCount int) {
		harness.WaitUntil(t, fmt.Sprint(expectedCount, " copies are live"), func() error {
			output, err := shell.TryCommand("admin", "list")
			if count := strings.Count(output, fmt.Sprintf(",%d,", len(content))); count != expectedCount {
				return fmt.Errorf("listing has %d copies", count)
			}
			return err
		})
	}
	shell.WaitUntilHealthy()
	c.WaitForRegisterHolders(cluster.SiteA, 3)
	c.UploadObject(crashing.URL, 100)

	// All four stores get the needle, but the gateway gets no confirmation, and cannot commit the discard.
	endCut := c.BeginInterval(history.Partition)
	c.SetLinkCut([2]bool{cluster.SiteB: true})
	c.BlockTraffic(crashing, slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
	status, _ := sendUpload(crashing.URL)
	require.Equal(t, http.StatusServiceUnavailable, status)
	c.KillProcesses(crashing)
	require.NoError(t, os.RemoveAll(filepath.Join(crashing.DataDirectory, "gateway")))
	c.UnblockTraffic()
	c.SetLinkCut([2]bool{})
	endCut()
	c.StartProcesses(crashing)

	var location string
	harness.WaitUntil(t, "the repeat succeeds", func() error {
		if status, location = sendUpload(c.Sites[1].Nodes[0].URL); status != http.StatusCreated {
			return fmt.Errorf("status is %d", status)
		}
		return nil
	})
	waitForCopyCount(2)
	shell.RunCommand("delete", location)
	waitForCopyCount(0)
	waitUntilErased(shell, location)
}
