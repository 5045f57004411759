package recovery

import (
	"slices"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestVolumeThatIsNewerThanARestoredBackupExpires(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	backupPath, configPath := c.GetFilePath("backup.gz"), c.GetConfigPath("b-directory-0")
	shell.RunCommand("directory", "backup", "--config", configPath, "--output", backupPath)
	rewritten := c.UploadWithTTL(url, 1000, 15)
	c.DeleteObject(url, c.UploadWithTTL(url, 1000, 15))
	for _, action := range []string{"seal", "compact"} {
		shell.RunCommand("admin", action, "--all", "--wait")
	}
	appended := c.UploadWithTTL(url, 1000, 10)
	c.UploadWithTTL(url, 1000, 3600)
	c.UploadObject(url, 1000)
	c.DestroyProcesses(slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)

	c.BootstrapDirectory(cluster.SiteA)
	harness.WaitUntil(t, "the restore succeeds", func() error {
		_, err := shell.TryCommand("directory", "restore", "--config", configPath, "--input", backupPath, "--deleted", "/dev/null")
		return err
	})
	c.BootstrapDirectory(cluster.SiteB)
	waitUntilVolumesAreRemoved(c, rewritten, appended)
	c.VerifyAllObjects()
}
