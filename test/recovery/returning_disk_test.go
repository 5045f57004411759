package recovery

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/test/harness"
)

// TestOldOrEmptyDisksLoseNothing is the hardest case for sealing: the writer and all stores restart, and both
// replicas in the writer's site have lost acknowledged needles of a volume that was still open.
func TestOldOrEmptyDisksLoseNothing(t *testing.T) {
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
