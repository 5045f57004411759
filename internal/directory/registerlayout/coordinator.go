package registerlayout

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// Every node fetches every revision, so the least time between two grows with the site.
	planInterval, revisionIntervalPerNode = 200 * time.Millisecond, 10 * time.Millisecond
	// A node that is more than maxEarlierLayoutCount revisions behind gets the whole layout.
	maxEarlierLayoutCount = 4
	// reportTimeout is ample for a running node to report twice.
	reportTimeout = 5 * time.Second
	// absenceTimeout exceeds a restart.
	absenceTimeout = time.Minute
	// A member that a rebuilt directory does not know counts as removed: registrationTimeout after the last node has
	// registered if most members have, and otherwise after maxRegistrationTimeout.
	registrationTimeout, maxRegistrationTimeout = 10 * time.Second, 10 * time.Minute
)

// Coordinator maintains the layout during one term of leadership.
type Coordinator struct {
	state  *replicated.State
	clock  clock.Clock
	logger *slog.Logger
	// listUnregisteredNodes returns the nodes of an earlier directory. Run's goroutine keeps its result in earlierNodes.
	listUnregisteredNodes func() ([]string, error)
	earlierNodes          []string
	hasEarlierNodes       bool

	mutex sync.Mutex
	// startedAt is zero until Run has loaded layout. joinedAt is when the last node first reported.
	startedAt, joinedAt time.Time
	// usableAt is when minUploadNodeCount nodes had reported.
	usableAt time.Time
	// version2ReportedAt is the time of the last report with HasVersion2Keys.
	version2ReportedAt time.Time
	// layout is the committed one. offered is the latest from a node, which is newer after a rebuild or a rollback.
	layout, offered *metadata.RegisterLayout
	// changes leads to layout from each of earlierLayouts, by its revision. Only Run's goroutine uses earlierLayouts.
	changes        map[uint64]*metadata.RegisterLayoutChange
	earlierLayouts []*metadata.RegisterLayout
	reports        map[string]report
}

// report is a node's latest.
type report struct {
	protocol.RegisterReport
	// votingAt is when the node last reported a working log.
	votingAt time.Time
}

// NewCoordinator returns the coordinator for a term that begins now.
func NewCoordinator(replicatedState *replicated.State, wallClock clock.Clock, logger *slog.Logger, listUnregisteredNodes func() ([]string, error)) *Coordinator {
	return &Coordinator{state: replicatedState, clock: wallClock, logger: logger, listUnregisteredNodes: listUnregisteredNodes, reports: map[string]report{}}
}

// SyncLayout serves protocol.SyncRegisterLayout.
func (c *Coordinator) SyncLayout(received protocol.RegisterReport) (update protocol.RegisterLayoutUpdate, _ error) {
	var node cluster.Node
	c.state.ReadTopology(func(topology *replicated.Topology) { node = topology.Nodes[received.Node].Node })
	if node.Process != received.Process {
		return update, errcode.Errorf(errcode.Conflict, "process %v is not registered as node %q", received.Process, received.Node)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.startedAt.IsZero() {
		// Any revision would become the node's StartRevision, and one that is too low skips its refill. The report is
		// dropped, because a node that becomes a member before its first reply counts as restarted.
		return update, errcode.Errorf(errcode.Conflict, "the leader has not loaded the register layout yet")
	}
	// A data_dir that was copied from elsewhere has a layout without this node.
	isReporter := func(member metadata.RegisterMember) bool {
		return member.Name == node.Name && member.Endpoint.Site == node.Endpoint.Site
	}
	if received.Layout.GetRevision() > c.offered.GetRevision() && slices.ContainsFunc(received.Layout.Members, isReporter) {
		c.offered = received.Layout
	}
	latest, hasReported := c.reports[node.Name]
	if !hasReported {
		if c.joinedAt = time.Now(); len(c.reports) < minUploadNodeCount {
			c.usableAt = c.joinedAt
		}
	}
	hasRestarted := hasReported && latest.Process != received.Process // only the next report has its StartRevision
	if received.Layout = nil; !received.IsFailing && !hasRestarted {
		latest.votingAt = time.Now()
	}
	c.reports[node.Name] = report{received, latest.votingAt}
	if received.HasVersion2Keys {
		c.version2ReportedAt = time.Now()
	}
	update.HasVersion2Keys = time.Since(c.version2ReportedAt) < reportTimeout
	update.Revision = c.layout.GetRevision()
	if change := c.changes[received.Revision]; change != nil && received.AcceptsChange {
		update.Change = change
	} else if update.Revision > received.Revision {
		update.Layout = c.layout
	}
	return update, nil
}

// Run commits the changes of the layout until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	for isLoaded := false; ctx.Err() == nil; wakeup.Sleep(ctx, planInterval) {
		if isLoaded = isLoaded || c.loadLayout() == nil; !isLoaded {
			continue
		}
		c.loadEarlierNodes()
		current, next := c.planRevision()
		if next == current {
			continue
		}
		_, err := c.state.Propose(ctx, state.SetRegisterLayout{PreviousRevision: current.GetRevision(), Layout: *next})
		c.logger.Debug("proposed a register layout", "revision", next.Revision, "epochs", next.Epochs, "member_count", len(next.Members), "error", err)
		isLoaded = c.loadLayout() == nil
		wakeup.Sleep(ctx, time.Duration(len(next.Members))*revisionIntervalPerNode)
	}
}

func (c *Coordinator) loadLayout() error {
	var layout *metadata.RegisterLayout
	err := c.state.View(func(view state.View) (err error) {
		layout, err = view.GetRegisterLayout()
		return err
	})
	if err == nil {
		c.setLayout(layout)
	}
	return err
}

// setLayout is for Run's goroutine, which alone writes c.layout and c.changes.
func (c *Coordinator) setLayout(layout *metadata.RegisterLayout) {
	changes := c.changes
	if c.layout != nil && layout.GetRevision() != c.layout.Revision {
		c.earlierLayouts = append(c.earlierLayouts[max(0, len(c.earlierLayouts)+1-maxEarlierLayoutCount):], c.layout)
		changes = map[uint64]*metadata.RegisterLayoutChange{}
		for _, earlier := range c.earlierLayouts {
			if earlier.Revision < layout.GetRevision() {
				changes[earlier.Revision] = layout.ComputeChange(earlier)
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.layout, c.changes = layout, changes; c.startedAt.IsZero() {
		c.startedAt = time.Now()
	}
}

func (c *Coordinator) planRevision() (current, next *metadata.RegisterLayout) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.offered.GetRevision() > c.layout.GetRevision() {
		return c.layout, c.offered
	}
	nodes, minRevision := c.listNodesLocked(), uint64(max(c.clock.GetWallTime().UnixMilli(), 0))
	for name, node := range nodes {
		// A node may have a later layout than the directory, and then offers it with its second report.
		reportedRevision := c.reports[name].Revision
		if !node.IsRemoved && node.LogID == 0 && time.Since(c.startedAt) < reportTimeout ||
			reportedRevision > c.layout.GetRevision() && min(time.Since(c.startedAt), time.Since(c.joinedAt)) < reportTimeout {
			return c.layout, c.layout
		}
		minRevision = max(minRevision, reportedRevision+1)
	}
	next = PlanLayout(c.layout, nodes, minRevision)
	if meta := c.state.GetMeta(); c.layout == nil && !meta.IsImported() {
		return nil, nil
	} else if c.layout == nil && next != nil && meta.RebuiltUnix > 0 {
		if c.awaitsEarlierNodesLocked(nodes) {
			return nil, nil
		}
		next = recordRebuild(next, meta.CorrectBackdating(meta.RebuiltUnix), c.clock.GetWallTime())
	} else {
		next = RedateMembers(next, c.clock.GetWallTime())
	}
	return c.layout, next
}

// getSilenceLocked returns for how long of this term a node has reported no working log.
func (c *Coordinator) getSilenceLocked(name string) time.Duration {
	return min(time.Since(c.startedAt), time.Since(c.reports[name].votingAt))
}

func (c *Coordinator) listNodesLocked() map[string]Node {
	nodes := map[string]Node{}
	c.state.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			latest := c.reports[name]
			nodes[name] = Node{
				Node: node.Node, LogID: latest.LogID, TransferredEpoch: latest.TransferredEpoch, IsDraining: node.Draining, IsRemoved: node.Removed,
				IsAbsent: c.getSilenceLocked(name) > absenceTimeout && !c.state.IsNodeReserved(node), StartRevision: latest.StartRevision,
			}
		}
	})
	if c.layout == nil || len(c.reports) == 0 {
		return nodes
	}
	members := slices.DeleteFunc(slices.Clone(c.layout.Members), func(member metadata.RegisterMember) bool { return member.IsLost })
	unknown := slices.DeleteFunc(slices.Clone(members), func(member metadata.RegisterMember) bool { return nodes[member.Name].Name != "" })
	if waited := time.Since(c.joinedAt); waited > maxRegistrationTimeout || waited > registrationTimeout && 2*len(unknown) < len(members) {
		for _, member := range unknown {
			nodes[member.Name] = Node{IsRemoved: true}
		}
	}
	return nodes
}
