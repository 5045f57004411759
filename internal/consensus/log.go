package consensus

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// entryOverheadBytes approximates the memory of an entry besides its data.
	entryOverheadBytes = 128
	// maxLogOvershoot is the multiple of its size limit to which the log grows for a live member that lags.
	// It covers a snapshot of 10 million volumes, during which both sites delete at their limit.
	maxLogOvershoot = 16
	// catchUpTicks is how long a member counts as live after a snapshot, although the installation and the backlog of
	// entries silence it for seconds at a time.
	catchUpTicks = 300 * electionTicks
)

// memoryLog mirrors the stored log, so that Raft never reads from disk. It implements raft.Storage.
type memoryLog struct {
	*raft.MemoryStorage
	core *core
	// appliedBytes is the size of the entries that are applied and not truncated.
	appliedBytes int
}

func newMemoryLog(c *core, truncated entryID, entries []*raftpb.Entry) (*memoryLog, error) {
	log := &memoryLog{core: c}
	if err := log.resetTo(truncated); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.GetIndex() <= c.applied.Entry.Index {
			log.appliedBytes += getEntryBytes(entry)
		}
	}
	return log, log.Append(entries)
}

// resetTo empties the log and positions it after last.
func (l *memoryLog) resetTo(last entryID) error {
	l.MemoryStorage, l.appliedBytes = raft.NewMemoryStorage(), 0
	return l.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &last.Index, Term: &last.Term}})
}

func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := l.core.hard
	return &raftpb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit},
		l.core.applied.Membership.getConfState(), nil
}

func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) { return l.core.describeSnapshot(), nil }

// The lookups below stay within the log's bounds, so MemoryStorage returns no error.

func (l *memoryLog) getLastEntry() entryID {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return entryID{Term: term, Index: index}
}

// listEntries returns the retained entries with indexes from first through last.
func (l *memoryLog) listEntries(first, last uint64) []*raftpb.Entry {
	retained, _ := l.FirstIndex()
	if first = max(first, retained); first > last {
		return nil
	}
	entries, _ := l.Entries(first, last+1, math.MaxUint64)
	return entries
}

func getEntryID(entry *raftpb.Entry) entryID {
	return entryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func getEntryBytes(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

// describeSnapshot returns the descriptor of the applied state. The application's data travels separately.
func (c *core) describeSnapshot() *raftpb.Snapshot {
	applied := c.applied
	return &raftpb.Snapshot{
		Data: encodeRecord(applied),
		Metadata: &raftpb.SnapshotMetadata{
			Index: &applied.Entry.Index, Term: &applied.Entry.Term, ConfState: applied.Membership.getConfState(),
		},
	}
}

// truncateLog halves a log that has reached its size limit.
func (c *core) truncateLog() error {
	if c.log.appliedBytes <= c.maxLogBytes {
		return nil
	}
	limit := c.applied.Entry.Index
	if c.isRaftLeader() && c.log.appliedBytes <= maxLogOvershoot*c.maxLogBytes {
		// Otherwise a member that receives a long snapshot would need another one straight after it.
		c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if c.findPeer(id) != nil || progress.State == tracker.StateSnapshot || c.now < c.catchUpDeadlines[id] {
				limit = min(limit, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	var through entryID
	for _, entry := range c.log.listEntries(0, limit) {
		if c.log.appliedBytes <= c.maxLogBytes/2 {
			break
		}
		c.log.appliedBytes -= getEntryBytes(entry)
		through = getEntryID(entry)
	}
	if through.Index == 0 {
		return nil
	}
	if err := c.storage.truncateLog(through); err != nil {
		return fmt.Errorf("truncate log through %d: %w", through.Index, err)
	}
	return c.log.Compact(through.Index)
}
