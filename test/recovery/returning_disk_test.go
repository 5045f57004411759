package recovery

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/test/harness"
)

// TestOldOrEmptyDisksLoseNothing is the hardest case for sealing: the writer and all stores restart, and both
// replicas in the writer's site have lost acknowledged needles of a volume that was still open.
func TestOldOrEmptyDisksLoseNothing(t *testing.T) {
	t.Parallel()
	for name, isWiped := range map[string]bool{"rolled back": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			c := harness.StartCluster(t, harness.Options{Settings: slices.Concat(harness.EagerJobs, []string{harness.NoCache, "gateway.writer.volume_idle_timeout=1h"})})
			writerURL := c.Sites[0].Nodes[0].URL
			targets := slices.Concat(c.Sites[0].Nodes, []clusterfile.Process{c.Sites[0].Directory[0], c.Sites[1].Directory[0]})
			deleted := c.UploadObject(writerURL, 50_000)
			for _, target := range targets {
				c.CopyData(target, target.DataDirectory+".snapshot")
			}
			for range 20 {
				c.UploadObject(writerURL, 50_000)
			}
			c.DeleteObject(writerURL, deleted)

			c.KillProcesses(c.ListProcesses()...)
			for _, target := range targets {
				require.NoError(t, os.RemoveAll(target.DataDirectory))
				if !isWiped {
					require.NoError(t, os.Rename(target.DataDirectory+".snapshot", target.DataDirectory))
				}
			}
			// At first only the damaged site runs, and must not take its short replicas for the whole volume.
			c.StartProcesses(slices.Concat(c.Sites[0].Nodes, c.Sites[0].Directory, c.Sites[1].Directory)...)
			stopLoad := c.StartLoad(harness.ScenarioRate)
			time.Sleep(8 * time.Second)
			stopLoad()
			c.StartProcesses(c.ListProcesses()...)
			c.WaitUntilRecovered()
			c.WaitUntilRedundant()
			c.KillProcesses(c.Sites[1].Nodes...)
			c.AuditObjects(harness.ConvergenceTimeout)
			c.RequireNoViolations()
		})
	}
}

// TestOneIntactWriteReplicaLosesNothing rolls back one site and one more machine under an open volume, and keeps the
// only intact write replica down until the others have been fenced.
func TestOneIntactWriteReplicaLosesNothing(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: slices.Concat(harness.EagerJobs, []string{harness.NoCache, "gateway.writer.volume_idle_timeout=1h"})})
	writerURL, nodes := c.Sites[0].Nodes[0].URL, c.ListNodes()
	rolledBack, intact := nodes[:3], nodes[3]
	c.UploadObject(writerURL, 50_000)
	for _, target := range rolledBack {
		c.CopyData(target, target.DataDirectory+".snapshot")
	}
	for range 20 {
		c.UploadObject(writerURL, 50_000)
	}

	c.KillProcesses(c.ListProcesses()...)
	c.DestroyProcesses(rolledBack...)
	for _, target := range rolledBack {
		require.NoError(t, os.Rename(target.DataDirectory+".snapshot", target.DataDirectory))
	}
	c.StartProcesses(slices.Concat(rolledBack, c.Sites[0].Directory, c.Sites[1].Directory)...)
	c.GetShell().WaitForStatus("the intact node's copies are missed", func(status admin.Status) bool {
		// If the writer has reported a count after the snapshots, the directories also know that needles are missing.
		return slices.Contains([]string{"at risk", "incomplete"}, status.Summary.Data.State) && status.Sites[1].Volumes.AtRisk > 0
	})
	time.Sleep(4 * time.Second) // several attempts to seal
	c.StartProcesses(intact)
	c.WaitUntilRecovered()
	c.WaitUntilRedundant()
	c.KillProcesses(intact)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}

// TestDeadMachineAfterRestartOfEveryProcess covers the cost of waiting for a write replica: the open volumes of the dead
// machine, unwritten spares included, regain their redundancy at once, but fail the audit until it is removed.
func TestDeadMachineAfterRestartOfEveryProcess(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 4, Settings: slices.Concat(harness.EagerJobs, []string{"gateway.writer.volume_idle_timeout=1h"})})
	shell, dead, drained := c.GetShell(), c.Sites[0].Nodes[3], c.Sites[0].Nodes[2]
	for _, node := range c.ListNodes() {
		c.UploadObject(node.URL, 50_000)
	}
	c.KillProcesses(c.ListProcesses()...)
	c.DestroyProcesses(dead)
	c.Sites[0].Nodes = c.Sites[0].Nodes[:3]
	c.StartProcesses(slices.Concat(c.Sites[0].Nodes, c.Sites[1].Nodes, c.Sites[0].Directory, c.Sites[1].Directory)...)
	shell.WaitForStatus("the dead node is down", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Sites[0].Nodes, func(node admin.Node) bool { return node.Name == dead.Name && node.Health == "down" })
	})
	for _, node := range c.Sites[0].Nodes {
		shell.RunCommand("admin", "safe-to-restart", node.Name, "--wait")
	}
	shell.WaitForStatus("every volume has all its shards", func(status admin.Status) bool {
		return !slices.ContainsFunc(status.Sites[:], func(site admin.Site) bool {
			counts := site.Volumes
			return counts.IsCounting || counts.Degraded+counts.AtRisk+counts.Unreadable+counts.Incomplete > 0
		})
	})
	shell.RequireRefusal("may have more needles on "+dead.Name, "admin", "audit")
	c.AuditObjects(harness.ConvergenceTimeout)

	shell.RequireRefusal("last copy of the newest objects", "admin", "remove-node", dead.Name)
	shell.RunCommand("admin", "remove-node", dead.Name, "--force")
	shell.RunCommand("admin", "drain", drained.Name, "--wait")
	shell.RunCommand("admin", "seal", "--all", "--wait")
	c.VerifyAllObjects()
	c.WaitUntilRedundant()
}
