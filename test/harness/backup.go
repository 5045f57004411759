package harness

import (
	"os"
	"slices"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

const backupName, backupMember = "backup.gz", "b-directory-0"

// SaveBackup backs up site b's directory once it has committed the newest cluster version.
func (c *Cluster) SaveBackup() (path string) {
	c.GetShell().WaitForStatus("the newest cluster version is committed", func(status admin.Status) bool {
		return status.Sites[cluster.SiteB].ClusterVersion.Committed == cluster.NewestVersion
	})
	return c.SaveBackupOfAnyVersion()
}

// SaveBackupOfAnyVersion is SaveBackup without the wait.
func (c *Cluster) SaveBackupOfAnyVersion() (path string) {
	path = c.GetFilePath(backupName)
	c.GetShell().RunCommand("directory", "backup", "--config", c.GetConfigPath(backupMember), "--output", path)
	return path
}

// DestroyDirectories destroys the members of both sites.
func (c *Cluster) DestroyDirectories() {
	c.DestroyProcesses(slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
}

// RestoreBackup follows the runbook from step 2 on, with the result of SaveBackup and no listed deletes.
func (c *Cluster) RestoreBackup(flags ...string) (output string) {
	c.BootstrapDirectory(cluster.SiteA)
	arguments := []string{"directory", "restore", "--config", c.GetConfigPath(backupMember), "--input", c.GetFilePath(backupName), "--deleted", os.DevNull}
	WaitUntil(c.T, "the restore succeeds", func() (err error) {
		output, err = c.GetShell().TryCommand(append(arguments, flags...)...)
		return err
	})
	c.BootstrapDirectory(cluster.SiteB)
	return output
}
