package recovery

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// isReportedNotFound reads upload until the answer is 404 or duration has passed.
func isReportedNotFound(c *harness.Cluster, url string, upload history.Event, duration time.Duration) bool {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(50 * time.Millisecond) {
		if c.Client.GetObject(url, upload).Reply.Status == http.StatusNotFound {
			return true
		}
	}
	return false
}

func TestStepOfAllClocksEndsNoExpiryAndNoTrash(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2, Settings: []string{"directory.trash_retention=1h"}})
	gateway := c.Sites[0].Nodes[0]
	c.UploadWithTTL(c.Sites[1].Nodes[0].URL, 1000, 3600) // site b has a time too
	expiring, deleted := c.UploadWithTTL(gateway.URL, 1000, 3600), c.UploadObject(gateway.URL, 20_000)
	c.DeleteObject(gateway.URL, deleted)
	time.Sleep(clockObservationTime / 2)

	setClockOffset(c, 48*time.Hour, c.ListNodes()...)
	require.False(t, isReportedNotFound(c, gateway.URL, expiring, clockObservationTime/2))
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait") // both leaders examine the volumes
	c.RestartProcess(gateway)
	require.False(t, isReportedNotFound(c, gateway.URL, expiring, clockObservationTime))

	setClockOffset(c, 0, c.ListNodes()...)
	c.WaitUntilReadStatus(gateway.URL, expiring, http.StatusOK)
	for _, upload := range []history.Event{expiring, deleted} {
		require.GreaterOrEqual(t, len(locateContent(t, upload, c.ListNodes()...)), 2*cluster.ReplicasPerSite)
	}
}

// restartWithClockOffset stops every process before it starts the first.
func restartWithClockOffset(c *harness.Cluster, offset time.Duration) {
	c.KillProcesses(c.ListProcesses()...)
	setClockOffset(c, offset, c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
}

func TestClusterThatStartsWithAllClocksAheadErasesNothing(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2, Settings: []string{"directory.trash_retention=1h"}})
	url := c.Sites[0].Nodes[0].URL
	expiring, deleted := c.UploadWithTTL(url, 1000, 3600), c.UploadObject(url, 20_000)
	c.DeleteObject(url, deleted)
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	time.Sleep(clockObservationTime)

	restartWithClockOffset(c, 48*time.Hour)
	c.GetShell().WaitUntilHealthy()
	time.Sleep(clockObservationTime)
	c.GetShell().RunCommand("admin", "scrub", "--all", "--wait") // both leaders examine the volumes
	time.Sleep(clockObservationTime)

	restartWithClockOffset(c, 0)
	for _, upload := range []history.Event{expiring, deleted} {
		assert.GreaterOrEqual(t, len(locateContent(t, upload, c.ListNodes()...)), 2*cluster.ReplicasPerSite, "object %s", upload.ID)
	}
	c.WaitUntilReadStatus(url, expiring, http.StatusOK)
}

func TestClusterThatStartsWithAllClocksAheadHidesNoObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	url := c.Sites[0].Nodes[0].URL
	upload := c.UploadWithTTL(url, 1000, 3600)
	restartWithClockOffset(c, 48*time.Hour)
	isHidden := isReportedNotFound(c, url, upload, harness.ConvergenceTimeout)
	require.False(t, isHidden)
}

func TestRollingRestartOfMembersAcceptsNoClockStep(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	url := c.Sites[1].Nodes[0].URL
	c.UploadWithTTL(c.Sites[0].Nodes[0].URL, 1000, 3600) // site a has a time too
	upload := c.UploadWithTTL(url, 1000, 3600)
	require.False(t, isReportedNotFound(c, url, upload, clockObservationTime/2))

	setClockOffset(c, 48*time.Hour, c.ListNodes()...)
	c.KillProcesses(c.Sites[0].Directory...)
	c.StartProcesses(c.Sites[0].Directory...)
	require.False(t, isReportedNotFound(c, url, upload, clockObservationTime))
	for _, member := range c.Sites[1].Directory {
		c.RestartProcess(member)
	}
	require.False(t, isReportedNotFound(c, url, upload, clockObservationTime))

	setClockOffset(c, 0, c.ListNodes()...)
	for _, node := range c.ListNodes() {
		c.WaitUntilReadStatus(node.URL, upload, http.StatusOK)
	}
}

func TestWrongStartIsCorrectedAfterARollingRestartOfMembers(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	site := c.Sites[0]
	url := site.Nodes[0].URL
	upload := c.UploadWithTTL(url, 1000, 3600)
	require.False(t, isReportedNotFound(c, url, upload, clockObservationTime/2))

	setClockOffset(c, 48*time.Hour, site.Nodes...)
	c.KillProcesses(site.Directory...)
	c.StartProcesses(site.Directory...)
	require.False(t, isReportedNotFound(c, url, upload, clockObservationTime))
	for _, member := range site.Directory {
		c.RestartProcess(member)
	}

	setClockOffset(c, 0, site.Nodes...)
	c.RestartProcess(site.Nodes[0]) // discards the last time on which the sites agreed
	c.WaitUntilReadStatus(url, upload, http.StatusOK)
}
