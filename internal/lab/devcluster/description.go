package devcluster

import (
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
)

// GetDescription returns the content of cluster.json.
func (c *Cluster) GetDescription() *clusterfile.Cluster {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buildDescription()
}

// buildDescription expects the mutex to be held.
func (c *Cluster) buildDescription() *clusterfile.Cluster {
	description := &clusterfile.Cluster{
		Token: c.token, AdminToken: c.adminToken, Link: clusterfile.Link{PID: c.children[LinkName].command.Process.Pid},
		Sites: []clusterfile.Site{{Name: cluster.SiteA.String()}, {Name: cluster.SiteB.String()}},
	}
	for _, process := range c.layout.Processes {
		name, site := process.getName(), &description.Sites[process.Site]
		if c.children[name] == nil {
			continue // AddNodes is about to start it
		}
		list := &site.Nodes
		if process.Role == cluster.DirectoryRole {
			list = &site.Directory
		}
		*list = append(*list, clusterfile.Process{
			Name: name, URL: c.layout.getURL(process.HTTPPort), PID: c.children[name].command.Process.Pid, DataDirectory: c.getPath(name),
		})
	}
	return description
}

// publishDescription expects the mutex to be held.
func (c *Cluster) publishDescription() error {
	if !c.isPublished {
		return nil
	}
	return c.buildDescription().Save(c.getPath(clusterfile.Name))
}
