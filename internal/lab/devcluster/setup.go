package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cli/provision"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// prepareDirectory locks the cluster's directory, and creates or updates everything that the processes read.
func (c *Cluster) prepareDirectory() (err error) {
	if err := os.MkdirAll(c.options.Directory, 0o700); err != nil {
		return err
	}
	if c.lock, err = (vfs.OS{}).Lock(c.getPath(lockFileName)); errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("another haystore dev is running in %s; stop it or choose another --dir", c.options.Directory)
	} else if err != nil {
		return err
	}
	if err := vfs.RemoveIfExists(vfs.OS{}, c.getPath(clusterfile.Name)); err != nil {
		return err
	}
	if err := c.planLayout(); err != nil {
		return err
	}
	if err := c.layout.checkPorts(0); err != nil {
		return err
	}
	if err := c.writeSettings(c.layout.Processes); err != nil {
		return err
	}
	if c.isNew = !c.layout.IsBootstrapped; c.isNew {
		if err := c.bootstrapCluster(); err != nil {
			return err
		}
	}
	if c.token, c.adminToken, err = readTokens(c.options.Directory); err != nil {
		return err
	}
	return c.layout.save(c.options.Directory)
}

// planLayout applies the options to the saved layout, if there is one.
func (c *Cluster) planLayout() (err error) {
	c.layout, err = loadLayout(c.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		c.layout = newLayout(cmp.Or(c.options.NodesPerSite, DefaultNodesPerSite))
		err = c.checkNamesUnused()
	}
	if err != nil {
		return err
	}
	if c.options.NodesPerSite > 0 {
		c.layout.addProcesses(cluster.NodeRole, max(c.options.NodesPerSite-len(c.layout.listProcesses(cluster.SiteA, cluster.NodeRole)), 0))
	}
	c.layout.addProcesses(tableRole, max(c.options.TableServersPerSite-len(c.layout.listProcesses(cluster.SiteA, tableRole)), 0))
	c.layout.BasePort = cmp.Or(c.options.BasePort, c.layout.BasePort, DefaultBasePort)
	c.layout.RackCount = cmp.Or(c.options.RackCount, c.layout.RackCount)
	c.layout.DisksPerNode, c.layout.HasFlash = max(c.options.DisksPerNode, c.layout.DisksPerNode), c.options.HasFlash || c.layout.HasFlash
	return nil
}

// listBootstrappedPaths returns what bootstrapCluster creates.
func (c *Cluster) listBootstrappedPaths() []string {
	paths := []string{c.getPath(secretsDirectoryName)}
	for _, process := range c.layout.Processes {
		if process.Role == cluster.DirectoryRole {
			paths = append(paths, c.getPath(process.getName()))
		}
	}
	return paths
}

// checkNamesUnused keeps bootstrapCluster from removing files that it did not create.
func (c *Cluster) checkNamesUnused() error {
	for _, path := range c.listBootstrappedPaths() {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists without %s; choose another --dir", path, layoutFileName)
		}
	}
	return nil
}

// bootstrapCluster creates the secrets and both directories, after discarding those of an interrupted attempt.
func (c *Cluster) bootstrapCluster() error {
	if err := c.layout.save(c.options.Directory); err != nil {
		return err
	}
	for _, path := range c.listBootstrappedPaths() {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	members := [2][]string{c.listMemberAddresses(cluster.SiteA, 0), c.listMemberAddresses(cluster.SiteB, 0)}
	if _, err := provision.CreateCluster(c.getPath(secretsDirectoryName), members); err != nil {
		return err
	}
	if err := c.bootstrapMembers(c.layout.Processes); err != nil {
		return err
	}
	c.layout.IsBootstrapped = true
	return c.writeSettings(c.layout.Processes) // security.url_secret_file is set only once that file exists
}

func (c *Cluster) bootstrapMembers(processes []processLayout) error {
	var bootstraps errgroup.Group
	for _, process := range processes {
		if process.Role != cluster.DirectoryRole {
			continue
		}
		bootstraps.Go(func() error {
			settings, err := c.buildDirectoryConfig(process)
			if err != nil {
				return err
			}
			return node.BootstrapDirectory(node.NewSystemEnvironment(), settings)
		})
	}
	if err := bootstraps.Wait(); err != nil {
		return fmt.Errorf("bootstrap directory: %w", err)
	}
	return nil
}

func (c *Cluster) writeSettings(processes []processLayout) error {
	for _, name := range []string{configDirectoryName, logDirectoryName} {
		if err := os.MkdirAll(c.getPath(name), 0o700); err != nil {
			return err
		}
	}
	for _, process := range processes {
		if err := c.createDisks(process); err != nil {
			return err
		}
		document, err := c.formatSettings(process)
		if err != nil {
			return err
		}
		document = "# haystore dev rewrites this file each time that it starts.\n" + document
		if err := os.WriteFile(c.GetConfigPath(process.getName()), []byte(document), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// readTokens returns the first token of each kind that site a's nodes accept.
func readTokens(directory string) (token, adminToken string, err error) {
	paths := provision.GetSecurityConfig(filepath.Join(directory, secretsDirectoryName), cluster.SiteA, cluster.NodeRole)
	token, tokenErr := ReadFirstToken(paths.TokenFile)
	adminToken, adminTokenErr := ReadFirstToken(paths.AdminTokenFile)
	return token, adminToken, errors.Join(tokenErr, adminTokenErr)
}

// ReadFirstToken returns the first token of a token file.
func ReadFirstToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	tokens, err := auth.ParseTokenFile(content)
	if len(tokens) == 0 {
		err = cmp.Or(err, errors.New("file has no token"))
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return tokens[0].Secret, nil
}
