package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

const (
	maxMemberCount = 15
	// catchUpEntries is how far a learner may lag when it is promoted.
	catchUpEntries = 256
)

// errRepeatRequest means that a request to change the membership needs another step.
var errRepeatRequest = errors.New("membership change is in progress")

// reconcileMembership takes the leader's next step towards a membership that matches the live processes.
func (c *core) reconcileMembership() {
	if c.checkReconfigurable() != nil {
		return
	}
	if change, isNeeded := c.planReconciliation(); isNeeded {
		c.proposeChange(change, func(any, error) {}) // a failed step is planned again
	}
}

func (c *core) planReconciliation() (membershipChange, bool) {
	current := c.applied.Membership
	if current.Group.Nonce == 0 {
		return current.planNonce(newRandomID(c.random)), true
	}
	if record, _ := current.findByID(c.id); record.Member != c.self {
		record.Member = c.self
		return current.planUpdate(record), true
	}
	for _, known := range c.peers {
		if known.report == nil || known.report.Recovering || !current.hasName(known.Name) || current.isRemoved(known.id) {
			continue
		}
		if change, isNeeded := current.planAdmission(known.id, known.Member, c.hasCaughtUp(known.id)); isNeeded {
			return change, true
		}
	}
	return membershipChange{}, false
}

// planAdmission returns the next step that makes id the only ID of member's name, and a voter. The old voter
// leaves before the new one is promoted, so the quorum never grows on account of a dead disk.
func (m membership) planAdmission(id uint64, member Member, hasCaughtUp bool) (membershipChange, bool) {
	record, _ := m.findByID(id)
	if record.Member != member {
		return m.planUpdate(memberRecord{ID: id, Member: member, Voter: record.Voter}), true
	}
	for _, other := range m.Members {
		if other.Name == member.Name && other.ID != id && (!other.Voter || hasCaughtUp) {
			return m.planRemoval(other.ID), true
		}
	}
	if !record.Voter && hasCaughtUp {
		record.Voter = true
		return m.planUpdate(record), true
	}
	return membershipChange{}, false
}

func (c *core) hasCaughtUp(id uint64) bool {
	hasCaughtUp := false
	c.node.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			hasCaughtUp = progress.State == tracker.StateReplicate && progress.Match+catchUpEntries >= c.applied.Entry.Index
		}
	})
	return hasCaughtUp
}

// proposeChange requires that no other change is pending, or Raft would replace it with an empty entry.
func (c *core) proposeChange(change membershipChange, complete completion) {
	if err := c.appendEntries([]*raftpb.Entry{encodeChange(change)}); err != nil {
		complete(nil, err)
		return
	}
	c.logger.Info("proposed membership change", "change", change.kind, "id", change.id, "version", change.next.Version)
	c.proposals, c.isReconfiguring = append(c.proposals, complete), true
}

func (c *core) checkReconfigurable() error {
	switch {
	case c.leaderTerm == 0:
		return errcode.ErrNotLeader
	case c.isReconfiguring:
		return errRepeatRequest
	}
	return nil
}

// addMember commits a learner that stands for the name until its process reports with an ID of its own.
func (c *core) addMember(member Member, complete completion) {
	current := c.applied.Membership
	switch err := c.checkReconfigurable(); {
	case err != nil, current.hasName(member.Name):
		complete(nil, err)
	case len(current.Members) >= maxMemberCount:
		complete(nil, errcode.Errorf(errcode.Conflict, "group has %d members, the limit is %d", len(current.Members), maxMemberCount))
	default:
		c.proposeChange(current.planUpdate(memberRecord{ID: newRandomID(c.random), Member: member}), complete)
	}
}

// removeMember removes one ID of name. It succeeds only once none is left.
func (c *core) removeMember(name string, complete completion) {
	current := c.applied.Membership
	index := slices.IndexFunc(current.Members, func(record memberRecord) bool { return record.Name == name })
	if err := c.checkReconfigurable(); err != nil || index < 0 {
		complete(nil, err)
		return
	}
	change := current.planRemoval(current.Members[index].ID)
	voters := change.next.getConfState().GetVoters()
	liveCount := 0
	for _, id := range voters {
		if known := c.findPeer(id); id == c.id || known != nil && !known.isStuck() && !c.isDiverged(id) && (known.report == nil || !known.report.Recovering) {
			liveCount++
		}
	}
	switch {
	case liveCount < getQuorumSize(len(voters)):
		complete(nil, errcode.Errorf(errcode.Conflict, "without %q, %d of %d voters would be live, which is no quorum", name, liveCount, len(voters)))
	case change.id == c.id:
		// A leader that removed itself could stop before anybody else has learned that the change committed.
		c.transferLeadership()
		complete(nil, errcode.ErrNotLeader)
	default:
		c.proposeChange(change, func(_ any, err error) {
			if err == nil {
				err = errRepeatRequest
			}
			complete(nil, err)
		})
	}
}

// handleRemoval reacts to a committed membership in which this member's ID is removed. If its name remains,
// another disk has replaced this one. It then rejoins as an empty disk would, and keeps its log, which is valid.
func (c *core) handleRemoval(committed membership) error {
	if !committed.hasName(c.self.Name) {
		return fmt.Errorf("%w: %q", ErrRemoved, c.self.Name)
	}
	c.id = newRandomID(c.random)
	c.logger.Warn("another disk has replaced this one; rejoining under a new ID", "id", c.id)
	return c.startRecovery()
}
