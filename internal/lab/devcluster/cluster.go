// Package devcluster runs a two-site cluster on one machine, with every node, every directory member and the
// link as a child process.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
)

// The values of a new cluster for options that are zero.
const (
	DefaultNodesPerSite = 8
	DefaultBasePort     = 9000
	maxTableServers     = 1000
)

// Options describe a cluster. A resumed cluster keeps its NodesPerSite, BasePort and RackCount where they are zero.
type Options struct {
	Directory string
	// Executable is the haystore binary.
	Executable string
	// NodesPerSite and TableServersPerSite never shrink a resumed cluster.
	NodesPerSite        int
	TableServersPerSite int
	BasePort            int
	// RackCount spreads each site's nodes over that many rack labels.
	RackCount int
	// DisksPerNode and HasFlash give each node further directories as disks. A resumed cluster loses none.
	DisksPerNode int
	HasFlash     bool
	RoundTrip    time.Duration
	VolumeSize   units.Bytes
	// Assignments have the form KEY=VALUE, and apply to each process that has the setting.
	Assignments []string
	// ConfirmsTime makes Start set the elapsed time to this machine's clock. It needs OnFailure.
	ConfirmsTime bool
	// GetEnvironment, if set, returns further variables for a process.
	GetEnvironment func(name string) []string
	// OnFailure, if set, is told of each process that ends without having been stopped through the Cluster.
	OnFailure func(name string, err error)
}

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	// Control calls the cluster's link and supervisor.
	Control *Control
	// Greeting is the object with which Start confirmed that site a accepts uploads.
	Greeting Greeting

	options           Options
	assignments       map[cluster.Role][]string
	lock              io.Closer
	isNew             bool
	token, adminToken string
	controlServer     *http.Server

	mutex  sync.Mutex
	layout layout
	// children holds the latest run of each process.
	children map[string]*child
	// isPublished is set once cluster.json exists.
	isPublished bool
	isStopped   bool
}

// Start creates or resumes a cluster, and returns once both sites accept uploads. ctx covers only the start.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.NodesPerSite != 0 && options.NodesPerSite < cluster.ReplicasPerSite {
		return nil, fmt.Errorf("--nodes-per-site is %d, expected at least %d", options.NodesPerSite, cluster.ReplicasPerSite)
	}
	if err := errors.Join(validation.CheckRange("--disks", options.DisksPerNode, 0, maxDisksPerNode),
		validation.CheckRange("--table-servers", options.TableServersPerSite, 0, maxTableServers)); err != nil {
		return nil, err
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	c := &Cluster{options: options, children: map[string]*child{}}
	if c.assignments, err = splitAssignments(options.Assignments); err != nil {
		return nil, err
	}
	if err = c.prepareDirectory(); err == nil {
		c.Control = newControl(c.layout, c.adminToken)
		err = c.launchCluster(ctx)
	}
	if err != nil {
		c.stopProcesses(syscall.SIGKILL)
		return nil, err
	}
	return c, nil
}

// startProcesses starts the link, then the directory members and nodes, and returns the names of all but the link.
func (c *Cluster) startProcesses(ctx context.Context) (names []string, err error) {
	if err := c.StartProcess(LinkName); err != nil {
		return nil, err
	}
	if err := c.WaitUntilReady(ctx, LinkName); err != nil {
		return nil, err
	}
	for _, role := range []cluster.Role{cluster.DirectoryRole, tableRole, cluster.NodeRole} {
		for _, process := range slices.Concat(c.layout.listProcesses(cluster.SiteA, role), c.layout.listProcesses(cluster.SiteB, role)) {
			names = append(names, process.getName())
			if err := c.StartProcess(process.getName()); err != nil {
				return nil, err
			}
		}
	}
	return names, nil
}

func (c *Cluster) launchCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	names, err := c.startProcesses(ctx)
	if err != nil {
		return err
	}
	if err := c.waitUntilWritable(ctx, names); err != nil {
		return err
	}
	if c.options.ConfirmsTime {
		c.confirmTime(ctx)
	}
	if err := c.serveControl(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPublished = true
	return c.publishDescription()
}

func (c *Cluster) getPath(name string) string { return filepath.Join(c.options.Directory, name) }

// AddNodes starts count new nodes in each site, and returns their names.
func (c *Cluster) AddNodes(ctx context.Context, count int) ([]string, error) {
	added, err := c.extendLayout(count)
	if err != nil {
		return nil, err
	}
	return c.startAddedProcesses(ctx, added)
}

func (c *Cluster) startAddedProcesses(ctx context.Context, added []processLayout) ([]string, error) {
	if err := c.Control.reloadLinkTargets(ctx); err != nil {
		return nil, err
	}
	var names []string
	for _, process := range added {
		names = append(names, process.getName())
		if err := c.StartProcess(process.getName()); err != nil {
			return nil, err
		}
	}
	return names, nil
}

func (c *Cluster) extendLayout(count int) ([]processLayout, error) {
	if count < 1 || count > 10_000 {
		return nil, fmt.Errorf("node count is %d, expected 1 to 10000", count)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extended := c.layout
	extended.addProcesses(cluster.NodeRole, count)
	added := extended.Processes[len(c.layout.Processes):]
	if err := extended.checkPorts(c.layout.PortCount); err != nil {
		return nil, err
	}
	if err := errors.Join(c.writeSettings(added), extended.save(c.options.Directory)); err != nil {
		return nil, err
	}
	c.layout = extended
	return added, nil
}

// Stop shuts all processes down gracefully and releases the directory.
func (c *Cluster) Stop() { c.stopProcesses(syscall.SIGTERM) }

// Kill is Stop with SIGKILL.
func (c *Cluster) Kill() { c.stopProcesses(syscall.SIGKILL) }

func (c *Cluster) stopProcesses(signal syscall.Signal) {
	c.mutex.Lock()
	c.isStopped = true
	processes, children := c.layout.Processes, maps.Clone(c.children)
	c.mutex.Unlock()
	if c.controlServer != nil {
		_ = c.controlServer.Close()
	}
	// Nodes stop first, because they seal their volumes through the directories and the link.
	for _, role := range []cluster.Role{cluster.NodeRole, tableRole, cluster.DirectoryRole} {
		var stops sync.WaitGroup
		for _, process := range processes {
			if running := children[process.getName()]; running != nil && process.Role == role {
				stops.Go(func() { running.stop(signal) })
			}
		}
		stops.Wait()
	}
	c.StopProcess(LinkName, signal)
	if c.lock != nil {
		_ = c.lock.Close()
	}
}
