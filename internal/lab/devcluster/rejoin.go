package devcluster

import (
	"fmt"
	"os"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/node"
)

// RejoinNode starts a stopped node of a replaced generation with the bundle of the current one. A resumed cluster omits the node.
func (c *Cluster) RejoinNode(name string) error {
	if err := c.installCurrentBundle(name); err != nil {
		return err
	}
	return c.StartProcess(name)
}

func (c *Cluster) installCurrentBundle(name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.layout.Processes, func(process processLayout) bool { return process.Role == cluster.NodeRole && process.getName() == name })
	if index < 0 {
		return fmt.Errorf("the cluster has no node %q", name)
	}
	process := c.layout.Processes[index]
	settings, err := c.buildNodeConfig(process)
	if err != nil {
		return err
	}
	process.Generation = c.layout.Generations[process.Site]
	current := c.buildProcessConfig(process)
	settings.Security, settings.DirectoryMembers = current.Security, current.DirectoryMembers
	return os.WriteFile(c.GetConfigPath(name), []byte(config.FormatChanges(&settings, new(node.DefaultConfig()))), 0o600)
}
