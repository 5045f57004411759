package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookConfirmDisks(t *testing.T) {
	const remedy = "haystore admin confirm-disks --only-site a"
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	shell, site, gateway := c.GetShell(), c.ListSiteProcesses(cluster.SiteA), c.Sites[0].Nodes[0]
	live, deleted := c.UploadObject(gateway.URL, 1000), c.UploadObject(gateway.URL, 1000)
	c.DeleteObject(gateway.URL, deleted)
	c.KillProcesses(c.ListProcesses()...)
	c.StartProcesses(site...)
	harness.WaitUntil(t, "the refusal of a read names the command", func() error {
		reply := c.Client.GetObject(gateway.URL, live).Reply
		require.Contains(t, []int{0, http.StatusServiceUnavailable}, reply.Status)
		if !strings.Contains(reply.Message, remedy) {
			return fmt.Errorf("the reply is %+v", reply)
		}
		return nil
	})
	shell.WaitForStatus("the status names the command", func(status admin.Status) bool { return strings.Contains(status.Summary.Data.Detail, remedy) })
	shell.RequireRefusal("--only-site", "admin", "confirm-disks")
	shell.RunCommand(strings.Fields(remedy)[1:]...)
	c.WaitUntilReadStatus(gateway.URL, live, http.StatusOK)
	c.WaitUntilReadStatus(gateway.URL, deleted, http.StatusNotFound)

	// One running node is a witness.
	restarted := append(slices.Clone(c.Sites[0].Directory), gateway)
	c.WaitUntilReadStatus(c.Sites[0].Nodes[1].URL, live, http.StatusOK)
	time.Sleep(3 * protocol.HeartbeatInterval) // a heartbeat's response makes it one
	c.KillProcesses(restarted...)
	c.StartProcesses(restarted...)
	c.WaitUntilReadStatus(gateway.URL, live, http.StatusOK)

	c.StartProcesses(c.ListProcesses()...)
	shell.WaitUntilHealthy()
	c.VerifyAllObjects()
}

func TestLostKeyGivesNoNotFound(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	gateway := c.Sites[0].Nodes[0]
	live := c.UploadObject(gateway.URL, 1000)
	c.KillProcesses(c.ListNodes()...)
	c.DestroyProcesses(slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
	require.NoError(t, os.RemoveAll(filepath.Join(gateway.DataDirectory, "gateway", "routes")))
	c.BootstrapDirectory(cluster.SiteA)
	c.BootstrapDirectory(cluster.SiteB)
	c.StartProcesses(c.ListNodes()...)
	c.UploadObject(gateway.URL, 1000) // needs the inventory of each disk
	c.WaitUntilReadStatus(gateway.URL, live, http.StatusServiceUnavailable)
}
