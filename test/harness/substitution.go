package harness

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster"
)

// StartStandby starts a standby for site on further ports, and does not wait for it.
func (c *Cluster) StartStandby(site cluster.Site, nodeCount int) devcluster.Standby {
	standby, err := c.AddStandby(c.T.Context(), site, nodeCount)
	require.NoError(c.T, err)
	return standby
}

func (c *Cluster) trySubstitution(site cluster.Site, standby devcluster.Standby, flags ...string) (string, error) {
	return c.GetShell().TryCommand(append([]string{"admin", "substitute-site", site.String(), "--directory", strings.Join(standby.Members, ",")}, flags...)...)
}

// WaitForStandby repeats the drill until it finds all stores of standby usable.
func (c *Cluster) WaitForStandby(site cluster.Site, standby devcluster.Standby) {
	c.T.Helper()
	WaitUntil(c.T, "the standby passes its check", func() error {
		output, err := c.trySubstitution(site, standby, "--check")
		if err == nil && !strings.Contains(output, fmt.Sprintf(" %d stores", len(standby.Nodes))) {
			return fmt.Errorf("output is %q, expected %d stores", output, len(standby.Nodes))
		}
		return err
	})
}

// SubstituteSite replaces site by standby, also in Sites and cluster.json. It does not wait for uploads.
func (c *Cluster) SubstituteSite(site cluster.Site, standby devcluster.Standby) {
	c.T.Helper()
	c.WaitForStandby(site, standby)
	WaitUntil(c.T, "the substitution is committed", func() error {
		_, err := c.trySubstitution(site, standby)
		return err
	})
	c.Sites[site] = standby.Site
	require.NoError(c.T, c.SetCurrentGeneration(site, standby.Generation))
}

// ConfirmUnreachable lets deletes resume after SubstituteSite.
func (c *Cluster) ConfirmUnreachable(site cluster.Site) {
	c.T.Helper()
	WaitUntil(c.T, "the attestation is committed", func() error {
		_, err := c.GetShell().TryCommand("admin", "confirm-unreachable", site.String())
		return err
	})
}
