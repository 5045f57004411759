package consensus

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// Every member applies the same commands, so a command that one cannot apply may stop them all. Such a member is
// stuck: it keeps the state before the command and leaves Raft until its next start, but still passes read barriers.
//
// Those barriers are weaker than Raft's. They cover what a quorum has durably applied, for which the application waits
// before it acknowledges anything (AwaitAppliedQuorum). A stuck member knows that it has all of that once a quorum
// answers that it has applied nothing more.

// commandError means that the command at index cannot be applied, and that nothing was written.
type commandError struct {
	index uint64
	cause error
}

func (e *commandError) Error() string { return fmt.Sprintf("command %d: %v", e.index, e.cause) }

func (c *core) becomeStuck(failure *commandError) {
	c.logger.Error("cannot apply a committed command; this member serves reads and takes no part in writes. "+
		"See \"Restore writes after a command has failed\" in docs/operate/disaster-recovery.md", "index", failure.index, "error", failure.cause)
	c.stuckIndex, c.node = failure.index, nil
	c.updateLeadership()
	c.broadcastReport()
}

func (p *peer) isStuck() bool { return p.report != nil && p.report.StuckIndex != 0 }

// confirmRead counts the answer to a stuck member's query.
func (c *core) confirmRead(from uint64, token []byte) {
	round := c.read
	if round == nil || !bytes.Equal(token, round.token) || slices.ContainsFunc(c.peers, func(known *peer) bool { return known.hasExcludedEntry }) {
		return
	}
	if c.applied.Membership.isVoter(from) && !slices.Contains(round.confirmedIDs, from) {
		round.confirmedIDs = append(round.confirmedIDs, from)
	}
	// If a member is ahead, one that merely lacks its commands may have lost them. A stuck one cannot have applied them.
	if isAhead := func(known *peer) bool { return known.appliedIndex > c.applied.Entry.Index }; slices.ContainsFunc(c.peers, isAhead) {
		round.confirmedIDs = slices.DeleteFunc(round.confirmedIDs, func(id uint64) bool {
			known := c.findPeer(id)
			return id != c.id && (known == nil || !known.isStuck() || isAhead(known))
		})
	}
	if len(round.confirmedIDs) >= getQuorumSize(len(c.applied.Membership.getConfState().GetVoters())) {
		c.read = nil
		round.complete()
	}
}

// syncApplied makes the applied state durable and tells the leader. While entries wait for their commit, the next
// write of the log or the next call does the sync.
func (c *core) syncApplied() error {
	if c.durableIndex < c.applied.Entry.Index && (c.node == nil || c.applied.Entry == c.log.getLastEntry()) {
		if err := c.storage.saveLog(c.hard, nil, true); err != nil {
			return fmt.Errorf("sync applied state: %w", err)
		}
		c.durableIndex = c.applied.Entry.Index
	}
	if c.node == nil || c.announcedIndex == c.durableIndex {
		return nil
	}
	c.announcedIndex = c.durableIndex
	if leader := c.node.BasicStatus().Lead; leader != raft.None && leader != c.id {
		if address, isKnown := c.findAddress(leader); isKnown {
			c.network.sendEnvelope(address, c.newEnvelope())
		}
	}
	return nil
}

// getQuorumAppliedIndex returns the highest index that a quorum is known to have durably applied.
func (c *core) getQuorumAppliedIndex() uint64 {
	var indexes []uint64
	for _, record := range c.applied.Membership.Members {
		switch known := c.findPeer(record.ID); {
		case !record.Voter:
		case record.ID == c.id:
			indexes = append(indexes, c.durableIndex)
		case known != nil && !known.hasExcludedEntry:
			indexes = append(indexes, known.durableIndex)
		default:
			indexes = append(indexes, 0)
		}
	}
	if len(indexes) == 0 {
		return 0
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-getQuorumSize(len(indexes))]
}
