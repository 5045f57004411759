package upgrade

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestIdempotencyKeysSurviveADirectUpgradeFromVersion2(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.GetBuildOfVersion(t, cluster.Version2), NodesPerSite: 3})
	// Each key has its home in the other site with a probability of one half.
	uploadWithKeys := func() (ids []string) {
		for index := range 40 {
			ids = append(ids, c.UploadWithKey(c.Sites[0].Nodes[0].URL, fmt.Sprint("key-", index), "content"))
		}
		return ids
	}
	expectedIDs := uploadWithKeys()
	for _, node := range c.ListNodes() {
		c.StopProcess(node.Name, syscall.SIGTERM) // version 2 logs a key only after a second, or when it stops
	}
	c.SwitchBuild(harness.ReleaseBuild, c.ListProcesses()...)
	waitUntilCommitted(c, cluster.NewestVersion)
	require.Equal(t, expectedIDs, uploadWithKeys())
}
