package devcluster

import (
	"context"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/node"
)

// StartDirectories creates a cluster that runs only the link and the directory members, for callers that simulate
// the nodes. prepare runs between the bootstrap and the first start.
func StartDirectories(ctx context.Context, options Options, prepare func(*Cluster) error) (*Cluster, error) {
	return startCluster(options, func(c *Cluster) error {
		if !c.isNew {
			return fmt.Errorf("%s already holds a cluster", c.options.Directory)
		}
		if err := prepare(c); err != nil {
			return err
		}
		names, err := c.launchRoles(ctx, identity.Directory)
		for index := 0; index < len(names) && err == nil; index++ {
			err = c.WaitUntilReady(ctx, names[index])
		}
		return err
	})
}

// ListMembers returns the names of a site's directory members.
func (c *Cluster) ListMembers(site cluster.Site) (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, member := range c.layout.listProcesses(site, identity.Directory) {
		names = append(names, member.getName())
	}
	return names
}

// GetDataDirectory returns the data directory of a process.
func (c *Cluster) GetDataDirectory(name string) string { return c.getPath(name) }

// LoadNodeConfig returns the settings of a site's first node.
func (c *Cluster) LoadNodeConfig(site cluster.Site) (node.Config, error) {
	settings := node.DefaultConfig()
	name := processLayout{Site: site, Role: identity.Node}.getName()
	err := config.Load(&settings, config.Sources{File: c.GetConfigPath(name)})
	return settings, err
}
