package test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/clusterfile"
)

// TestOldOrEmptyDisksLoseNothing is the hardest case for sealing: the writer and all stores restart, and both
// replicas in the writer's site have lost acknowledged needles of a volume that was still open.
func TestOldOrEmptyDisksLoseNothing(t *testing.T) {
	for name, isWiped := range map[string]bool{"rolled back": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{settings: slices.Concat(eagerJobs, []string{noCache, "gateway.writer.volume_idle_timeout=1h"})})
			writerURL := c.sites[0].Nodes[0].URL
			targets := slices.Concat(c.sites[0].Nodes, []clusterfile.Process{c.sites[0].Directory[0], c.sites[1].Directory[0]})
			deleted := c.uploadObject(writerURL, 50_000)
			for _, target := range targets {
				c.copyData(target, target.DataDirectory+".snapshot")
			}
			for range 20 {
				c.uploadObject(writerURL, 50_000)
			}
			c.deleteObject(writerURL, deleted)

			c.killProcesses(c.listProcesses()...)
			for _, target := range targets {
				require.NoError(t, os.RemoveAll(target.DataDirectory))
				if !isWiped {
					require.NoError(t, os.Rename(target.DataDirectory+".snapshot", target.DataDirectory))
				}
			}
			// At first only the damaged site runs, and must not take its short replicas for the whole volume.
			c.startProcesses(slices.Concat(c.sites[0].Nodes, c.sites[0].Directory, c.sites[1].Directory)...)
			stopLoad := c.startLoad(scenarioRate)
			time.Sleep(8 * time.Second)
			stopLoad()
			c.startProcesses(c.listProcesses()...)
			c.waitUntilRecovered()
			c.waitUntilRedundant()
			c.killProcesses(c.sites[1].Nodes...)
			c.auditObjects(convergenceTimeout)
			c.requireNoViolations()
		})
	}
}
