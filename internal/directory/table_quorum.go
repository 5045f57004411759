package directory

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// checkTableQuorumWithout refuses the removal of a live member that a group of the name table needs. A removed member exits
// before those groups have followed the directory, so it still counts towards their quorums, as earlier ones may.
func (l *leader) checkTableQuorumWithout(ctx context.Context, name string) error {
	members := l.describeMember().Members
	isLive := func(name string) bool {
		return slices.ContainsFunc(members, func(member protocol.DirectoryMember) bool { return member.Name == name && member.Live })
	}
	if !isLive(name) {
		return nil
	}
	for _, voters := range l.listTableVoters(ctx, name) {
		liveCount := 0
		for _, voter := range voters {
			if voter != name && (isLive(voter) || protocol.IsTableServerName(voter)) {
				liveCount++
			}
		}
		if slices.Contains(voters, name) && liveCount <= len(voters)/2 {
			return errcode.Errorf(errcode.Conflict, "without %q, %d of %d voters of the name table would be live, which is no quorum; "+
				"add a member, or wait until the last replacement has joined the name table", name, liveCount, len(voters))
		}
	}
	return nil
}

// listTableVoters returns the voters of each group. It asks the member fallbackName if this one has not joined the only group.
func (l *leader) listTableVoters(ctx context.Context, fallbackName string) [][]string {
	if l.HasTableRanges() {
		return l.ranges.ListVoterNames()
	}
	table := l.table.GetStatus()
	if table == nil || len(table.Members) == 0 {
		ctx, cancel := context.WithTimeout(ctx, restartProbeTimeout)
		defer cancel()
		if table = callVoters(ctx, l, protocol.GetMemberStatus, protocol.Empty{})[fallbackName].Table; table == nil {
			return nil
		}
	}
	var names []string
	for _, member := range table.Members {
		if member.Voter {
			names = append(names, member.Name)
		}
	}
	return [][]string{names}
}
