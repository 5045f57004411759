package harness

import (
	"context"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/history"
)

// RestartSafely follows the runbook of a rolling restart for each of processes in turn.
func (c *Cluster) RestartSafely(processes ...clusterfile.Process) {
	for _, process := range processes {
		c.GetShell().RunCommand("admin", "safe-to-restart", process.Name, "--wait")
		c.Logf("restarting %s", process.Name)
		c.RestartProcess(process)
	}
}

// RestartAllUnderLoad restarts every process while a load runs that stands for a load balancer, from which a node is
// withdrawn before it stops. The first node of each site goes last. Both callbacks run under load.
// Each of extraLoads runs beside it, with one serving gateway of each site.
func (c *Cluster) RestartAllUnderLoad(beforeLastNodes, afterLastNodes func(), extraLoads ...func(ctx context.Context, urls [2]string)) {
	runUnderLoad := func(servingIndex int, finish func(), restarted ...clusterfile.Process) {
		ctx, cancel := context.WithCancel(c.T.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		urls := [][]string{{c.Sites[0].Nodes[servingIndex].URL}, {c.Sites[1].Nodes[servingIndex].URL}}
		load.Go(func() {
			c.Client.RunLoad(ctx, history.Load{
				Sites: urls, Seed: c.LastSeed.Add(1), RequestsPerSecond: 60, MaxLiveBytes: 64 << 20, RepeatedPercent: 20, ResumablePercent: 20, TokenPercent: 20,
				KeepsExpiringObjects: true, // the caller may read one afterwards
			})
		})
		for _, runLoad := range extraLoads {
			load.Go(func() { runLoad(ctx, [2]string{urls[0][0], urls[1][0]}) })
		}
		c.WaitUntilUploaded(5)
		c.RestartSafely(restarted...)
		finish()
	}
	siteA, siteB := c.Sites[0], c.Sites[1]
	runUnderLoad(0, beforeLastNodes, slices.Concat(siteA.Directory, siteA.Nodes[1:], siteB.Directory, siteB.Nodes[1:])...)
	runUnderLoad(1, afterLastNodes, siteA.Nodes[0], siteB.Nodes[0])
	c.GetShell().RunCommand("admin", "audit", "--wait") // unlike RunAudit, it fails for an unverified tail
}
