package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A small commit costs a follower two wake-ups and two syncs. So a leader sends it at once only to the followers that
// it needs for a quorum. The others get their appends with the next heartbeat, and write them together. Raft allows any
// delay of a message.

const (
	// maxQuorumWait is how long a quorum may make no progress before all followers get their appends.
	maxQuorumWait = 10 * time.Millisecond
	// An append beyond maxDeferredAppendBytes costs mostly its bytes, or belongs to a follower's catch-up.
	maxDeferredAppendBytes = 16 << 10
)

// appendDeferral holds appends back. Run's goroutine owns it.
type appendDeferral struct {
	send func(address string, outgoing *envelope)
	// followerIDs are the voters that keep up with the leader, the most advanced first. Those from promptCount on may wait.
	followerIDs []uint64
	promptCount int
	deferred    map[string][]*envelope
	// dueAt is zero unless an entry awaits a quorum. It follows the last change of progress.
	progress uint64
	dueAt    time.Time
}

// rankFollowers keeps the order of equally advanced followers, so that one which was overtaken stays behind.
func (d *appendDeferral) rankFollowers(durableIndexes map[uint64]uint64, promptCount int) {
	d.followerIDs = slices.DeleteFunc(d.followerIDs, func(id uint64) bool {
		_, isListed := durableIndexes[id]
		return !isListed
	})
	for _, id := range slices.Sorted(maps.Keys(durableIndexes)) {
		if !slices.Contains(d.followerIDs, id) {
			d.followerIDs = append(d.followerIDs, id)
		}
	}
	slices.SortStableFunc(d.followerIDs, func(a, b uint64) int { return cmp.Compare(durableIndexes[b], durableIndexes[a]) })
	d.promptCount = promptCount
}

// sendOrDefer keeps the envelopes for one address in order.
func (d *appendDeferral) sendOrDefer(address string, outgoing *envelope) {
	if !d.isDeferrable(outgoing) {
		d.releaseAppends(address)
		d.send(address, outgoing)
		return
	}
	queue := d.deferred[address]
	if last := len(queue) - 1; last >= 0 && len(queue[last].Raft.message.GetEntries()) == 0 {
		queue = queue[:last] // it has only a commit index, which outgoing repeats
	}
	d.deferred[address] = append(queue, outgoing)
}

func (d *appendDeferral) isDeferrable(outgoing *envelope) bool {
	return outgoing.Raft != nil && outgoing.Raft.message.GetType() == raftpb.MsgApp &&
		slices.Index(d.followerIDs, outgoing.Raft.message.GetTo()) >= max(d.promptCount, 1) && countEntryBytes(outgoing) <= maxDeferredAppendBytes
}

func (d *appendDeferral) releaseAppends(address string) {
	for _, outgoing := range d.deferred[address] {
		d.send(address, outgoing)
	}
	delete(d.deferred, address)
}

func (d *appendDeferral) releaseAll() {
	for address := range d.deferred {
		d.releaseAppends(address)
	}
}

// checkProgress releases all appends if progress, which grows with each step of a commit, has not changed for
// maxQuorumWait. It returns when to call it again, or zero.
func (d *appendDeferral) checkProgress(progress uint64, isQuorumAwaited bool, now time.Time) time.Time {
	switch {
	case !isQuorumAwaited:
		d.dueAt = time.Time{}
	case d.dueAt.IsZero() || progress != d.progress:
		d.progress, d.dueAt = progress, now.Add(maxQuorumWait)
	case !now.Before(d.dueAt):
		d.releaseAll()
		return time.Time{}
	}
	return d.dueAt
}

// updateDeferral follows each flush, and returns the result of checkProgress.
func (g *Group) updateDeferral() time.Time {
	c := g.core
	if c.leaderTerm == 0 || !c.isRaftLeader() || c.isReconfiguring || c.node.BasicStatus().LeadTransferee != raft.None {
		g.deferral.followerIDs, g.deferral.dueAt = nil, time.Time{}
		g.deferral.releaseAll()
		return time.Time{}
	}
	durableIndexes, voterCount := map[uint64]uint64{}, 0
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner {
			return
		}
		voterCount++
		if known := c.findPeer(id); known != nil && progress.State == tracker.StateReplicate {
			durableIndexes[id] = known.durableIndex
		}
	})
	g.deferral.rankFollowers(durableIndexes, getQuorumSize(voterCount)-1)
	appliedIndex := g.quorumProgress.getIndex()
	return g.deferral.checkProgress(c.hard.Commit+appliedIndex, appliedIndex < c.log.getLastEntry().Index, time.Now())
}
