// Package upgrade commits a cluster version once every process of both sites supports it. docs/operate/upgrades.md has the
// rules.
package upgrade

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	pollInterval = 500 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// statusPollInterval applies once the newest version is committed, when the builds serve only the status.
	statusPollInterval = 5 * time.Second
)

// Options are the settings and dependencies of a Coordinator.
type Options struct {
	// VersionLimit is the newest version that may be committed.
	VersionLimit cluster.Version
	// AbsenceTimeout is how long a process that does not answer delays a commit.
	AbsenceTimeout time.Duration
	State          *replicated.State
	Peer           *rpc.DirectoryClient
	Logger         *slog.Logger
}

// Coordinator tracks the builds of a site's processes during one term of leadership.
type Coordinator struct {
	options   Options
	startedAt time.Time

	mutex          sync.Mutex
	nodes, members map[string]observation
	// peerBlocker says why the other site was not ready when it was last asked.
	peerBlocker string
}

// observation is the last answer of a process. Its build is zero if the process refused the handshake.
type observation struct {
	build      cluster.Build
	observedAt time.Time
}

// NewCoordinator returns the coordinator for a term that begins now.
func NewCoordinator(options Options) *Coordinator {
	return &Coordinator{options: options, startedAt: time.Now(), nodes: map[string]observation{}, members: map[string]observation{}}
}

// AdmitNode records the build in a node's heartbeat, unless it does not support the committed version.
func (c *Coordinator) AdmitNode(name string, build cluster.Build) error {
	if err := build.CheckVersion(c.options.State.GetMeta().ClusterVersion); err != nil && build != (cluster.Build{}) {
		return errcode.Errorf(errcode.Conflict, "%v: upgrade node %q", err, name)
	}
	c.recordBuild(c.nodes, name, build)
	return nil
}

// AdmitTableServer is AdmitNode for a table server.
func (c *Coordinator) AdmitTableServer(name string, build cluster.Build) error {
	if err := build.CheckVersion(c.options.State.GetMeta().ClusterVersion); err != nil {
		return errcode.Errorf(errcode.Conflict, "%v: upgrade %q", err, name)
	}
	return nil
}

func (c *Coordinator) recordBuild(observations map[string]observation, name string, build cluster.Build) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	observations[name] = observation{build: build, observedAt: time.Now()}
}

// FillStatus sets the fields of status that concern builds and versions.
func (c *Coordinator) FillStatus(status *protocol.SiteStatus) {
	status.Versions = c.GetVersions()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range status.Nodes {
		status.Nodes[index].Build = c.nodes[status.Nodes[index].Node.Name].build
	}
	for index, member := range status.Directory.Members {
		status.Directory.Members[index].Build = c.members[member.Name].build
	}
}

// GetVersions returns the progress of this site.
func (c *Coordinator) GetVersions() protocol.SiteVersions {
	nodes := c.listNodes()
	result := c.getMemberSupport().restrictTo("node", nodes, c.options.AbsenceTimeout)
	if c.awaitsRegistrations(len(nodes)) {
		result = support{blocker: "the directory is new, and waits for its nodes to register"}
	}
	meta := c.options.State.GetMeta()
	versions := protocol.SiteVersions{Committed: meta.ClusterVersion, Version6Unix: meta.Version6Unix}
	versions.Supported = max(versions.Committed, result.version)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if versions.Supported > versions.Committed {
		versions.Blocker = c.peerBlocker
	} else if versions.Committed < cluster.NewestVersion {
		versions.Blocker = result.blocker
	}
	return versions
}

// awaitsRegistrations reports whether nodes of an earlier directory may run without being in the topology.
func (c *Coordinator) awaitsRegistrations(nodeCount int) bool {
	meta := c.options.State.GetMeta()
	if meta.RebuiltUnix == 0 {
		return !meta.IsImported()
	}
	age := c.options.State.Clock.GetWallTime().Sub(time.Unix(meta.RebuiltUnix, 0))
	return nodeCount == 0 || age.Abs() < max(c.options.AbsenceTimeout, maxObservationAge)
}

func (c *Coordinator) getMemberSupport() support {
	var members []process
	for _, member := range c.options.State.Group.GetStatus().Members {
		members = append(members, process{name: member.Name})
	}
	c.addObservations(members, c.members)
	limit := support{min(c.options.VersionLimit, cluster.NewestVersion), fmt.Sprintf("directory.max_cluster_version is %d", c.options.VersionLimit)}
	return limit.restrictTo("directory member", members, c.options.AbsenceTimeout)
}

func (c *Coordinator) listNodes() (nodes []process) {
	c.options.State.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			if !node.Removed {
				nodes = append(nodes, process{name: name, endpoint: node.Node.Endpoint})
			}
		}
	})
	c.addObservations(nodes, c.nodes)
	return nodes
}

func (c *Coordinator) addObservations(processes []process, observations map[string]observation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range processes {
		observed, exists := observations[processes[index].name]
		if !exists {
			observed.observedAt = c.startedAt
		}
		processes[index].build, processes[index].silence = observed.build, time.Since(observed.observedAt)
	}
}

// FollowPeer commits a version that the other site has committed. The other site has asked about this site's nodes
// before, and may already use the version, so only the members count, which have to apply the command.
func (c *Coordinator) FollowPeer(ctx context.Context, version cluster.Version) error {
	if version <= c.options.State.GetMeta().ClusterVersion {
		return nil
	}
	if members := c.getMemberSupport(); members.version < version {
		return errcode.Errorf(errcode.Unavailable, "cannot follow the other site to cluster version %d: this directory supports %d", version, members.version)
	}
	return c.commitVersion(ctx, version)
}

func (c *Coordinator) commitVersion(ctx context.Context, version cluster.Version) error {
	if version <= c.options.State.GetMeta().ClusterVersion {
		return nil
	}
	_, err := c.options.State.Propose(ctx, state.RaiseClusterVersion{Version: version})
	if err == nil {
		c.options.Logger.Info("committed cluster version", "cluster_version", version)
	}
	return err
}

// AwaitVersion returns true once version is committed, or false when ctx ends.
func (c *Coordinator) AwaitVersion(ctx context.Context, version cluster.Version) bool {
	for ctx.Err() == nil && c.options.State.GetMeta().ClusterVersion < version {
		wakeup.Sleep(ctx, pollInterval)
	}
	return ctx.Err() == nil
}

// Run polls the processes that send no heartbeat, and commits versions, until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, c.getPollInterval()) {
		c.pollProcesses(ctx)
		if !c.isUpgradePending() {
			continue
		}
		if versions := c.GetVersions(); versions.Supported > versions.Committed {
			blocker := ""
			if err := c.negotiateVersion(ctx, versions.Supported); err != nil {
				blocker = err.Error()
			}
			c.mutex.Lock()
			c.peerBlocker = blocker
			c.mutex.Unlock()
		}
	}
}

func (c *Coordinator) getPollInterval() time.Duration {
	if c.options.State.GetMeta().ClusterVersion < cluster.NewestVersion {
		return pollInterval
	}
	return statusPollInterval
}

func (c *Coordinator) isUpgradePending() bool {
	return c.getMemberSupport().version > c.options.State.GetMeta().ClusterVersion
}

// pollProcesses asks the members for their builds. During an upgrade it also calls the silent nodes, because one
// whose build has another wire protocol can send no heartbeat, and must not count as absent.
func (c *Coordinator) pollProcesses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	client := c.options.Peer.Client
	for _, member := range c.options.State.Group.GetStatus().Members {
		calls.Go(func() {
			endpoint := cluster.Endpoint{Site: client.GetIdentity().Site, Address: member.Address}
			if build, err := rpc.Call(ctx, client, endpoint, protocol.GetMemberBuild, protocol.Empty{}); err == nil || rpc.IsHandshakeRefused(err) {
				c.recordBuild(c.members, member.Name, build)
			}
		})
	}
	if !c.isUpgradePending() {
		return
	}
	for _, node := range c.listNodes() {
		if node.silence > 2*protocol.HeartbeatInterval || node.build == (cluster.Build{}) {
			calls.Go(func() {
				if _, err := rpc.Call(ctx, client, node.endpoint, protocol.Ping, protocol.Empty{}); rpc.IsHandshakeRefused(err) {
					c.recordBuild(c.nodes, node.name, cluster.Build{})
				}
			})
		}
	}
}

// negotiateVersion commits the newest version that both sites support.
func (c *Coordinator) negotiateVersion(ctx context.Context, supported cluster.Version) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	peer, err := rpc.CallDirectory(ctx, c.options.Peer, protocol.GetSiteVersions, protocol.Empty{})
	if err != nil {
		return fmt.Errorf("the other site is unreachable or runs an older build: %w", err)
	}
	if err := c.commitVersion(ctx, min(supported, peer.Supported)); err != nil || peer.Supported >= supported {
		return err
	}
	return fmt.Errorf("the other site supports only cluster version %d", peer.Supported)
}
