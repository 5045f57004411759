package table

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	membershipTimeout   = 2 * time.Second
	// handoverInterval separates the transfers of leadership, each of which may stop writes for an election timeout.
	handoverInterval = 5 * time.Second
	// maxSuccessorLag is how many entries the successor may lack, by a report that is up to a second old.
	maxSuccessorLag = 50_000
)

// runMaintenance keeps the members and the leader equal to the directory's. The group thereby gets the directory's choice
// of a leader that reaches the nodes and the other site, and the marks in the nodes' heartbeats.
func (l *leader) runMaintenance() {
	for handoverAt := (time.Time{}); l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, maintenanceInterval) {
		l.stopIfUnreadable()
		if err := l.reconcileMembers(); err != nil {
			l.options.Logger.Debug("cannot follow the directory's membership", "error", err)
		}
		status, successor := l.group.GetStatus(), l.options.Directory.GetGroup().GetStatus().Leader
		isEligible := slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
			return member.Name == successor && member.Voter && member.Live && member.AppliedIndex+maxSuccessorLag >= status.AppliedIndex
		})
		if successor != status.Name && isEligible && time.Since(handoverAt) >= handoverInterval {
			handoverAt = time.Now()
			l.group.TransferLeadership(l.lifetime, successor)
		}
	}
}

func (l *leader) reconcileMembers() error {
	directory := l.options.Directory.GetGroup()
	listDifferences := func() (added, removed []consensus.MemberStatus) {
		own, expected := l.group.GetStatus(), directory.GetStatus()
		return listMissingMembers(expected, own), listMissingMembers(own, expected)
	}
	if added, removed := listDifferences(); len(added)+len(removed) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.lifetime, membershipTimeout)
	defer cancel()
	if err := directory.AwaitReadBarrier(ctx); err != nil {
		return err
	}
	added, removed := listDifferences()
	for _, member := range added {
		if err := l.group.AddMember(ctx, member.Member); err != nil {
			return err
		}
	}
	for _, member := range removed {
		if err := l.group.RemoveMember(ctx, member.Name); err != nil {
			return err
		}
	}
	return nil
}

// listMissingMembers returns the members of source whose names target lacks.
func listMissingMembers(source, target consensus.Status) []consensus.MemberStatus {
	return slices.DeleteFunc(slices.Clone(source.Members), func(member consensus.MemberStatus) bool { return hasMember(target, member.Name) })
}
