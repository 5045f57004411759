// Package packetcluster deploys a cluster across a packet link. It uses only the commands of the deployment runbook,
// so it works with the binary of any release, and runs every process as an unprivileged user.
package packetcluster

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetlink"
)

const (
	membersPerSite = 5
	// A process serves RPC on its port, and HTTP on the next.
	firstMemberPort = 9100
	firstNodePort   = 9200
	unprivilegedID  = 65534
)

// Options describe a cluster.
type Options struct {
	Executable string
	// Directory is created for the data and logs. Every user must be able to reach it.
	Directory    string
	NodesPerSite int
	// RackCount, unless zero, spreads each site's nodes over that many racks, in turn.
	RackCount int
	// Assignments have the form KEY=VALUE, and apply to the nodes. DirectoryAssignments apply to the members.
	Assignments, DirectoryAssignments []string
}

// Node is a running node.
type Node struct {
	Name, URL string
	Process   *os.Process
}

// Cluster is a running cluster. Its arrays are indexed by site.
type Cluster struct {
	Nodes [2][]Node
	// Clients connect from within their site.
	Clients [2]*http.Client
	Tokens  [2]string

	link    *packetlink.Link
	options Options
	// commands has the running processes by name.
	commands map[string]*exec.Cmd
}

// Deploy returns once every gateway has accepted an upload.
func Deploy(ctx context.Context, link *packetlink.Link, options Options) (_ *Cluster, err error) {
	c := &Cluster{link: link, options: options, commands: map[string]*exec.Cmd{}}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	if err := c.installExecutable(); err != nil {
		return nil, err
	}
	if err := c.runCommand(cluster.SiteA, "init", "--dir=secrets", "--directory-a", listMembers(cluster.SiteA), "--directory-b", listMembers(cluster.SiteB)); err != nil {
		return nil, err
	}
	for site := range cluster.Site(2) {
		if err := c.StartSite(site, options.NodesPerSite); err != nil {
			return nil, err
		}
	}
	return c, c.waitUntilAllWritable(ctx)
}

// ReplaceDisks kills the nodes of site, and starts them with empty disks.
func (c *Cluster) ReplaceDisks(ctx context.Context, site cluster.Site) error {
	for _, node := range c.Nodes[site] {
		c.KillProcess(node.Name)
		if err := os.RemoveAll(c.GetPath(node.Name)); err != nil {
			return err
		}
	}
	if err := c.startNodes(site, len(c.Nodes[site])); err != nil {
		return err
	}
	return c.waitUntilAllWritable(ctx)
}

func (c *Cluster) waitUntilAllWritable(ctx context.Context) error {
	for site := range cluster.Site(2) {
		for _, node := range c.Nodes[site] {
			if err := c.UploadWithRetries(ctx, site, node, []byte("probe")); err != nil {
				return err
			}
		}
	}
	return nil
}

// Stop kills all processes.
func (c *Cluster) Stop() {
	for _, command := range c.commands {
		_ = command.Process.Kill()
	}
	for _, command := range c.commands {
		_ = command.Wait()
	}
}

// GetPath returns the path of a file in Options.Directory.
func (c *Cluster) GetPath(name string) string { return filepath.Join(c.options.Directory, name) }

func getAddress(site cluster.Site, port int) string {
	return fmt.Sprintf("%s:%d", packetlink.GetAddress(site), port)
}

func listMembers(site cluster.Site) string {
	var addresses []string
	for index := range membersPerSite {
		addresses = append(addresses, getAddress(site, firstMemberPort+2*index))
	}
	return strings.Join(addresses, ",")
}

// installExecutable copies the binary, whose own directory the unprivileged user may be unable to read.
func (c *Cluster) installExecutable() error {
	if output, err := exec.Command("install", "-D", c.options.Executable, c.GetPath("haystore")).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return os.Chown(c.options.Directory, unprivilegedID, unprivilegedID)
}

func (c *Cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(c.GetPath("haystore"), arguments...)
	command.Dir = c.options.Directory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	return command
}

func (c *Cluster) runCommand(site cluster.Site, arguments ...string) error {
	return c.link.RunInSite(site, func() error {
		if output, err := c.newCommand(arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("haystore %s: %w: %s", strings.Join(arguments, " "), err, output)
		}
		return nil
	})
}

func (c *Cluster) startServer(site cluster.Site, name string, arguments ...string) (*os.Process, error) {
	log, err := os.Create(c.GetPath(name + ".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := c.newCommand(arguments...)
	command.Stdout, command.Stderr = log, log
	if err := c.link.StartCommand(site, command); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	c.commands[name] = command
	return command.Process, nil
}

func (c *Cluster) describeProcess(site cluster.Site, role string, index, port int, assignments []string) (name string, flags []string) {
	for _, assignment := range assignments {
		flags = append(flags, "--set="+assignment)
	}
	name = fmt.Sprintf("%s-%s-%d", site, role, index)
	return name, append(flags,
		fmt.Sprintf("--config=secrets/site-%s/%s/%[2]s.toml", site, role), "--set=name="+name, "--set=data_dir="+c.GetPath(name),
		fmt.Sprint("--set=rpc_listen=:", port), "--set=rpc_address="+getAddress(site, port),
		fmt.Sprint("--set=http_listen=127.0.0.1:", port+1),
	)
}

// StartSite bootstraps a directory, and starts it with nodeCount nodes. It does not wait for them.
func (c *Cluster) StartSite(site cluster.Site, nodeCount int) error {
	for index := range membersPerSite {
		name, flags := c.describeProcess(site, "directory", index, firstMemberPort+2*index, c.options.DirectoryAssignments)
		if err := c.runCommand(site, append([]string{"directory", "bootstrap"}, flags...)...); err != nil {
			return err
		}
		if _, err := c.startServer(site, name, append([]string{"directory"}, flags...)...); err != nil {
			return err
		}
	}
	if err := c.startNodes(site, nodeCount); err != nil {
		return err
	}
	c.Clients[site] = &http.Client{Transport: &http.Transport{
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return c.link.Dial(ctx, site, address) },
		MaxIdleConnsPerHost: 1024,
	}}
	content, err := os.ReadFile(c.GetPath(fmt.Sprintf("secrets/site-%s/node/tokens", site)))
	if err != nil {
		return err
	}
	tokens, err := auth.ParseTokenFile(content)
	if err == nil {
		c.Tokens[site] = tokens[0].Secret
	}
	return err
}

func (c *Cluster) startNodes(site cluster.Site, nodeCount int) error {
	c.Nodes[site] = nil
	for index := range nodeCount {
		port := firstNodePort + 2*(int(site)*c.options.NodesPerSite+index) // so that a URL identifies its site
		name, flags := c.describeProcess(site, "node", index, port, c.options.Assignments)
		if c.options.RackCount > 0 {
			flags = append(flags, fmt.Sprint("--set=rack=rack-", index%c.options.RackCount))
		}
		process, err := c.startServer(site, name, append([]string{"node", "--set=machine=" + name}, flags...)...)
		if err != nil {
			return err
		}
		c.Nodes[site] = append(c.Nodes[site], Node{Name: name, URL: fmt.Sprint("http://127.0.0.1:", port+1), Process: process})
	}
	return nil
}
