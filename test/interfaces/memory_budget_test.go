package interfaces

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/store/jobs"
	"github.com/mipic/haystore/test/harness"
)

func TestLeastMemoryLimitHoldsEveryReserveAndTheLargestJob(t *testing.T) {
	const diskCount = 2
	limit := node.Config{Disks: make([]string, diskCount)}.GetMinMemoryLimit()
	c := harness.StartCluster(t, harness.Options{DisksPerNode: diskCount, Settings: []string{"memory_limit=" + limit.String()}})
	for _, process := range c.ListNodes() {
		c.UploadObject(process.URL, needle.MaxContentLength)
	}
	for _, process := range c.ListNodes() {
		usedBytes := sumMetric(c, `haystore_limiter_used\{.*resource="node_memory".*\}`, process)
		budgetBytes := sumMetric(c, `haystore_limiter_limit\{.*resource="node_memory".*\}`, process)
		c.Logf("%s has reserved %.1f of %.1f MiB", process.Name, usedBytes/(1<<20), budgetBytes/(1<<20))
		require.Greater(t, usedBytes, float64(5*needle.MaxContentLength))
		require.LessOrEqual(t, usedBytes+jobs.MinMemory, budgetBytes)
		require.Less(t, budgetBytes, float64(limit))
	}
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}
