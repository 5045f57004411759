package interfaces

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestLinkGainsAShardThatFollowsItsConditions(t *testing.T) {
	build := harness.NewMutatedBuild(harness.Mutation{PathPrefix: "internal/lab/devcluster/", OldText: "nodesPerLinkShard = 32", NewText: "nodesPerLinkShard = 2"})
	c := harness.StartCluster(t, harness.Options{Build: build, NodesPerSite: 2})
	c.SetLinkCut([2]bool{true, true})
	_, err := c.AddNodes(t.Context(), 1)
	require.NoError(t, err)

	var settings struct {
		LinkProxy string `toml:"link_proxy"`
	}
	require.NoError(t, toml.Unmarshal(harness.ReadFileContent(t, c.GetConfigPath("a-node-2")), &settings))
	target, err := c.GetRPCAddress("b-node-0")
	require.NoError(t, err)
	conn, err := net.Dial("tcp", strings.Replace(settings.LinkProxy, "127.0.0.1", "127.0.1.1", 1))
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target)
	readLine := func(timeout time.Duration) (string, error) {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		return bufio.NewReader(conn).ReadString('\n')
	}
	_, err = readLine(time.Second)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	c.SetLinkCut([2]bool{})
	line, err := readLine(harness.ConvergenceTimeout)
	require.NoError(t, err)
	require.Contains(t, line, "200 OK")
}
