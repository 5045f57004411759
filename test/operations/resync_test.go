package operations

import (
	"testing"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookLimitResync(t *testing.T) {
	const objectCount, objectSize = 12, 500_000
	c := harness.StartCluster(t, harness.Options{Settings: []string{"directory.detector.repair_grace=2s"}})
	shell := c.GetShell()
	for range objectCount {
		c.UploadObject(c.Sites[1].Nodes[0].URL, objectSize)
	}
	c.WaitForNewestVersion(c.Sites[1].Nodes...)
	shell.RunCommand("admin", "seal", "--all", "--wait")
	shell.RequireRefusal(`expected a rate such as "100Gbit"`, "admin", "limit-resync", "--link-budget", "100")
	c.DestroyProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	setBudget := func(budget string) {
		harness.WaitUntil(t, "the budget is set", func() error {
			_, err := shell.TryCommand("admin", "limit-resync", "--link-budget", budget)
			return err
		})
	}
	waitForResync := func(condition string, isExpected func(protocol.ResyncStatus) bool) {
		shell.WaitForStatus(condition, func(status admin.Status) bool {
			return status.Sites[0].Resync != nil && isExpected(*status.Sites[0].Resync)
		})
	}

	// Without nodes nothing is copied, so the backlog is stable.
	c.BootstrapDirectory(cluster.SiteA)
	setBudget("1Mbit")
	c.KillProcesses(c.Sites[0].Directory...)
	c.StartProcesses(c.Sites[0].Directory...)
	waitForResync("a new leader has the backlog and the budget", func(resync protocol.ResyncStatus) bool {
		return resync.BytesByAge[0].ByteCount >= objectCount*objectSize && resync.BudgetBitsPerSecond == 1e6 && resync.LackingBytes > 0
	})

	c.StartProcesses(c.Sites[0].Nodes...)
	waitForResync("the jobs are paced", func(resync protocol.ResyncStatus) bool {
		return resync.RemainingSeconds != nil && resync.BitsPerSecond < 2e6
	})
	setBudget("default")
	shell.RunAudit()
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}
