package table

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// Until the directory records ranges, its members hold the only range and call it within their processes. The group has
// the directory's members and leader. It thereby gets a leader that reaches the nodes and the other site, and the marks in
// the nodes' heartbeats.

// runWithDirectory returns once the process has to follow orders. A directory that has lost its records of a split table
// gets them back from the reports.
func (t *Table) runWithDirectory(ctx context.Context) {
	for ctx.Err() == nil && !t.hasRanges.Load() {
		m := t.getFirstMember()
		switch {
		case t.options.Directory.HasTableRanges(), m != nil && !m.machine.GetMeta().Bounds.IsWhole():
			t.hasRanges.Store(true)
		case len(t.replicas.list()) > 0:
			t.reportSignal.Wait(ctx, stepInterval)
		case t.isFirstGroupRecorded():
			t.startReplica(t.newReplica(nil, 0))
		default:
			wakeup.Sleep(ctx, foundingInterval)
		}
	}
}

// isFirstGroupRecorded reports whether the directory has recorded a group, and lists this process as a member. The state of
// an older build stays closed until cluster.OldestWritableVersion is committed, which each command then carries.
func (t *Table) isFirstGroupRecorded() bool {
	directory := t.options.Directory
	if directory.GetClusterVersion() < cluster.OldestWritableVersion {
		return false
	}
	status, record := directory.GetGroup().GetStatus(), directory.GetTableGroup()
	if record.ID != 0 || len(record.Founders) > 0 {
		return hasMember(status, status.Name)
	}
	if status.IsLeader {
		for _, member := range status.Members {
			if member.Voter {
				record.Founders = append(record.Founders, protocol.BootstrapMember(member.Member))
			}
		}
		_ = directory.RecordTableGroup(record) // repeated until the record is there
	}
	return false
}

// recordFirstGroup returns once the directory has recorded this group's ID.
func (m *member) recordFirstGroup(ctx context.Context) {
	for directory := m.options.Directory; ctx.Err() == nil && !m.hasRanges.Load(); wakeup.Sleep(ctx, foundingInterval) {
		id := m.group.GetStatus().GroupID
		if id != 0 && directory.GetTableGroup().ID == 0 {
			_ = directory.RecordTableGroup(protocol.TableGroup{ID: id}) // repeated until the record is there
		}
		if id != 0 && id == directory.GetTableGroup().ID {
			return
		}
	}
}

// acceptsSender keeps the table servers of an earlier directory from the founders of this one's group, which have the same
// names and no group ID yet.
func (t *Table) acceptsSender(name string, groupID uint64) bool {
	return t.hasRanges.Load() || !protocol.IsTableServerName(name) || groupID != 0 && groupID == t.options.Directory.GetTableGroup().ID
}

func (m *member) isOtherGroupRecorded(ctx context.Context) bool {
	ownID, directory := m.group.GetStatus().GroupID, m.options.Directory
	isOtherGroup := func() bool {
		id := directory.GetTableGroup().ID
		return id != 0 && ownID != 0 && id != ownID && !directory.HasTableRanges()
	}
	ctx, cancel := context.WithTimeout(ctx, stepInterval)
	defer cancel()
	return isOtherGroup() && directory.GetGroup().AwaitReadBarrier(ctx) == nil && isOtherGroup()
}

// followDirectoryMembers returns the directory's leader.
func (l *leader) followDirectoryMembers() (successor string, _ error) {
	directory := l.options.Directory.GetGroup()
	listDifferences := func() (added, removed []consensus.MemberStatus) {
		own, expected := l.group.GetStatus(), directory.GetStatus()
		return listMissingMembers(expected, own), listMissingMembers(own, expected)
	}
	successor = directory.GetStatus().Leader
	if added, removed := listDifferences(); len(added)+len(removed) == 0 {
		return successor, nil
	}
	ctx, cancel := context.WithTimeout(l.lifetime, membershipTimeout)
	defer cancel()
	if err := directory.AwaitReadBarrier(ctx); err != nil {
		return successor, err
	}
	added, removed := listDifferences()
	if slices.ContainsFunc(removed, func(member consensus.MemberStatus) bool { return protocol.IsTableServerName(member.Name) }) {
		l.hasRanges.Store(true) // the directory has lost its records
	}
	if l.hasRanges.Load() || l.options.Directory.HasTableRanges() {
		return "", nil
	}
	for _, member := range added {
		if err := l.group.AddMember(ctx, member.Member); err != nil {
			return successor, err
		}
	}
	for _, member := range removed {
		if err := l.group.RemoveMember(ctx, member.Name); err != nil {
			return successor, err
		}
	}
	return successor, nil
}

// listMissingMembers returns the members of source whose names target lacks.
func listMissingMembers(source, target consensus.Status) []consensus.MemberStatus {
	return slices.DeleteFunc(slices.Clone(source.Members), func(member consensus.MemberStatus) bool { return hasMember(target, member.Name) })
}

// checkClusterVersion returns an error that keeps the caller from trying other members, while the table waits for an upgrade.
func (t *Table) checkClusterVersion() error {
	if version := t.GetClusterVersion(); version < cluster.OldestWritableVersion && t.options.Directory.GetGroup().GetStatus().IsLeader {
		return errcode.Errorf(errcode.UpgradePending, "names need cluster version %d, and the committed one is %d", cluster.OldestWritableVersion, version)
	}
	return nil
}

// getFirstMember returns nil unless the process runs a member of the first range.
func (t *Table) getFirstMember() *member {
	if r := t.replicas.findByKey(nil); r != nil {
		return r.member.Load()
	}
	return nil
}

// GetStatus returns nil until the directory has recorded the group's ID.
func (t *Table) GetStatus() *protocol.TableStatus {
	r := t.replicas.findByKey(nil)
	if r == nil || r.member.Load() != nil && t.options.Directory.GetTableGroup().ID == 0 {
		return nil
	}
	return r.getStatus()
}

// ExchangeWitness takes what a node has seen of the group, and returns what it has to present with its next heartbeat.
// It does not block.
func (t *Table) ExchangeWitness(presented protocol.TableWitness) protocol.TableWitness {
	t.presentedVersion.RaiseTo(max(presented.SharedVersion, presented.LatestWrite.Version))
	r := t.replicas.findByKey(nil)
	if r == nil {
		return presented.CountStaleHeartbeat()
	}
	presented.LatestWrite = r.presentWitness(presented)
	if m := r.member.Load(); m != nil && m.witness.IsWitness() && m.group.GetStatus().Leader != "" {
		if meta := m.machine.GetMeta(); m.checkVerification(meta) == nil {
			return protocol.TableWitness{Mark: meta.Mark, IsWitness: true, SharedVersion: r.requiredVersion.Load(), LatestWrite: presented.LatestWrite}
		}
	}
	return presented.CountStaleHeartbeat()
}

// TakeGarbageAnnouncement returns true about once a second while garbage is due. It does not block.
func (t *Table) TakeGarbageAnnouncement() bool {
	m := t.getFirstMember()
	if m == nil {
		return false
	}
	l := m.getLeader()
	return l != nil && l.garbage.isAnnouncementDue.Swap(false)
}

// ReadGarbage returns this member's first rows of the garbage queue whose keys have prefix and are at least start.
func (t *Table) ReadGarbage(prefix, start []byte) (rows []protocol.TableRow, hasMore bool, _ error) {
	if m := t.getFirstMember(); m != nil {
		return m.scanGarbage(prefix, start)
	}
	return nil, false, nil
}
