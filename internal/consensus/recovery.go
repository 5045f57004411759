package consensus

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A member that starts may have forgotten entries and votes. Two rules make that harmless.
//
// The floor. The member stays out of Raft until it has reports from enough voters to include one other member of
// every quorum that it was ever part of. It adopts their highest term, abstains in it, and supports no log that is
// older than their newest, its own included.
//
// Epochs. A quorum may still be forming: a leader holds the member's old acknowledgement, and completes the
// quorum with a reporter that acknowledges after it has reported. So each start has an epoch, which reporters
// store and all envelopes carry. Whoever learns of a new epoch discards what the member acknowledged before,
// and only then reads the envelope. These are the crash vectors of Michael et al., "Recovering Shared Objects
// Without Stable Storage" (2017).
//
// A quorum of the previous membership need not include any reporter that the newest one requires. So the floor also
// covers the entry that changed the membership, and a leader appends no command until it has applied that entry.
//
// The rules cover one member that has lost entries. A recovery that they do not cover starts a branch (branch.go).

const (
	// stragglerTicks is how long recovery waits for all voters once enough have reported. The extra reports
	// cover several members that lost entries at once, as long as one that kept them is reachable.
	stragglerTicks = 3
	// placeholderID belongs to no member.
	placeholderID = 1 << 61
)

type recovery struct {
	// sufficientAt is when enough reports were first present, or zero.
	sufficientAt int
	// floor is zero once the member's own log has reached it.
	floor    entryID
	refusals refusalLog
	// isConfirmed is set once the member has led, or has followed a leader with a log that reaches the floor.
	isConfirmed bool
}

// startRecovery leaves Raft and takes a new epoch.
func (c *core) startRecovery() error {
	c.node, c.recovery, c.stuckIndex = nil, recovery{}, 0
	c.updateLeadership()
	for _, known := range c.peers {
		known.report = nil
	}
	epochs := epochVector{}
	maps.Copy(epochs, c.epochs)
	epochs[c.id] = epoch{Epoch: epochs[c.id].Epoch + 1, Nonce: c.random.Uint64()}
	if err := c.saveEpochs(epochs); err != nil {
		return err
	}
	c.broadcastReport()
	return c.advanceRecovery()
}

func (c *core) saveEpochs(epochs epochVector) error {
	c.epochs = epochs
	if err := c.storage.saveIdentity(c.id, epochs); err != nil {
		return fmt.Errorf("save identity: %w", err)
	}
	return nil
}

// advanceRecovery enters Raft if the reports allow it.
func (c *core) advanceRecovery() error {
	summary := c.summarizeReports()
	if !summary.isSufficient {
		return c.checkRefusals()
	}
	if c.recovery.sufficientAt == 0 {
		c.recovery.sufficientAt = c.now + 1
	}
	if !summary.isComplete && c.now < c.recovery.sufficientAt+stragglerTicks {
		return nil
	}
	if summary.mayBranch && max(summary.newestEntry.Index, c.log.getLastEntry().Index) > bootstrapIndex {
		summary.term = max(summary.term, c.hard.Term) + c.drawTermJump()
	}
	if summary.term > c.hard.Term || summary.term == c.hard.Term && c.hard.Vote == raft.None {
		c.hard.Term, c.hard.Vote = summary.term, placeholderID
		if err := c.storage.saveLog(c.hard, nil, true); err != nil {
			return fmt.Errorf("save term: %w", err)
		}
	}
	c.recovery.floor = summary.newestEntry
	c.awaitForgottenGrants(summary)
	c.logger.Info("recovered", "term", c.hard.Term, "last_index", c.log.getLastEntry().Index,
		"reported_index", summary.newestEntry.Index, "reporters", c.listReporters())
	if err := c.startRaft(); err != nil {
		return err
	}
	c.broadcastReport()
	return nil
}

func (c *core) drawTermJump() uint64 { return minTermJump + c.random.Uint64N(maxTermJump-minTermJump) }

// reportSummary summarizes the reports of live voters.
type reportSummary struct {
	isSufficient, isComplete bool
	// mayBranch is set if the reports are those of a bare quorum, or if none is a leader's and another reporter may
	// have lost entries too.
	mayBranch   bool
	term        uint64
	newestEntry entryID
	// lowestFloor is the newestEntry of the sufficient subset of the reports that has the oldest logs.
	lowestFloor entryID
}

func (c *core) summarizeReports() reportSummary {
	summary := reportSummary{isSufficient: true, isComplete: true}
	hasLeader, areAllConfirmed := false, true
	candidates := c.listPossibleMemberships()
	summary.newestEntry = c.findEntryWithMembership(candidates[0].Version)
	summary.lowestFloor = summary.newestEntry
	for _, candidate := range candidates {
		var lastEntries []entryID
		voters := candidate.getConfState().GetVoters()
		otherCount := 0
		for _, id := range voters {
			if id == c.id {
				continue
			}
			otherCount++
			if known := c.findPeer(id); known != nil && known.report != nil {
				lastEntries = append(lastEntries, known.report.LastEntry)
				summary.term = max(summary.term, known.report.Term)
				hasLeader, areAllConfirmed = hasLeader || known.report.IsLeader, areAllConfirmed && known.report.IsConfirmed
			}
		}
		// Three of five, two of three. The members that are left out, this one included, are no quorum.
		required := min(len(voters)-getQuorumSize(len(voters))+1, otherCount)
		hasBareQuorum := candidate.isVoter(c.id) && len(lastEntries)+1 >= getQuorumSize(len(voters))
		if len(lastEntries) < required && hasBareQuorum && c.now < c.quorumRecoveryUntil {
			required, summary.mayBranch = len(lastEntries), true
		}
		areAllConfirmed = areAllConfirmed && otherCount > 0
		if len(voters) == 0 || len(lastEntries) < required {
			return reportSummary{}
		}
		summary.isComplete = summary.isComplete && len(lastEntries) == otherCount
		if required > 0 {
			slices.SortFunc(lastEntries, compareEntries)
			summary.newestEntry = getNewerEntry(summary.newestEntry, lastEntries[len(lastEntries)-1])
			summary.lowestFloor = getNewerEntry(summary.lowestFloor, lastEntries[required-1])
		}
	}
	summary.mayBranch = summary.mayBranch || !hasLeader && !areAllConfirmed
	return summary
}

// findEntryWithMembership returns the oldest entry that a reporter has applied along with the membership of version, or
// zero if this member has applied that too.
func (c *core) findEntryWithMembership(version uint64) (oldest entryID) {
	for _, known := range c.peers {
		hasMembership := known.report != nil && known.report.Membership.Version == version && version > c.applied.Membership.Version
		if hasMembership && (oldest == entryID{} || compareEntries(known.reportedEntry, oldest) < 0) {
			oldest = known.reportedEntry
		}
	}
	return oldest
}

func getNewerEntry(a, b entryID) entryID {
	if compareEntries(a, b) < 0 {
		return b
	}
	return a
}

// listPossibleMemberships returns the newest membership that is known to be applied, followed by the later ones
// in anybody's log. A leader that has not reported may be using any of them.
func (c *core) listPossibleMemberships() []membership {
	newest, pending := c.applied.Membership, c.listPendingMemberships()
	for _, known := range c.peers {
		if known.report != nil {
			pending = append(pending, known.report.Pending...)
			if known.report.Membership.Version > newest.Version {
				newest = known.report.Membership
			}
		}
	}
	pending = slices.DeleteFunc(pending, func(other membership) bool { return other.Version <= newest.Version })
	return append([]membership{newest}, pending...)
}

func (c *core) listPendingMemberships() []membership {
	var pending []membership
	for _, entry := range c.log.listEntries(c.applied.Entry.Index+1, c.log.getLastEntry().Index) {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		if _, next, err := decodeChange(entry); err == nil { // otherwise applyEntries reports the error
			pending = append(pending, next)
		}
	}
	return pending
}

func (c *core) isBelowFloor() bool {
	if compareEntries(c.log.getLastEntry(), c.recovery.floor) >= 0 {
		c.recovery.floor = entryID{} // from here on Raft's own election restriction covers it
	}
	return c.recovery.floor != entryID{}
}

// violatesFloor reports whether Raft could react to message by supporting a log that is older than the floor.
func (c *core) violatesFloor(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := entryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return c.isBelowFloor() && compareEntries(candidate, c.recovery.floor) < 0
	case raftpb.MsgTimeoutNow:
		return c.isBelowFloor()
	}
	return false
}

// relaxFloor asks the members again when no leader has emerged. The floor may be an uncommitted entry whose only
// holder has died since it reported, and any sufficient set of reports gives a safe floor.
func (c *core) relaxFloor() {
	if !c.isBelowFloor() || c.now < max(c.recovery.sufficientAt, c.election.forgetAt)+liveTicks {
		return
	}
	if summary := c.summarizeReports(); summary.isSufficient && compareEntries(summary.lowestFloor, c.recovery.floor) < 0 {
		c.recovery.floor = summary.lowestFloor
	}
}

// mergeEpochs learns of the starts in incoming.
func (c *core) mergeEpochs(incoming epochVector) error {
	var restarted []uint64
	for id, other := range incoming {
		if compareEpochs(other, c.epochs[id]) > 0 {
			restarted = append(restarted, id)
		}
	}
	if len(restarted) == 0 {
		return nil
	}
	slices.Sort(restarted)
	// Messages that Raft has already produced must leave with the epochs under which it produced them.
	if err := c.flush(); err != nil {
		return err
	}
	epochs := maps.Clone(c.epochs)
	for _, id := range restarted {
		epochs[id] = incoming[id]
	}
	if slices.Contains(restarted, c.id) {
		// The disk is older than its last use, or a copy of it has run elsewhere.
		c.epochs = epochs
		return c.startRecovery()
	}
	if err := c.saveEpochs(epochs); err != nil {
		return err
	}
	for _, id := range restarted {
		c.discardAcknowledgements(id)
	}
	return nil
}

// discardAcknowledgements makes Raft forget the vote and the log position of id, and the leader its grant.
func (c *core) discardAcknowledgements(id uint64) {
	record, isMember := c.applied.Membership.findByID(id)
	if c.node == nil || !isMember {
		return
	}
	switch c.node.BasicStatus().RaftState {
	case raft.StateCandidate:
		_ = c.node.Campaign() // starts over with a pre-vote, and cannot fail
	case raft.StateLeader:
		delete(c.lease.expiryByGrantor, id)
		c.publishLease()
		// Raft resets a member's progress only when it is added. The placeholder voter keeps the quorum from
		// shrinking in between, which could commit an entry too early.
		for _, change := range []membershipChange{
			{kind: raftpb.ConfChangeAddNode, id: placeholderID},
			{kind: raftpb.ConfChangeRemoveNode, id: id},
			{kind: record.getAdditionType(), id: id},
			{kind: raftpb.ConfChangeRemoveNode, id: placeholderID},
		} {
			c.node.ApplyConfChange(&raftpb.ConfChange{Type: &change.kind, NodeId: &change.id})
		}
	}
}
