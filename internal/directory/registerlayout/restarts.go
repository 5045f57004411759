package registerlayout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

var errSharedRegisters = errors.New("keys, signed paths and tus uploads need three racks to keep a quorum without a rack: restart its nodes one at a time")

// RequiresSequentialRestart reports whether two of a rack's nodes may share a register even after the next revision.
func (c *Coordinator) RequiresSequentialRestart(rackNodes []string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.layout == nil {
		return false
	}
	return len(rackNodes) > 1 && mayShareRegister(PlanLayout(c.layout, c.listNodesLocked(), 0), rackNodes)
}

// mayShareRegister reports whether two of a rack's nodes may hold one register in the current epoch, which is 0 for a nil layout.
func mayShareRegister(layout *metadata.RegisterLayout, rackNodes []string) bool {
	if layout == nil {
		return len(rackNodes) > 1
	}
	members := listMembers(layout, layout.GetEpoch())
	return countRacks(members) < minMemberCount &&
		len(slices.DeleteFunc(members, func(member *metadata.RegisterMember) bool { return !slices.Contains(rackNodes, member.Name) })) > 1
}

func countRacks(members []*metadata.RegisterMember) int {
	racks := map[string]bool{}
	for _, member := range members {
		racks[member.Rack] = true
	}
	return len(racks)
}

// CheckRestart returns an error if stopping the named nodes could leave a register without a quorum. A node may
// have stopped since its last report, so an approval waits for new reports and for a refill, for at most reportTimeout.
func (c *Coordinator) CheckRestart(ctx context.Context, stopping []string) error {
	const pollInterval = 50 * time.Millisecond
	startedAt := time.Now()
	for ; c.checkReports(stopping, startedAt) != nil; wakeup.Sleep(ctx, pollInterval) {
		if err := cmp.Or(c.checkReports(stopping, time.Now().Add(-reportTimeout)), ctx.Err()); err != nil {
			return err
		}
	}
	for ; ; wakeup.Sleep(ctx, planInterval) {
		if err := c.checkRefills(stopping); err == nil {
			break
		} else if ctx.Err() != nil || time.Since(startedAt) >= reportTimeout {
			return err
		}
	}
	// Until a gateway has fetched the end of a refill, it needs the answers of its sources.
	for refilledAt := time.Now(); ctx.Err() == nil && !c.isLayoutDistributed() && time.Since(refilledAt) < 2*protocol.HeartbeatInterval; {
		wakeup.Sleep(ctx, pollInterval)
	}
	return nil
}

// isLayoutDistributed reports whether each node that votes has reported the committed layout.
func (c *Coordinator) isLayoutDistributed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, latest := range c.reports {
		if latest.Revision < c.layout.GetRevision() && c.getSilenceLocked(name) < reportTimeout {
			return false
		}
	}
	return true
}

func newQuorumError(stopped, other string) error {
	return fmt.Errorf("keys, signed paths and tus uploads on %s and %s would have no quorum", stopped, other)
}

// checkRefills returns an error if one of stopping votes, and may have the only copy of a value.
func (c *Coordinator) checkRefills(stopping []string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.layout == nil {
		return nil
	}
	nodes := c.listNodesLocked()
	var sources []string
	for _, layout := range []*metadata.RegisterLayout{c.layout, PlanLayout(c.layout, nodes, 0)} {
		for _, epoch := range layout.Epochs {
			sources = append(sources, listRefillSources(layout, nodes, epoch)...)
		}
	}
	for _, name := range stopping {
		if slices.Contains(sources, name) && c.getSilenceLocked(name) < reportTimeout {
			return fmt.Errorf("%s has not yet transferred its keys, signed paths and tus uploads after a node's restart", name)
		}
	}
	return nil
}

// checkReports is checkQuorums for the nodes that have reported a working log after since.
func (c *Coordinator) checkReports(stopping []string, since time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isVoting := map[string]bool{}
	c.state.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			latest := c.reports[name]
			isVoting[name] = !latest.IsFailing && latest.votingAt.After(since) && !c.state.IsNodeReserved(node)
		}
	})
	// A new leader has no reports yet, so it must not take a node for stopped already.
	for _, name := range stopping {
		isVoting[name] = c.getSilenceLocked(name) < reportTimeout
	}
	return checkQuorums(c.layout, stopping, isVoting)
}

// FillStatus sets HasRegistersToTransfer of the nodes that can transfer them.
func (c *Coordinator) FillStatus(status *protocol.SiteStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.layout == nil || !slices.ContainsFunc(status.Nodes, func(node protocol.NodeStatus) bool { return node.Draining }) {
		return
	}
	isLeaving := findLeavingNodes(c.layout, c.listNodesLocked())
	for index, node := range status.Nodes {
		status.Nodes[index].HasRegistersToTransfer = isLeaving[node.Node.Name] && c.getSilenceLocked(node.Node.Name) < reportTimeout
	}
}

// findLeavingNodes returns the draining nodes whose values a register may still need after the next revision.
func findLeavingNodes(layout *metadata.RegisterLayout, nodes map[string]Node) map[string]bool {
	isLeaving := map[string]bool{}
	for _, member := range PlanLayout(layout, nodes, 0).Members {
		if member.TransferredEpoch < member.EndEpoch && !member.IsLost {
			isLeaving[member.Name] = nodes[member.Name].IsDraining
		}
	}
	return isLeaving
}

// checkQuorums looks for a member that does not vote, and may share a register with one of stopping.
func checkQuorums(layout *metadata.RegisterLayout, stopping []string, isVoting map[string]bool) error {
	if mayShareRegister(layout, stopping) && (layout == nil || slices.ContainsFunc(stopping, func(name string) bool { return isVoting[name] })) {
		return errSharedRegisters
	} else if layout == nil {
		return nil
	}
	for _, epoch := range layout.Epochs {
		members := listMembers(layout, epoch)
		isRackAware := epoch > 0 && countRacks(members) >= minMemberCount
		members = slices.DeleteFunc(members, func(member *metadata.RegisterMember) bool { return member.TransferredEpoch > epoch })
		for _, stopped := range members {
			if stopped.IsLost || !isVoting[stopped.Name] || !slices.Contains(stopping, stopped.Name) {
				continue
			}
			for _, other := range members {
				isUnavailable := other.IsLost || !isVoting[other.Name] || slices.Contains(stopping, other.Name)
				if other != stopped && isUnavailable && (!isRackAware || other.Rack != stopped.Rack) {
					return newQuorumError(stopped.Name, other.Name)
				}
			}
		}
	}
	return nil
}
