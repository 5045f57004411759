package devcluster

import (
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/api/auth"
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
		S3AccessKey: auth.DeriveAccessKey(c.token), S3SecretKey: c.token,
		Token: c.token, AdminToken: c.adminToken, Link: clusterfile.Link{PID: c.children[LinkName].command.Process.Pid},
	}
	for _, site := range Sites {
		description.Sites = append(description.Sites, c.describeSite(site, c.layout.Generations[site]))
	}
	return description
}

// describeSite expects the mutex to be held.
func (c *Cluster) describeSite(id cluster.Site, generation cluster.SiteGeneration) clusterfile.Site {
	site := clusterfile.Site{Name: id.String()}
	for _, process := range c.layout.Processes {
		name := process.getName()
		if process.Site != id || process.Generation != generation || c.children[name] == nil { // AddNodes may be about to start it
			continue
		}
		list := &site.Nodes
		switch process.Role {
		case cluster.DirectoryRole:
			list = &site.Directory
		case tableRole:
			list = &site.TableServers
		}
		*list = append(*list, clusterfile.Process{
			Name: name, URL: c.getProcessURL(process), PID: c.children[name].command.Process.Pid, DataDirectory: c.getPath(name),
		})
	}
	return site
}

// getProcessURL has the scheme https for a node if the launch has set its certificate.
func (c *Cluster) getProcessURL(process processLayout) string {
	setsCertificate := func(assignment string) bool { return strings.HasPrefix(assignment, "gateway.tls_certificate_file=") }
	if process.Role == cluster.NodeRole && slices.ContainsFunc(c.options.Assignments, setsCertificate) {
		return "https://" + c.layout.getAddress(process.HTTPPort)
	}
	return c.layout.getURL(process.HTTPPort)
}

// publishDescription expects the mutex to be held.
func (c *Cluster) publishDescription() error {
	if !c.isPublished {
		return nil
	}
	return c.buildDescription().Save(c.getPath(clusterfile.Name))
}
