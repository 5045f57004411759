package recovery

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// clockObservationTime is ample for a step of the clocks to reach the site's time, and for its consequences.
const clockObservationTime = 8 * protocol.HeartbeatInterval

func setClockOffset(c *harness.Cluster, offset time.Duration, processes ...clusterfile.Process) {
	for _, process := range processes {
		c.UpdatePlan(process, func(plan *faults.Plan) { plan.WallClockOffset = offset })
	}
}

func TestSiteWhoseClocksAreAllAheadHidesNoObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	wrong, correct := c.Sites[0].Nodes[0], c.Sites[1].Nodes[0]
	upload := c.UploadWithTTL(wrong.URL, 1000, 3600)
	requireNeverNotFound := func() {
		require.False(t, isReportedNotFound(c, wrong.URL, upload, clockObservationTime))
	}
	setClockOffset(c, 48*time.Hour, c.ListSiteProcesses(cluster.SiteA)...)
	requireNeverNotFound()
	c.KillProcesses(wrong)
	c.StartProcesses(wrong)
	requireNeverNotFound()

	shortLived := c.UploadWithTTL(correct.URL, 1000, 5)
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	c.WaitUntilReadStatus(correct.URL, shortLived, http.StatusNotFound)
	c.WaitUntilReadStatus(correct.URL, upload, http.StatusOK)
	c.RequireNoViolations()
}

func TestWrongClockOfALeaderDoesNotEndTheTrashRetention(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string][2]time.Duration{"behind at the delete": {-48 * time.Hour, 0}, "ahead after the delete": {0, 48 * time.Hour}} {
		t.Run(name, func(t *testing.T) {
			c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2, Settings: []string{"directory.trash_retention=1h"}})
			url, members := c.Sites[0].Nodes[0].URL, slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)
			upload := c.UploadObject(url, 20_000)
			setClockOffset(c, offsets[0], members...)
			time.Sleep(clockObservationTime / 2)
			c.DeleteObject(url, upload)
			setClockOffset(c, offsets[1], members...)
			time.Sleep(clockObservationTime / 2)
			c.GetShell().RunCommand("admin", "seal", "--all", "--wait") // both leaders examine the volume
			time.Sleep(clockObservationTime)
			require.GreaterOrEqual(t, len(locateContent(t, upload, c.ListNodes()...)), 2*cluster.ReplicasPerSite)
		})
	}
}
