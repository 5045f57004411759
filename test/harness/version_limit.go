package harness

import (
	"bytes"
	"os"
	"slices"

	"github.com/stretchr/testify/require"
)

// PermitVersion3 restarts all directory members with max_cluster_version raised from 2 to 3.
func (c *Cluster) PermitVersion3() {
	members := slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)
	c.KillProcesses(members...)
	for _, member := range members {
		config, err := os.ReadFile(c.GetConfigPath(member.Name))
		require.NoError(c.T, err)
		config = bytes.Replace(config, []byte("max_cluster_version = 2"), []byte("max_cluster_version = 3"), 1)
		require.NoError(c.T, os.WriteFile(c.GetConfigPath(member.Name), config, 0o600))
	}
	c.StartProcesses(members...)
}
