package upgrade

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// nextBuild stands for the next release. It supports one more cluster version, under which nodes register with a new
// field, which this build's members would refuse.
var nextBuild = harness.NewMutatedBuild(
	harness.Mutation{PathPrefix: "internal/cluster/version.go", OldText: "NewestVersion         = ", NewText: "NewestVersion = 1 + "},
	harness.Mutation{PathPrefix: "internal/cluster/node.go", OldText: "type Node struct {", NewText: "type Node struct { Added bool `cbor:\"Added,omitempty\" since:\"" + fmt.Sprint(cluster.NewestVersion+1) + "\"`"},
	harness.Mutation{PathPrefix: "internal/node/heartbeat.go", OldText: "for _, fillReport := ", NewText: "request.Node.Added = true; for _, fillReport := "},
)

func TestRunbookRollingUpgrade(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 4, LaterBuilds: []*harness.Build{nextBuild}})
	c.SetExecutable(nextBuild.GetExecutable(t))
	c.WaitUntilRecovered()
	firstIndex := len(c.GetEvents())
	c.RestartAllUnderLoad(func() {
		waitForBlocker(c, cluster.SiteB, cluster.NewestVersion, "node b-node-0 runs build")
		// A rollback of members whose logs have the registrations of the upgraded nodes.
		for _, build := range []*harness.Build{harness.ReleaseBuild, nextBuild} {
			c.SetExecutable(build.GetExecutable(t))
			c.RestartSafely(c.Sites[0].Directory[0], c.Sites[1].Directory[0])
		}
	}, func() {
		status := waitUntilCommitted(c, cluster.NewestVersion+1)
		require.Equal(t, cluster.NewestVersion+1, status.Sites[0].Nodes[0].Version.NewestVersion)
		require.Equal(t, cluster.NewestVersion+1, status.Sites[1].Directory.Members[0].Version.NewestVersion)
		c.WaitUntilUploaded(10)
	})
	c.RequireNoFailedRequests(firstIndex)
	c.VerifyAllObjects()
	requireEqualStates(c)
}

func TestDivergedMemberIsReported(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	members := c.Sites[0].Directory
	for _, member := range members {
		c.StopProcess(member.Name, syscall.SIGTERM)
	}
	database, err := pebble.Open(filepath.Join(members[0].DataDirectory, "state"), &pebble.Options{ErrorIfNotExists: true})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("x12345678"), nil, pebble.Sync))
	require.NoError(t, database.Close())
	c.StartProcesses(members...)
	c.WaitUntilRecovered()
	waitForComparison(c, cluster.SiteA, "different")
}
