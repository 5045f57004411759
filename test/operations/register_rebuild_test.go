package operations

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRegistersSurviveARebuildThatStartsWithAnEmptyNode(t *testing.T) {
	const nodeCount, countPerKind = 4, 8
	c, registers, url := startClusterWithRegisters(t, harness.Options{NodesPerSite: nodeCount}, countPerKind)
	nodes := c.Sites[0].Nodes
	for _, node := range nodes[1:] {
		c.StopProcess(node.Name, syscall.SIGKILL)
	}
	c.DestroyProcesses(append(nodes[:1:1], c.Sites[0].Directory...)...)
	c.StartProcesses(nodes[0])
	c.BootstrapDirectory(cluster.SiteA)
	require.NoError(t, c.WaitUntilReady(t.Context(), nodes[0].Name))
	require.Equal(t, 1, registers.CountRefusedKeys(url, 1))
	c.StartProcesses(nodes[1:]...)
	c.WaitForRegisterHolders(cluster.SiteA, nodeCount)
	registers.RequireUnchanged(url)
	require.Zero(t, registers.CountRefusedKeys(url, 40))
}
