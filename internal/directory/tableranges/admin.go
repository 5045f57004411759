package tableranges

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// maxBlockerCount bounds the reasons against a restart.
const maxBlockerCount = 10

// formatName returns a table server's own name.
func formatName(memberName string) string {
	return strings.TrimPrefix(memberName, protocol.TableServerPrefix)
}

// describeProblem names the range if there are several.
func (c *Coordinator) describeProblem(r *tableRange, problem string) string {
	if problem == "" || len(c.ranges) == 1 {
		return problem
	}
	return fmt.Sprintf("range %q: %s", protocol.FormatRangeKey(r.record.FirstKey), problem)
}

// GetStatus returns the summary of all ranges.
func (c *Coordinator) GetStatus() *protocol.TableStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	summary, leaderCounts := &protocol.TableStatus{}, map[string]int{}
	for index, r := range c.ranges {
		status := r.leader.Status
		if r.hasLeader() {
			leaderCounts[status.Leader]++
		} else if status.Leader, status.Problem, status.WriteProblem = "", "the name table has no leader", ""; r.replacementProblem != "" {
			status.Problem += ", and its group cannot be replaced from the other site: " + r.replacementProblem
		}
		if index == 0 {
			summary.Leader, summary.Members = status.Leader, status.Members
		}
		status.Problem, status.WriteProblem = c.describeProblem(r, status.Problem), c.describeProblem(r, status.WriteProblem)
		summary.AddRange(status)
		if r.target != nil {
			summary.MovingCount++
		}
		if !r.hasLeader() || slices.ContainsFunc(status.Members, func(member protocol.DirectoryMember) bool { return member.Voter && !member.Live }) {
			summary.DegradedCount++
		}
	}
	draining := c.listDrainingNodes()
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		if known := c.processes[name]; protocol.IsTableServerName(known.server.Name) {
			server := protocol.TableServerStatus{Server: known.server, Silence: time.Since(known.reportedAt), ReplicaCount: len(known.rangeIDs), LeaderCount: leaderCounts[name]}
			server.Server.Name, server.Server.IsDraining, server.IsLive = formatName(name), known.server.IsDraining || draining.includesServer(known.server), server.Silence < silenceTimeout
			summary.Servers = append(summary.Servers, server)
		}
	}
	return summary
}

// SelectServers returns the names of the table servers in rack, or without a rack of the one called name.
func (c *Coordinator) SelectServers(name, rack string) (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, known := range c.processes {
		if server := known.server; protocol.IsTableServerName(server.Name) && (rack != "" && server.Rack == rack || rack == "" && formatName(server.Name) == name) {
			names = append(names, formatName(server.Name))
		}
	}
	slices.Sort(names)
	return names
}

// SetDraining takes results of SelectServers.
func (c *Coordinator) SetDraining(names []string, isDraining bool) error {
	_, err := c.commitUpdate(func() (update state.UpdateTableRanges, _ error) {
		for _, name := range names {
			if server := c.ensureProcess(protocol.TableServerPrefix + name).server; server.Name != "" && server.IsDraining != isDraining {
				server.IsDraining = isDraining
				update.Servers = append(update.Servers, server)
			}
		}
		return update, nil
	})
	return err
}

// RemoveServer forgets a stopped table server, whose replicas are then replaced without the grace period.
func (c *Coordinator) RemoveServer(name string) error {
	_, err := c.commitUpdate(func() (update state.UpdateTableRanges, _ error) {
		known := c.ensureProcess(protocol.TableServerPrefix + name)
		if time.Since(known.reportedAt) < silenceTimeout {
			return update, errcode.Errorf(errcode.Conflict, "table server %q is running, and would register again; drain it, and then stop it", name)
		}
		update.RemovedServers = append(update.RemovedServers, protocol.TableServerPrefix+name)
		return update, nil
	})
	return err
}

// ListVoterNames returns the recorded voters of each range.
func (c *Coordinator) ListVoterNames() (groups [][]string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, r := range c.ranges {
		var names []string
		for _, member := range r.record.Members {
			if member.IsVoter {
				names = append(names, member.Name)
			}
		}
		groups = append(groups, names)
	}
	return groups
}

// ListRestartBlockers takes the names of the processes to stop, and those that count as stopped already. A node also stands
// for the directory member of its name, and for the table servers of its name or machine.
func (c *Coordinator) ListRestartBlockers(names, reservedNames []string) (reasons []string) {
	newFilter := func(names []string) func(*process, string) bool {
		nodes := c.selectNodes(func(node state.Node) bool { return slices.Contains(names, node.Node.Name) })
		return func(known *process, name string) bool {
			return slices.Contains(names, formatName(name)) || protocol.IsTableServerName(name) && nodes.includesServer(known.server)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isStopping, isReserved := newFilter(names), newFilter(reservedNames)
	for _, r := range c.ranges {
		voterCount, liveCount, isAffected := 0, 0, false
		for _, member := range r.record.Members {
			known := c.processes[member.Name]
			isFollowing := slices.ContainsFunc(r.leader.Status.Members, func(other protocol.DirectoryMember) bool {
				return other.Name == member.Name && other.Voter && other.Live
			})
			if !member.IsVoter {
				continue
			} else if voterCount++; isStopping(known, member.Name) {
				isAffected = true
			} else if r.hasLeader() && isFollowing && known.isLive() && !isReserved(known, member.Name) {
				liveCount++
			}
		}
		if isAffected && liveCount <= voterCount/2 && len(reasons) < maxBlockerCount {
			reasons = append(reasons, c.describeProblem(r, fmt.Sprintf("%d other voting members of the name table are live and not reserved, and a quorum is %d", liveCount, voterCount/2+1)))
		}
	}
	return reasons
}
