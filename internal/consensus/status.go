package consensus

// Status is one member's view of the group.
type Status struct {
	// Name is the one under which the group knows this member.
	Name string
	// StuckIndex is that of a command that this member cannot apply, or zero.
	StuckIndex uint64
	// IsStalled is set while the Raft loop is blocked, as on a hung disk, and after it has ended.
	IsStalled bool
	// GroupID is chosen at random by the group's first leader. It is zero until then.
	GroupID uint64
	// Leader is a member's name, or empty if none is known.
	Leader string
	// IsLeader is set while the context from AwaitLeadership is live.
	IsLeader bool
	// Recovering is set until enough other members have reported to this one after its start.
	Recovering   bool
	Term         uint64
	AppliedIndex uint64
	// BranchTerm changes whenever the group may have lost committed entries.
	BranchTerm uint64
	Members    []MemberStatus
	// MembershipVersion rises with each change of Members. It is zero on an empty disk.
	MembershipVersion uint64
}

// MemberStatus describes one member. A name appears twice while a new disk replaces the old one.
type MemberStatus struct {
	Member
	ID    uint64
	Voter bool
	// Live is set if the member was heard from within three election timeouts, and is neither diverged nor stuck.
	Live  bool
	Stuck bool
	// Diverged is set if the member has committed another history than this one.
	Diverged     bool
	AppliedIndex uint64
}

func (c *core) getStatus() Status {
	status := Status{
		IsLeader: c.leaderTerm != 0, Recovering: c.isRecovering(), Term: c.hard.Term, AppliedIndex: c.applied.Entry.Index,
		Name: c.self.Name, StuckIndex: c.stuckIndex, MembershipVersion: c.applied.Membership.Version,
		BranchTerm: c.applied.getBranchTerm(), GroupID: c.applied.Membership.Group.Nonce, Members: make([]MemberStatus, 0, len(c.applied.Membership.Members)),
	}
	for _, record := range c.applied.Membership.Members {
		member := MemberStatus{Member: record.Member, ID: record.ID, Voter: record.Voter}
		if record.ID == c.id {
			member.Live, member.AppliedIndex = c.stuckIndex == 0, status.AppliedIndex
		} else if known := c.findPeer(record.ID); known != nil {
			member.Diverged = c.isDiverged(record.ID)
			member.Live = !member.Diverged
			if known.report != nil {
				member.Stuck, member.AppliedIndex = known.report.StuckIndex != 0, known.report.AppliedIndex
				member.Live = member.Live && !member.Stuck
			}
		}
		status.Members = append(status.Members, member)
	}
	if c.node != nil {
		leader, _ := c.applied.Membership.findByID(c.node.BasicStatus().Lead)
		status.Leader = leader.Name
	}
	return status
}
