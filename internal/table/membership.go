package table

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	membershipTimeout   = 2 * time.Second
	// handoverInterval separates the transfers of leadership, each of which may stop writes for an election timeout.
	handoverInterval = 5 * time.Second
	// minSuccessorAge exceeds the time for which a member that has just started ignores a transfer.
	minSuccessorAge = 2 * time.Second
	// The sites of a range hand over at multiples of handoverPeriod on the wall clock, half a period apart.
	handoverPeriod = 2400 * time.Millisecond
	// maxSuccessorLag is how many entries the successor may lack, by a report that is up to a second old.
	maxSuccessorLag = 50_000
	// A leader hands over after cutOffTimeout without an answer. All members may be cut off, so each does so at most once
	// in cutOffHandoverInterval.
	cutOffTimeout          = 5 * time.Second
	cutOffHandoverInterval = 10 * time.Minute
)

// runMaintenance keeps the members and the leader where the directory expects them.
func (l *leader) runMaintenance() {
	liveSince := map[string]time.Time{}
	for handoverAt := (time.Time{}); l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, maintenanceInterval) {
		l.stopIfUnreadable()
		reconcile := l.followDirectoryMembers
		if l.hasRanges.Load() {
			reconcile = l.followOrder
		}
		successor, err := reconcile()
		if err != nil {
			l.options.Logger.Debug("cannot follow the directory's membership", "error", err)
		}
		status := l.group.GetStatus()
		if liveSince = updateLiveTimes(liveSince, status); isSuccessor(status, successor) && time.Since(handoverAt) >= handoverInterval {
			if l.hasRanges.Load() && l.awaitHandoverTime(liveSince[successor]) != nil {
				return
			}
			handoverAt = time.Now()
			l.group.TransferLeadership(l.lifetime, successor)
		}
	}
}

// awaitHandoverTime keeps a write from waiting for two transfers, or for one that the successor ignores.
func (l *leader) awaitHandoverTime(successorLiveSince time.Time) error {
	wakeup.Sleep(l.lifetime, minSuccessorAge-time.Since(successorLiveSince))
	_ = l.awaitMinEpochAge(l.lifetime) // its error is returned below
	phase := time.Duration(l.getWallVersion())*time.Microsecond + time.Duration(l.options.Endpoint.Site)*handoverPeriod/2
	wakeup.Sleep(l.lifetime, handoverPeriod-phase%handoverPeriod)
	return context.Cause(l.lifetime)
}

// updateLiveTimes returns since when each member has been a live voter.
func updateLiveTimes(previous map[string]time.Time, status consensus.Status) map[string]time.Time {
	current := map[string]time.Time{}
	for _, member := range status.Members {
		if member.Voter && member.Live {
			current[member.Name] = cmp.Or(previous[member.Name], time.Now())
		}
	}
	return current
}

// isSuccessor reports whether another member of that name can take over at once.
func isSuccessor(status consensus.Status, name string) bool {
	return name != status.Name && slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		return member.Name == name && member.Voter && member.Live && member.AppliedIndex+maxSuccessorLag >= status.AppliedIndex
	})
}

func hasMember(status consensus.Status, name string) bool {
	return slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool { return member.Name == name })
}

// followOrder takes one step towards the order's bounds and members, and returns the member that should lead.
func (l *leader) followOrder() (successor string, _ error) {
	ctx, cancel := context.WithTimeout(l.lifetime, membershipTimeout)
	defer cancel()
	order, status := l.getOrder(), l.group.GetStatus()
	switch {
	case !l.isRecorded():
		l.endEpoch(errNotRecorded)
		return "", nil
	case len(order.End) > 0 && l.bounds.CanSplitAt(order.End): // both sites were rolled back
		return "", l.requestSplit(ctx, order.End)
	case l.isCutOff() && time.Since(l.cutOffHandoverAt) >= cutOffHandoverInterval:
		l.cutOffHandoverAt = time.Now()
		return drawSuccessor(status, order.Record.Members), nil
	case l.checkLease() != nil:
		return "", nil
	}
	for _, member := range order.Target {
		if !hasMember(status, member.Name) {
			if err := l.group.AddMember(ctx, consensus.Member{Name: member.Name, Address: member.Address}); err != nil {
				return "", err
			}
			l.reportSignal.Notify()
		}
	}
	switch surplus := selectSurplusMember(status, order.Target); surplus {
	case "":
		return order.Successor, nil
	case status.Name:
		return drawSuccessor(status, order.Target), nil
	default:
		defer l.reportSignal.Notify()
		return "", l.group.RemoveMember(ctx, surplus)
	}
}

// isCutOff reports whether another member might reach the directory or the peer, which this one does not.
func (l *leader) isCutOff() bool {
	orders := l.orders.Load()
	return time.Since(orders.receivedAt) >= cutOffTimeout || orders.IsLinkUp && time.Since(*l.peerAnsweredAt.Load()) >= cutOffTimeout
}

// drawSuccessor returns "" if none of members can take over.
func drawSuccessor(status consensus.Status, members []protocol.RangeMember) string {
	for _, index := range rand.Perm(len(members)) {
		if isSuccessor(status, members[index].Name) {
			return members[index].Name
		}
	}
	return ""
}

// selectSurplusMember returns a member that is not in target, unless the group would be left with fewer voters than that
// has, or with fewer live ones. The leader is last.
func selectSurplusMember(status consensus.Status, target []protocol.RangeMember) (surplus string) {
	voterCount, liveCount := 0, 0
	for _, member := range status.Members {
		if member.Voter {
			if voterCount++; member.Live {
				liveCount++
			}
		}
	}
	for _, member := range status.Members {
		switch {
		case len(target) == 0 || protocol.HasRangeMember(target, member.Name):
		case !member.Voter, !member.Live && voterCount > len(target):
			return member.Name
		case liveCount > len(target) && (surplus == "" || surplus == status.Name):
			surplus = member.Name
		}
	}
	return surplus
}
