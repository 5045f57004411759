package tableranges

import (
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// A leader is asked to hand over once it has led for minLeaderAge, for successorTimeout, and at most once in successorInterval.
	minLeaderAge      = 5 * time.Second
	successorTimeout  = 10 * time.Second
	successorInterval = 10 * time.Minute
	// registrationDelay lets the servers that start together register before a range moves.
	registrationDelay = time.Second
)

// plan is one round of placement.
type plan struct {
	*Coordinator
	hosts  map[string]*host
	spares []*host
}

// newPlan needs the mutex.
func (c *Coordinator) newPlan() *plan {
	p, isDraining := &plan{Coordinator: c, hosts: map[string]*host{}}, c.listDrainingNodes()
	directoryNames := map[string]bool{}
	for _, member := range c.options.State.Group.GetStatus().Members {
		directoryNames[member.Name] = true
	}
	for name, known := range c.processes {
		added := &host{server: known.server, isLive: known.isLive(), availableBytes: known.availableBytes}
		switch added.server.Name = name; {
		case c.isLost(known), known.server.Name == "" && protocol.IsTableServerName(name):
			added.class = lostProcess
		case !protocol.IsTableServerName(name) && directoryNames[name]:
			added.class = directoryMember
		case !protocol.IsTableServerName(name), known.server.IsDraining, isDraining.includesServer(known.server):
			added.class = drainingServer
		}
		p.hosts[name] = added
	}
	for _, r := range c.ranges {
		p.countReplicas(r, 1)
		if leader := p.hosts[r.leader.Status.Leader]; r.successor != "" {
			p.hosts[r.successor].leaderCount++
		} else if leader != nil {
			leader.leaderCount++
		}
	}
	p.spares = selectSpareHosts(slices.Collect(maps.Values(p.hosts)))
	return p
}

func (c *Coordinator) isLost(known *process) bool {
	return time.Since(known.reportedAt) >= silenceTimeout+c.options.RepairGrace
}

// isReplicaLost reports whether a member has been silent or stopped for the grace period.
func (c *Coordinator) isReplicaLost(r *tableRange, name string) bool {
	known := c.processes[name]
	failedAt := known.replicas[protocol.GetRangeID(r.record.FirstKey)].failedAt
	return c.isLost(known) || !failedAt.IsZero() && time.Since(failedAt) >= silenceTimeout+c.options.RepairGrace
}

// nodeSet has the names and the machines of some nodes.
type nodeSet struct{ names, machines map[string]bool }

func (s nodeSet) includesServer(server protocol.TableServer) bool {
	return s.names[formatName(server.Name)] || server.Machine != "" && s.machines[server.Machine]
}

func (c *Coordinator) selectNodes(isSelected func(state.Node) bool) nodeSet {
	nodes := nodeSet{map[string]bool{}, map[string]bool{}}
	c.options.State.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			if !node.Removed && isSelected(node) {
				nodes.names[name], nodes.machines[node.Node.Machine] = true, true
			}
		}
	})
	return nodes
}

func (c *Coordinator) listDrainingNodes() nodeSet {
	return c.selectNodes(func(node state.Node) bool { return node.Draining })
}

func isVoter(members []protocol.RangeMember, name string) bool {
	return slices.ContainsFunc(members, func(member protocol.RangeMember) bool { return member.Name == name && member.IsVoter })
}

// countReplicas adds or removes the range's planned members. A group that is merging keeps its hosts busy too.
func (p *plan) countReplicas(r *tableRange, sign int) {
	members := r.target
	if members == nil {
		members = r.record.Members
	}
	for _, member := range members {
		counted := p.hosts[member.Name]
		counted.replicaCount += sign
		isMerging := r.record.History.Generation > 0 && (r.record.IsFounding() || r.hasLeader() && r.leader.Witness.Mark.Epoch == 0)
		if isMerging {
			counted.availableBytes -= int64(sign) * r.mergedBytes
		}
		counted.isReceiving = counted.isReceiving || sign > 0 && (isMerging || r.hasLeader() && !isVoter(r.record.Members, member.Name))
	}
}

// planRanges updates the targets and successors, and returns the ranges whose groups are lost.
func (c *Coordinator) planRanges() (lost []*tableRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.registeredAt) < registrationDelay {
		return nil
	}
	p := c.newPlan()
	for _, r := range c.ranges {
		if r.hasLeader() {
			p.planMembers(r)
			p.planSuccessor(r)
		} else if !r.isBeingReplaced && c.isGroupLost(r) {
			lost, r.isBeingReplaced = append(lost, r), true
		}
	}
	return lost
}

// isHealthy reports whether all of ReplicaCount or fewer members are live voters.
func (r *tableRange) isHealthy() bool {
	return r.hasLeader() && !slices.ContainsFunc(r.leader.Status.Members, func(member protocol.DirectoryMember) bool { return !member.Voter || !member.Live })
}

// listCandidates returns members, and the spare hosts with room for a copy and for a snapshot of it.
func (p *plan) listCandidates(r *tableRange, members []protocol.RangeMember, storedBytes int64) (candidates []candidate) {
	isListed := func(name string) bool {
		return slices.ContainsFunc(candidates, func(listed candidate) bool { return listed.server.Name == name })
	}
	for _, member := range members {
		own := *p.hosts[member.Name]
		if own.server.Address = member.Address; p.isReplicaLost(r, member.Name) {
			own.class = lostProcess
		}
		if !isListed(member.Name) {
			candidates = append(candidates, candidate{host: &own, isMember: true})
		}
	}
	for _, spare := range p.spares {
		if spare.availableBytes >= 2*storedBytes && !protocol.HasRangeMember(members, spare.server.Name) {
			candidates = append(candidates, candidate{host: spare})
		}
	}
	return candidates
}

func convertSelection(selected []candidate) (members []protocol.RangeMember) {
	for _, chosen := range selected {
		members = append(members, protocol.RangeMember{Name: chosen.server.Name, Address: chosen.server.Address, IsVoter: true})
	}
	return members
}

func (r *tableRange) hasOnlyVoters(members []protocol.RangeMember) bool {
	return len(members) == len(r.record.Members) && !slices.ContainsFunc(members, func(member protocol.RangeMember) bool { return !isVoter(r.record.Members, member.Name) })
}

// planMembers keeps a target until it is reached, or one of its new hosts has become unusable.
func (p *plan) planMembers(r *tableRange) {
	isUnusable := func(member protocol.RangeMember) bool {
		return p.isReplicaLost(r, member.Name) || !isVoter(r.record.Members, member.Name) && (p.hosts[member.Name].class > directoryMember || !p.hosts[member.Name].isLive)
	}
	if r.target != nil && !r.hasOnlyVoters(r.target) && !slices.ContainsFunc(r.target, isUnusable) {
		return
	}
	p.countReplicas(r, -1)
	r.target = nil
	p.countReplicas(r, 1)
	// A learner that has fallen silent has nothing worth waiting for.
	members := slices.DeleteFunc(slices.Clone(r.record.Members), func(member protocol.RangeMember) bool {
		return !isVoter(r.record.Members, member.Name) && time.Since(p.processes[member.Name].reportedAt) >= protocol.TableLease
	})
	selected := selectHosts(p.listCandidates(r, members, r.leader.Status.StoredBytes), r.isHealthy() && r.isServing())
	isBusy := func(chosen candidate) bool { return !chosen.isMember && chosen.isReceiving }
	if target := convertSelection(selected); target != nil && !slices.ContainsFunc(selected, isBusy) && !r.hasOnlyVoters(target) {
		p.countReplicas(r, -1)
		r.target = target
		p.countReplicas(r, 1)
	}
}

// planSuccessor spreads the leaders, which serve all lookups. Both halves of a split start with the same one.
func (p *plan) planSuccessor(r *tableRange) {
	if r.successor == r.leader.Status.Leader || time.Since(r.successorAt) >= successorTimeout {
		r.successor = ""
	}
	if r.target != nil || !r.isHealthy() || !r.isServing() || time.Since(r.leaderSince) < minLeaderAge || time.Since(r.successorAt) < successorInterval {
		return
	}
	leader := p.hosts[r.leader.Status.Leader]
	best := leader
	for _, member := range r.record.Members {
		if other := p.hosts[member.Name]; best != nil && other.isLive && (other.class < best.class || other.class == best.class && other.leaderCount < best.leaderCount) {
			best = other
		}
	}
	if best != leader && (best.class < leader.class || best.leaderCount+2 <= leader.leaderCount) {
		r.successor, r.successorAt = best.server.Name, time.Now()
		leader.leaderCount, best.leaderCount = leader.leaderCount-1, best.leaderCount+1
	}
}
