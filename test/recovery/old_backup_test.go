package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestBackupFromBeforeTheUpgradeRemembersSkippedStores(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3, Build: harness.GetBuildOfVersion(t, cluster.Version2)})
	c.UploadObject(c.Sites[0].Nodes[0].URL, 1000)
	c.SaveBackupOfAnyVersion()
	c.SwitchBuild(harness.ReleaseBuild, c.ListProcesses()...)
	c.WaitForRegisterHolders(cluster.SiteA, 3)

	c.DestroyDirectories()
	c.RestoreBackup("--skip-store", "a=absent")
	c.WaitUntilRecovered()
	_, err := c.GetShell().TryCommand("admin", "list")
	require.ErrorContains(t, err, "the restore skipped node absent")
}
