package consensus

import "slices"

// If several members lose entries at once, a quorum of them can continue from a log that lacks committed entries.
// The history then has two branches, and a member that was absent may hold the abandoned one. Raft would panic on
// such a log or, if a term were used twice, mistake it for a matching one.
//
// So whenever a recovery may have branched, the term rises by a large random amount. An entryID then identifies one
// history, and members whose histories conflict exchange no Raft messages. The side that has a quorum goes on. The
// application saves what it needs from the other side, and then calls DiscardState there.

// A term rises by at least minTermJump only at a possible branch.
const (
	minTermJump = 1 << 16
	maxTermJump = 1 << 26
)

// branchPoint records a jump of the term. It outlives the truncation of the log.
type branchPoint struct {
	// Last is the entry before the jump, and Term that of the entry after it.
	Last entryID `cbor:"Last"`
	Term uint64  `cbor:"Term"`
}

// advanceTo records that the entry after a.Entry is applied.
func (a *appliedState) advanceTo(next entryID) {
	if next.Term >= a.Entry.Term+minTermJump {
		a.Branches = append(slices.Clip(a.Branches), branchPoint{Last: a.Entry, Term: next.Term})
	}
	a.Entry = next
}

func (a appliedState) getBranchTerm() uint64 {
	if len(a.Branches) == 0 {
		return 0
	}
	return a.Branches[len(a.Branches)-1].Term
}

// excludesEntry reports whether this member's history cannot contain an entry that a member in senderTerm has applied.
func (c *core) excludesEntry(entry entryID, senderTerm uint64) bool {
	// Uncommitted entries count only for a leader, whose log has all that committed in its term or an earlier one.
	if entry.Index > c.hard.Commit && (!c.isRaftLeader() || senderTerm > c.node.BasicStatus().GetTerm()) {
		return false
	}
	if entry.Index > c.log.getLastEntry().Index {
		return true
	}
	if term, err := c.log.Term(entry.Index); err == nil {
		return term != entry.Term
	}
	return slices.ContainsFunc(c.applied.Branches, func(point branchPoint) bool {
		if entry.Index <= point.Last.Index {
			return entry.Term > point.Last.Term
		}
		return entry.Term < point.Term
	})
}

// isDiverged reports whether this member or the live member id has found that their histories conflict.
func (c *core) isDiverged(id uint64) bool {
	known := c.findPeer(id)
	return known != nil && (known.hasExcludedEntry || known.report != nil && slices.Contains(known.report.DivergedIDs, c.id))
}

func (c *core) listDivergedIDs() (ids []uint64) {
	for _, known := range c.peers {
		if known.hasExcludedEntry {
			ids = append(ids, known.id)
		}
	}
	return ids
}

// discardState makes the member rejoin as an empty disk would.
func (c *core) discardState() error {
	c.id = newRandomID(c.random)
	c.logger.Warn("discarding a history that the group has abandoned; rejoining under a new ID", "applied_index", c.applied.Entry.Index, "id", c.id)
	c.hard, c.applied, c.durableIndex, c.peers = hardState{}, appliedState{}, 0, nil
	if c.read != nil {
		c.read.index = 0 // it may belong to the discarded history
	}
	if err := c.storage.discardState(c.id); err != nil {
		return err
	}
	if err := c.log.resetTo(entryID{}); err != nil {
		return err
	}
	return c.startRecovery()
}
