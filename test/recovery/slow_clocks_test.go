package recovery

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// stopClusterAfterExpiry returns a stopped cluster that still stores upload, for which url has answered 404.
func stopClusterAfterExpiry(t *testing.T) (c *harness.Cluster, url string, upload history.Event) {
	c = harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	url = c.Sites[1].Nodes[0].URL
	upload = c.UploadWithTTL(url, 1000, 20)
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteA)...) // so that the expired volume stays
	c.WaitUntilReadStatus(url, upload, http.StatusNotFound)
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	return c, url, upload
}

func isServedWithinTimeout(c *harness.Cluster, url string, upload history.Event) bool {
	isServed := false
	for deadline := time.Now().Add(harness.ConvergenceTimeout); !isServed && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		isServed = c.Client.GetObject(url, upload).Reply.Status == http.StatusOK
	}
	return isServed
}

func TestSiteThatRestartsWithSlowClocksServesNoExpiredObject(t *testing.T) {
	c, url, upload := stopClusterAfterExpiry(t)
	survivors := c.ListSiteProcesses(cluster.SiteB)
	setClockOffset(c, -time.Hour, survivors...)
	c.StartProcesses(survivors...)
	c.ConfirmDisks(cluster.SiteB)
	require.False(t, isServedWithinTimeout(c, url, upload))

	c.KillProcesses(survivors...)
	setClockOffset(c, 0, survivors...)
	c.StartProcesses(survivors...)
	c.ConfirmDisks(cluster.SiteB)
	c.WaitUntilReadStatus(url, upload, http.StatusNotFound)
}

func TestClusterThatRestartsWithSlowClocksServesNoExpiredObject(t *testing.T) {
	c, url, upload := stopClusterAfterExpiry(t)
	setClockOffset(c, -time.Hour, c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
	isServed := isServedWithinTimeout(c, url, upload)
	require.False(t, isServed)
}
