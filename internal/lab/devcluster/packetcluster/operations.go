package packetcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
)

// RunAdminCommand runs haystore with the admin token against the nodes of site, and returns its standard output.
func (c *Cluster) RunAdminCommand(site cluster.Site, arguments ...string) (output []byte, err error) {
	token, err := os.ReadFile(c.GetPath(fmt.Sprintf("secrets/site-%s/node/admin-tokens", site)))
	if err != nil {
		return nil, err
	}
	command := c.newCommand(arguments...)
	command.Env = []string{"HAYSTORE_URL=" + strings.Join(c.ListURLs(site), ","), "HAYSTORE_TOKEN=" + strings.TrimSpace(string(token))}
	err = c.link.RunInSite(site, func() (err error) {
		output, err = command.Output()
		return err
	})
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("haystore %s: %w: %s", strings.Join(arguments, " "), err, exit.Stderr)
	}
	return output, err
}

// ListURLs returns those of the site's nodes.
func (c *Cluster) ListURLs(site cluster.Site) (urls []string) {
	for _, node := range c.Nodes[site] {
		urls = append(urls, node.URL)
	}
	return urls
}

// KillProcess returns once the named node or directory member has ended.
func (c *Cluster) KillProcess(name string) {
	if command := c.commands[name]; command != nil {
		_ = command.Process.Kill()
		_ = command.Wait()
		delete(c.commands, name)
	}
}

// KillMember is KillProcess for the directory member with the given RPC address.
func (c *Cluster) KillMember(address string) {
	for name, command := range c.commands {
		if slices.Contains(command.Args, "--set=rpc_address="+address) {
			c.KillProcess(name)
		}
	}
}

// DestroySite kills the site's processes, and removes their data.
func (c *Cluster) DestroySite(site cluster.Site) (err error) {
	for name := range c.commands {
		if strings.HasPrefix(name, site.String()+"-") {
			c.KillProcess(name)
			err = errors.Join(err, os.RemoveAll(c.GetPath(name)))
		}
	}
	return err
}
