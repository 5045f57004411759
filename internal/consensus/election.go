package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// campaignJitterTicks spreads the campaigns that follow a leader's failure.
	campaignJitterTicks = 5
	// votingTicks is how long an election may take, and so what a split vote costs.
	votingTicks = electionTicks / 2
	// retryTicks scales the delay between pre-votes while there is no leader. A pre-vote changes no term.
	retryTicks = 3
)

// electionTimer replaces Raft's own, which draws from crypto/rand and would campaign below the recovery floor.
// Raft is ticked only as leader.
type electionTimer struct {
	// forgetAt is when the member stops refusing votes because of its last known leader.
	forgetAt   int
	campaignAt int
}

func (c *core) postponeElection(ticks int) {
	forgetAt := c.now + ticks
	c.election = electionTimer{forgetAt: forgetAt, campaignAt: forgetAt + 1 + c.random.IntN(campaignJitterTicks)}
}

// countDeferrableTicks returns how many ticks may wait for the next input or tick, because nothing urgent depends on
// them. A follower then wakes only for its leader's heartbeats, and the leader only to send them.
func (c *core) countDeferrableTicks() int {
	switch {
	case c.node == nil || c.read != nil:
		return 0
	case c.leaderTerm != 0:
		return heartbeatTicks - 1
	}
	return min(max(c.election.forgetAt-c.now-1, 0), heartbeatTicks+1)
}

// observeOutgoing gives an election in progress the time to finish.
func (c *core) observeOutgoing(message *raftpb.Message) {
	switch kind := message.GetType(); {
	case kind == raftpb.MsgVote, kind == raftpb.MsgVoteResp && !message.GetReject():
		c.postponeElection(votingTicks)
	case kind == raftpb.MsgPreVoteResp && !message.GetReject():
		c.election.campaignAt = max(c.election.campaignAt, c.now+2)
	}
}

// advanceElection is the tick of a member that does not lead. Neither Raft call can fail there.
func (c *core) advanceElection() {
	if c.now >= c.election.forgetAt {
		_ = c.node.ForgetLeader()
	}
	if c.now >= c.election.campaignAt && c.applied.Membership.isVoter(c.id) && !c.isBelowFloor() && !c.withholdsVote() {
		_ = c.node.Campaign()
		c.election.campaignAt = c.now + 2 + c.random.IntN(retryTicks)
	}
}

// updateLeadership maintains leaderTerm after Raft's state may have changed.
func (c *core) updateLeadership() {
	var term uint64
	if c.isRaftLeader() && c.applied.Entry.Term == c.node.BasicStatus().GetTerm() {
		term = c.applied.Entry.Term
	}
	if term == c.leaderTerm {
		return
	}
	if c.leaderTerm != 0 {
		c.logger.Info("stopped leading", "term", c.leaderTerm)
		c.endLease()
	}
	if term != 0 {
		c.logger.Info("started leading", "term", term)
		c.recovery.isConfirmed = true
	}
	c.leaderTerm = term
	c.abandonProposals()
}

// transferLeadership asks the live voter with the longest log to take over, and reports whether there is one.
func (c *core) transferLeadership() bool {
	if !c.isRaftLeader() {
		return false
	}
	var successor, longest uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if known := c.findPeer(id); !progress.IsLearner && progress.Match > longest && known != nil && !known.isStuck() {
			successor, longest = id, progress.Match
		}
	})
	if successor != 0 {
		c.node.TransferLeader(successor)
	}
	return successor != 0
}
