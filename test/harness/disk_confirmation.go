package harness

import (
	"github.com/mipic/haystore/internal/cluster"
)

// ConfirmDisks follows an isolated restart of site. It repeats the command until the site's processes have started.
func (c *Cluster) ConfirmDisks(site cluster.Site) {
	WaitUntil(c.T, "the disks are confirmed", func() error {
		_, err := c.GetShell().TryCommand("admin", "confirm-disks", "--only-site", site.String())
		return err
	})
}
