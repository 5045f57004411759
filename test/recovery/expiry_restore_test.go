package recovery

import (
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestVolumeThatIsNewerThanARestoredBackupExpires(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	c.SaveBackup()
	rewritten := c.UploadWithTTL(url, 1000, 15)
	c.DeleteObject(url, c.UploadWithTTL(url, 1000, 15))
	shell.SealAndPurgeAll()
	appended := c.UploadWithTTL(url, 1000, 10)
	c.UploadWithTTL(url, 1000, 3600)
	c.UploadObject(url, 1000)
	c.DestroyDirectories()
	c.RestoreBackup()
	waitUntilVolumesAreRemoved(c, rewritten, appended)
	c.VerifyAllObjects()
}
