package recovery

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/test/harness"
)

func TestSiteThatRestartsWithSlowClocksServesNoExpiredObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	url, survivors := c.Sites[1].Nodes[0].URL, c.ListSiteProcesses(cluster.SiteB)
	upload := c.UploadWithTTL(url, 1000, 20)
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteA)...) // so that the expired volume stays
	c.WaitUntilReadStatus(url, upload, http.StatusNotFound)
	c.KillProcesses(survivors...)
	setClockOffset(c, -time.Hour, survivors...)
	c.StartProcesses(survivors...)
	isServed := false
	for deadline := time.Now().Add(harness.ConvergenceTimeout); !isServed && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		isServed = c.Client.GetObject(url, upload).Reply.Status == http.StatusOK
	}
	knownbug.ExpectFailure(t, "slow-clocks-serve-expired", func(t require.TestingT) { require.False(t, isServed) })
}
