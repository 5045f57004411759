package recovery

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// The substitute is down, and site a's peer_directory_members still names the replaced site.
func TestRebuiltSiteReadsNothingFromAReplacedSiteThatItsSettingsName(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	url, replaced := c.Sites[cluster.SiteA].Nodes[0].URL, c.ListSiteProcesses(cluster.SiteB)
	deleted := c.UploadObject(url, 1000)
	standby := c.StartStandby(cluster.SiteB, 2)
	c.KillProcesses(replaced...)
	c.SubstituteSite(cluster.SiteB, standby)
	c.ConfirmUnreachable(cluster.SiteB)
	c.DeleteObject(url, deleted)
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	c.DestroyProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	require.NoError(t, c.SetCurrentGeneration(cluster.SiteB, 0))

	c.StartProcesses(replaced...)
	c.StartProcesses(c.Sites[cluster.SiteA].Nodes...)
	c.BootstrapDirectory(cluster.SiteA)
	isServed := func() bool {
		response, err := http.Get(url + "/v1/objects/" + deleted.ID) //nolint:noctx // the gateway bounds its read
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	require.Never(t, isServed, time.Minute, 100*time.Millisecond)
}
