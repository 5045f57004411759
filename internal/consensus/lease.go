package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mipic/haystore/internal/sys/clock"
)

// A lease lets the leader read without a round trip. Each heartbeat requests one, and each recipient, like the leader
// itself, grants it by withholding its vote for some time. While a quorum does, no other member can be elected.
//
//   - The leader counts a grant from its request, on the clock that includes suspension, so a pause never extends it.
//   - A member that starts has forgotten its grants, so it withholds its vote for the longest possible one.
//   - A transfer revokes the leases so far. The successor passes that on with its requests for votes. Leases that
//     follow an aborted transfer are not revoked, however late its messages arrive.
//
// Raft's own lease counts ticks, which stop during a pause, and knows none of these rules.

const (
	// grantTicks is below electionTicks, so that a grant delays no election after a failure.
	grantTicks = 8
	// maxGrantDuration does not depend on Config, which may change with a restart.
	maxGrantDuration = 800 * time.Millisecond
	// leasePercent of a grant counts for the leader, which allows for clocks whose rates differ by a tenth.
	leasePercent = 90
)

// LeaseOptions enable leader leases. All members of a group must have them before IsEnabled holds on any.
type LeaseOptions struct {
	Clock clock.Clock
	// IsEnabled reports whether a leader requests leases. It must not block.
	IsEnabled func() bool
}

// leaseID orders the leases of all leaders. RequestedAt is on the clock of the leader of Term.
type leaseID struct {
	Term        uint64        `cbor:"Term"`
	RequestedAt clock.Instant `cbor:"RequestedAt"`
}

func compareLeases(a, b leaseID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.RequestedAt, b.RequestedAt))
}

// leaseMessage requests the lease ID in a MsgHeartbeat, and grants it in the response. In a MsgTimeoutNow or a MsgVote
// it revokes all leases up to ID.
type leaseMessage struct {
	ID            leaseID       `cbor:"ID"`
	GrantDuration time.Duration `cbor:"GrantDuration,omitempty"`
}

// leaseState is one member's part in the leases of its group.
type leaseState struct {
	// granted is the latest lease that this member has granted, and grantExpiry the end of all its grants.
	granted     leaseID
	grantExpiry clock.Instant
	// forgottenGrantExpiry follows the grants of this member's earlier starts and of its clones.
	forgottenGrantExpiry clock.Instant
	// revoked is the latest revocation that this member has made or received.
	revoked leaseID
	// expiryByGrantor has the grants for leaderTerm, by member ID.
	expiryByGrantor map[uint64]clock.Instant

	// expiry and commitIndex are for any goroutine. They are stored before the messages that depend on them are sent.
	expiry      atomic.Int64
	commitIndex atomic.Uint64
}

// AwaitLeaseOrBarrier has the guarantee of AwaitReadBarrier. On a leader with a lease it sends nothing.
func (g *Group) AwaitLeaseOrBarrier(ctx context.Context) error {
	index, hasLease := g.core.getLeasedIndex()
	if !hasLease || g.lifetime.Err() != nil {
		return g.AwaitReadBarrier(ctx)
	}
	return g.awaitIndex(ctx, &g.appliedProgress, index) // a follower may have applied it first
}

// getLeasedIndex returns an index that covers all entries committed before the call, if this member has a lease.
// It is safe for concurrent use.
func (c *core) getLeasedIndex() (index uint64, hasLease bool) {
	if expiry := clock.Instant(c.lease.expiry.Load()); expiry == 0 || c.leaseOptions.Clock.Now() >= expiry {
		return 0, false
	}
	return c.lease.commitIndex.Load(), true
}

// withholdsVote reports whether a lease may depend on this member, which then neither votes nor campaigns.
func (c *core) withholdsVote() bool {
	return c.leaseOptions != nil && c.leaseOptions.Clock.Now() < max(c.lease.grantExpiry, c.lease.forgottenGrantExpiry)
}

// awaitForgottenGrants is called when a recovery ends. A clone of this member may have granted leases until its reports.
func (c *core) awaitForgottenGrants(summary reportSummary) {
	if hasNeverElected := summary.isComplete && summary.term <= bootstrapTerm; c.leaseOptions != nil && !hasNeverElected {
		c.lease.forgottenGrantExpiry = c.leaseOptions.Clock.Now().Add(maxGrantDuration)
	}
}

// violatesGrant applies the revocation in incoming, and reports whether Raft could react to its message with a vote
// that this member withholds.
func (c *core) violatesGrant(incoming *envelope) bool {
	switch incoming.Raft.message.GetType() {
	case raftpb.MsgTimeoutNow, raftpb.MsgVote, raftpb.MsgPreVote:
		c.revokeLeases(incoming.Lease.ID)
		return c.withholdsVote()
	}
	return false
}

// revokeLeases ends this member's grants, unless it has granted a lease after through.
func (c *core) revokeLeases(through leaseID) {
	if compareLeases(through, c.lease.revoked) > 0 {
		c.lease.revoked = through
	}
	if compareLeases(c.lease.granted, through) <= 0 {
		c.lease.grantExpiry = 0
	}
}

// receiveLeaseMessage is called after Raft has processed the message of incoming.
func (c *core) receiveLeaseMessage(incoming *envelope) {
	if c.leaseOptions == nil || incoming.Lease.ID.Term == 0 {
		return
	}
	switch incoming.Raft.message.GetType() {
	case raftpb.MsgHeartbeat:
		if status := c.node.BasicStatus(); status.Lead == incoming.From && status.GetTerm() == incoming.Lease.ID.Term {
			c.grantLease(incoming.Lease.ID)
		}
	case raftpb.MsgHeartbeatResp:
		c.recordGrant(incoming.From, incoming.Lease)
	}
}

// prepareLeaseMessage returns what accompanies an outgoing message, or the zero value.
func (c *core) prepareLeaseMessage(message *raftpb.Message) (none leaseMessage) {
	if c.leaseOptions == nil {
		return none
	}
	switch term := message.GetTerm(); message.GetType() {
	case raftpb.MsgHeartbeat:
		if status := c.node.BasicStatus(); term == c.leaderTerm && status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None && c.leaseOptions.IsEnabled() {
			id := leaseID{Term: term, RequestedAt: c.leaseOptions.Clock.Now()}
			c.grantLease(id)
			c.recordGrant(c.id, leaseMessage{ID: id, GrantDuration: c.grantDuration})
			return leaseMessage{ID: id}
		}
	case raftpb.MsgHeartbeatResp:
		if c.lease.granted.Term == term {
			return leaseMessage{ID: c.lease.granted, GrantDuration: c.grantDuration}
		}
	case raftpb.MsgTimeoutNow:
		c.discardGrants()
		c.revokeLeases(leaseID{Term: term, RequestedAt: c.leaseOptions.Clock.Now()})
		fallthrough
	case raftpb.MsgVote:
		return leaseMessage{ID: c.lease.revoked}
	}
	return none
}

func (c *core) grantLease(id leaseID) {
	if compareLeases(id, c.lease.granted) > 0 {
		c.lease.granted, c.lease.grantExpiry = id, c.leaseOptions.Clock.Now().Add(c.grantDuration)
	}
}

func (c *core) recordGrant(grantor uint64, grant leaseMessage) {
	if grant.ID.Term != c.leaderTerm || compareLeases(grant.ID, c.lease.revoked) <= 0 {
		return
	}
	expiry := grant.ID.RequestedAt.Add(min(grant.GrantDuration, maxGrantDuration) * leasePercent / 100)
	c.lease.expiryByGrantor[grantor] = max(c.lease.expiryByGrantor[grantor], expiry)
	c.publishLease()
}

func (c *core) discardGrants() {
	clear(c.lease.expiryByGrantor)
	c.lease.expiry.Store(0)
}

// endLease is called when leaderTerm ends. The leader's grants to itself then protect nothing.
func (c *core) endLease() {
	c.discardGrants()
	if c.lease.granted.Term == c.leaderTerm {
		c.lease.grantExpiry = 0
	}
}

// publishLease follows each change of the grants or the voters.
func (c *core) publishLease() {
	var expiries []clock.Instant
	for _, record := range c.applied.Membership.Members {
		if record.Voter {
			expiries = append(expiries, c.lease.expiryByGrantor[record.ID])
		}
	}
	if slices.Sort(expiries); len(expiries) > 0 {
		c.lease.expiry.Store(int64(expiries[len(expiries)-getQuorumSize(len(expiries))]))
	}
}
