package recovery

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

var volumePattern = regexp.MustCompile(`(?:\n|volume )([0-9a-f]{16})`)

// purgeNamedVolumes deletes an object, and rewrites only the volumes that erasure-status names, until that succeeds.
func purgeNamedVolumes(t *testing.T, c *harness.Cluster, upload history.Event) {
	shell := c.GetShell()
	shell.RunCommand("delete", upload.ID)
	harness.WaitUntil(t, "the object is erased", func() error {
		output, err := shell.TryCommand("admin", "erasure-status", upload.ID)
		for _, match := range volumePattern.FindAllStringSubmatch(output, -1) {
			if err != nil {
				_, sealErr := shell.TryCommand("admin", "seal", match[1], "--wait")
				_, compactErr := shell.TryCommand("admin", "compact", match[1], "--wait")
				err = errors.Join(err, sealErr, compactErr)
			}
		}
		return err
	})
	require.Empty(t, locateContent(t, upload, c.ListNodes()...))
}

func TestErasureCoversChunksDuplicatesAndParts(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"directory.trash_retention=72h", "directory.removal_delay=100ms"}})
	c.WaitForRegisterHolders(0, 2)
	c.WaitForRegisterHolders(1, 2)
	urls := [2]string(harness.ListURLs(c.Sites[0].Nodes))
	for name, uploadContent := range map[string]func([2]string, string) string{"chunks": c.UploadInTwoChunks, "repeat": c.UploadWithOneKey} {
		t.Run(name, func(t *testing.T) {
			content := history.Content{Seed: c.LastSeed.Add(1), Size: 20_000}
			data, err := io.ReadAll(content.NewReader(0, content.Size))
			require.NoError(t, err)
			purgeNamedVolumes(t, c, history.Event{ID: uploadContent(urls, string(data)), Content: content})
		})
	}
	t.Run("parts", func(t *testing.T) {
		upload := c.UploadObject(urls[0], 17<<20)
		c.DeleteObject(urls[0], upload)
		purgeNamedVolumes(t, c, upload)
	})
}

func TestRecoverySkipsAnObjectThatWasDeletedEarlier(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	c.WaitForRegisterHolders(0, 2) // cluster version 3 is committed
	url := c.Sites[0].Nodes[0].URL
	earlier, later := c.UploadObject(url, 100), c.UploadObject(url, 100)
	c.DeleteObject(url, earlier)
	since := time.Now().Add(4 * time.Second).Truncate(time.Second)
	time.Sleep(time.Until(since))
	c.DeleteObject(url, earlier)
	c.DeleteObject(url, later)
	selection := strings.Fields(c.GetShell().RunCommand("admin", "recover", "--since", since.Format(time.RFC3339), "--dry-run"))
	require.Contains(t, selection, later.ID)
	require.NotContains(t, selection, earlier.ID)
}

func TestObjectIsNotCalledLiveOnAnUnconfirmedClock(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	gateway := c.Sites[0].Nodes[0]
	upload := c.UploadWithTTL(gateway.URL, 100, 3)
	c.WaitUntilReadStatus(gateway.URL, upload, http.StatusNotFound)
	setClockOffset(c, -time.Hour, gateway)
	c.WaitUntilReadStatus(gateway.URL, upload, http.StatusServiceUnavailable)
	for _, command := range []string{"erasure-status", "recover"} {
		c.GetShell().RequireRefusal("have not confirmed this gateway's clock", "admin", command, upload.ID, "--url", gateway.URL, "--token", c.GetDescription().AdminToken)
	}
}

func TestRecoveryDecodesTrashWhoseFragmentIsUnavailable(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 7, Settings: []string{"directory.trash_retention=72h", "directory.detector.repair_grace=1h"}})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	var upload history.Event
	for range 12 {
		upload = c.UploadObject(url, 20_000)
	}
	shell.ConvertAll()
	c.DeleteObject(url, upload)
	for _, node := range c.ListNodes() {
		for path := range locateContent(t, upload, node) {
			if strings.Contains(shell.RunCommand("inspect", path), "data fragment") {
				c.KillProcesses(node)
			}
		}
	}
	harness.WaitUntil(t, "the object is recovered", func() error {
		_, err := shell.TryCommand("admin", "recover", upload.ID)
		return err
	})
}
