package recovery

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestBackupFromBeforeTheUpgradeRemembersSkippedStores(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3, Settings: []string{"directory.max_cluster_version=2"}})
	c.UploadObject(c.Sites[0].Nodes[0].URL, 1000)
	c.SaveBackupOfAnyVersion()
	members := slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)
	c.KillProcesses(members...)
	for _, member := range members {
		config, err := os.ReadFile(c.GetConfigPath(member.Name))
		require.NoError(t, err)
		config = bytes.Replace(config, []byte("max_cluster_version = 2"), []byte("max_cluster_version = 3"), 1)
		require.NoError(t, os.WriteFile(c.GetConfigPath(member.Name), config, 0o600))
	}
	c.StartProcesses(members...)
	c.WaitForRegisterHolders(cluster.SiteA, 3)

	c.DestroyDirectories()
	c.RestoreBackup("--skip-store", "a=absent")
	c.WaitUntilRecovered()
	_, err := c.GetShell().TryCommand("admin", "list")
	require.ErrorContains(t, err, "the restore skipped node absent")
}
