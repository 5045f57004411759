package devcluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cli/provision"
	"github.com/mipic/haystore/internal/cluster"
)

// Standby is a further generation of a site. Its processes have names like b1-node-0.
type Standby struct {
	clusterfile.Site
	Generation cluster.SiteGeneration
	// Members has the RPC addresses of its directory.
	Members []string
}

// AddStandby starts a standby for site, and does not wait for it.
func (c *Cluster) AddStandby(ctx context.Context, site cluster.Site, nodeCount int) (Standby, error) {
	added, err := c.createStandby(site, nodeCount)
	if err == nil {
		_, err = c.startAddedProcesses(ctx, added)
	}
	if err != nil {
		return Standby{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	generation := added[0].Generation
	return Standby{c.describeSite(site, generation), generation, c.listMemberAddresses(site, generation)}, nil
}

func (c *Cluster) createStandby(site cluster.Site, nodeCount int) ([]processLayout, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extended, generation := c.layout, cluster.SiteGeneration(1)
	for len(extended.listGeneration(site, generation, cluster.DirectoryRole)) > 0 {
		generation++
	}
	for index := range MembersPerSite + nodeCount {
		process := processLayout{Site: site, Generation: generation, Role: cluster.DirectoryRole, Index: index, HTTPPort: extended.PortCount, RPCPort: extended.PortCount + 1}
		if index >= MembersPerSite {
			process.Role, process.Index = cluster.NodeRole, index-MembersPerSite
		}
		extended.Processes, extended.PortCount = append(extended.Processes, process), extended.PortCount+2
	}
	added := extended.Processes[len(c.layout.Processes):]
	if err := extended.checkPorts(c.layout.PortCount); err != nil {
		return nil, err
	}
	c.layout = extended
	if issued, err := provision.CreateStandby(c.getPath(secretsDirectoryName), site, 0, c.listMemberAddresses(site, generation)); err != nil {
		return nil, err
	} else if issued != generation {
		return nil, fmt.Errorf("the new bundles have generation %d, expected %d", issued, generation)
	}
	return added, errors.Join(c.writeSettings(added), c.bootstrapMembers(added), c.layout.save(c.options.Directory))
}

// SetCurrentGeneration selects the processes of site that cluster.json lists, and that a resumed cluster starts.
func (c *Cluster) SetCurrentGeneration(site cluster.Site, generation cluster.SiteGeneration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.layout.Generations[site] = generation
	return errors.Join(c.layout.save(c.options.Directory), c.publishDescription())
}
