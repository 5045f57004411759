package tableranges

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// maxCommitsPerReport lets one report record a split, and then the new range's group.
const maxCommitsPerReport = 3

// HandleReport returns protocol.TableOrders.Ranges.
func (c *Coordinator) HandleReport(ctx context.Context, report protocol.TableReport) ([]protocol.RangeOrder, error) {
	if report.Server.Name == "" || report.Server.Address == "" {
		return nil, errcode.Errorf(errcode.Invalid, "the report has name %q and address %q, expected both", report.Server.Name, report.Server.Address)
	}
	if _, err := c.commitUpdate(c.planFirstRange); err != nil {
		return nil, err
	}
	if err := c.commitPresentedRanges(); err != nil {
		return nil, err
	}
	if err := c.options.State.Group.AwaitReadBarrier(ctx); err != nil { // a deposed leader grants no lease
		return nil, err
	}
	isCurrent := c.checkHistory() == nil
	for count, hasCommitted := 0, isCurrent; hasCommitted && count < maxCommitsPerReport; count++ {
		var err error
		if hasCommitted, err = c.commitUpdate(func() (state.UpdateTableRanges, error) { return c.planUpdate(report) }); err != nil {
			return nil, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sender := c.recordReport(report)
	ids := maps.Clone(sender.rangeIDs)
	for id := range sender.replicas {
		ids[id] = true
	}
	var orders []protocol.RangeOrder
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		if r := c.rangesByID[id]; r != nil && isCurrent {
			orders = append(orders, c.newOrder(r, report.Server.Name))
		} else if r != nil {
			orders = append(orders, protocol.RangeOrder{Record: r.record, End: r.end})
		}
	}
	return orders, c.term.Err()
}

// planFirstRange records the group in the directory's members. A restore of one range needs it there until the import has ended.
func (c *Coordinator) planFirstRange() (update state.UpdateTableRanges, _ error) {
	if len(c.ranges) > 0 {
		return update, nil
	}
	meta, err := c.options.State.GetUsableMeta()
	if err != nil {
		return update, err
	}
	return c.planEmbeddedRange(meta)
}

func (c *Coordinator) planEmbeddedRange(meta state.Meta) (update state.UpdateTableRanges, _ error) {
	switch {
	case len(c.ranges) > 0:
		return update, nil
	case meta.ClusterVersion < cluster.Version6:
		return update, errcode.Errorf(errcode.UpgradePending, "table servers and splits need cluster version %d, and the committed one is %d", cluster.Version6, meta.ClusterVersion)
	case meta.TableGroup.ID == 0:
		return update, errcode.Errorf(errcode.Unavailable, "the name table has not started yet")
	}
	record := protocol.RangeRecord{History: protocol.GroupHistory{GroupID: meta.TableGroup.ID}}
	for _, member := range c.options.State.Group.GetStatus().Members {
		record.Members = append(record.Members, protocol.RangeMember{Name: member.Name, Address: member.Address, IsVoter: member.Voter})
	}
	update.Ranges = append(update.Ranges, record)
	return update, c.checkHistory()
}

// planUpdate returns the records that report changes.
func (c *Coordinator) planUpdate(report protocol.TableReport) (update state.UpdateTableRanges, _ error) {
	if server, sender := report.Server, c.ensureProcess(report.Server.Name); protocol.IsTableServerName(server.Name) {
		if sender.isLive() && sender.server.Name != "" && sender.server.Address != server.Address {
			return update, errcode.Errorf(errcode.Conflict, "table server %q is already running at %s", formatName(server.Name), sender.server.Address)
		}
		if server.IsDraining = sender.server.IsDraining; server != sender.server {
			update.Servers = append(update.Servers, server)
		}
	}
	incarnation := c.options.State.GetMeta().Incarnation
	for _, replica := range report.Replicas {
		r, leader := c.rangesByID[replica.ID], replica.Leader
		if r == nil || leader == nil || !acceptsHistory(r, replica, incarnation) {
			continue
		}
		record := protocol.RangeRecord{FirstKey: r.record.FirstKey, History: replica.History, MembershipVersion: leader.MembershipVersion, Directory: incarnation}
		var voters []protocol.RangeMember
		for _, member := range leader.Status.Members {
			if record.Members = append(record.Members, protocol.RangeMember{Name: member.Name, Address: member.Address, IsVoter: member.Voter}); member.Voter {
				voters = append(voters, record.Members[len(record.Members)-1])
			}
		}
		if record.History != r.record.History || record.MembershipVersion > r.record.MembershipVersion ||
			record.MembershipVersion == r.record.MembershipVersion && record.Directory != r.record.Directory {
			update.Ranges = append(update.Ranges, record)
		}
		if end := leader.Bounds.End; len(end) > 0 && c.rangesByID[protocol.GetRangeID(end)] == nil {
			update.Ranges = append(update.Ranges, protocol.RangeRecord{FirstKey: end, Members: voters})
		}
	}
	return update, nil
}

// acceptsHistory reports whether the leader of replica may stand for r. Old disks can form a second group of a range, from
// former members or by a repeat of its split. That takes over only once the recorded one has no lease, and only if it still
// has to check its marks. A record of an earlier incarnation may itself be the old one.
func acceptsHistory(r *tableRange, replica protocol.ReplicaReport, incarnation cluster.Incarnation) bool {
	recorded, presented := r.record.History, replica.History
	switch {
	case presented.Generation != recorded.Generation:
		return presented.Generation > recorded.Generation
	case presented == recorded, recorded.GroupID == 0:
		return true
	case replica.Leader.IsVerified && r.record.Directory == incarnation:
		return false
	case presented.GroupID == recorded.GroupID && replica.Leader.MembershipVersion >= r.record.MembershipVersion: // its quorum overlaps the recorded one's
		return true
	}
	return time.Since(r.reportedAt) >= protocol.TableLeaseWait
}

// recordReport updates the soft state.
func (c *Coordinator) recordReport(report protocol.TableReport) *process {
	sender, now := c.ensureProcess(report.Server.Name), time.Now()
	if !protocol.IsTableServerName(report.Server.Name) {
		sender.server = protocol.TableServer{Name: report.Server.Name, Address: report.Server.Address}
	}
	previous := sender.replicas
	sender.reportedAt, sender.hasReported, sender.availableBytes, sender.replicas = now, true, report.AvailableBytes, map[protocol.RangeID]replicaState{}
	for _, replica := range report.Replicas {
		r, current := c.rangesByID[replica.ID], replicaState{generation: replica.History.Generation, isEmpty: replica.IsEmpty}
		if replica.Failure != "" {
			if current.failedAt = previous[replica.ID].failedAt; current.failedAt.IsZero() {
				current.failedAt = now
			}
		}
		sender.replicas[replica.ID] = current
		if r != nil && replica.Leader != nil && replica.History == r.record.History && (replica.Leader.Term >= r.leader.Term || !r.hasLeader()) {
			c.recordLeader(r, *replica.Leader)
		}
	}
	return sender
}

func (c *Coordinator) recordLeader(r *tableRange, leader protocol.LeaderReport) {
	if leader.Term != r.leader.Term {
		r.leaderSince = time.Now()
	}
	r.leader, r.reportedAt, r.replacementProblem, r.isGivenUp = leader, time.Now(), "", false
	if leader.IsGarbageDue && !r.isGarbageDue {
		c.dueRanges, r.isGarbageDue = append(c.dueRanges, r), true
	}
	if incarnation := c.options.State.GetMeta().Incarnation; leader.Witness.Mark.Epoch != 0 && r.marks.Directory != incarnation {
		r.marks.Directory, r.hasNewMarks = incarnation, true
	}
	c.witnesses.raiseMarks(r, leader.Witness)
	c.witnesses.removeCheckedWrites(r)
}

// newOrder leases the followers only as long as their leader reports, so that one timeout ends all leases of a group.
func (c *Coordinator) newOrder(r *tableRange, name string) protocol.RangeOrder {
	order := protocol.RangeOrder{Record: r.record, End: r.end, Lease: protocol.TableLease - time.Since(r.reportedAt), IsServing: r.isServing()}
	order.IsReleased = order.IsServing && !protocol.HasRangeMember(r.record.Members, name) && !protocol.HasRangeMember(r.target, name)
	if order.ForcesRecovery = r.isGivenUp; r.leader.Status.Leader != name {
		return order
	}
	order.Target, order.Successor = r.target, r.successor
	own := r.marks.Witness
	own.IsWitness = c.options.State.CanAttestHistory() && r.marks.Directory == c.options.State.GetMeta().Incarnation
	if order.Witnesses = append(r.presented.listPresented(), own); len(r.record.FirstKey) == 0 {
		order.Witnesses = append(order.Witnesses, c.nodes.takePresented()...)
	}
	return order
}
