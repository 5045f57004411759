package consensus

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// entryOverheadBytes approximates the memory of an entry besides its data.
	entryOverheadBytes = 128
	// catchUpTicks is how long a member counts as live after a snapshot, although the installation and the backlog of
	// entries silence it for seconds at a time.
	catchUpTicks = 300 * electionTicks
)

// raftLog mirrors the stored log, so that Raft reads only archived entries from disk. It implements raft.Storage.
type raftLog struct {
	*raft.MemoryStorage
	core *core
	// appliedBytes is the size of the entries that are applied and not truncated.
	appliedBytes int
	archive      logArchive
}

func newRaftLog(c *core, truncated entryID, entries []*raftpb.Entry) (*raftLog, error) {
	log := &raftLog{core: c}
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
func (l *raftLog) resetTo(last entryID) error {
	if err := l.deleteArchive(); err != nil {
		return err
	}
	l.MemoryStorage, l.appliedBytes = raft.NewMemoryStorage(), 0
	return l.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &last.Index, Term: &last.Term}})
}

func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := l.core.hard
	return &raftpb.HardState{Term: &hard.Term, Vote: &hard.Vote, Commit: &hard.Commit},
		l.core.applied.Membership.getConfState(), nil
}

func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) { return l.core.describeSnapshot(), nil }

// The lookups below stay within the log's bounds, so MemoryStorage returns no error.

func (l *raftLog) getLastEntry() entryID {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return entryID{Term: term, Index: index}
}

// getTruncatedIndex returns the index before that of the first entry in memory.
func (l *raftLog) getTruncatedIndex() uint64 {
	first, _ := l.MemoryStorage.FirstIndex()
	return first - 1
}

// listEntries returns the entries in memory with indexes from first through last.
func (l *raftLog) listEntries(first, last uint64) []*raftpb.Entry {
	if first = max(first, l.getTruncatedIndex()+1); first > last {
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

// findReplicatedIndex returns the last applied index that no live member still needs from this one.
func (c *core) findReplicatedIndex() uint64 {
	index := c.applied.Entry.Index
	if c.isRaftLeader() {
		c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if c.findPeer(id) != nil || progress.State == tracker.StateSnapshot || c.now < c.catchUpDeadlines[id] {
				index = min(index, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	return index
}

// truncateLog halves a log that has reached its size limit. It archives needed entries, but only the excess, which keeps each write small.
func (c *core) truncateLog() error {
	replicatedIndex := c.findReplicatedIndex()
	if replicatedIndex >= c.log.getTruncatedIndex() {
		if err := c.log.deleteArchive(); err != nil {
			return err
		}
	}
	if c.log.appliedBytes <= c.maxLogBytes {
		return nil
	}
	var through entryID
	var needed []*raftpb.Entry
	for _, entry := range c.log.listEntries(0, c.applied.Entry.Index) {
		isNeeded := entry.GetIndex() > replicatedIndex
		if c.log.appliedBytes <= c.maxLogBytes/2 || isNeeded && c.log.appliedBytes <= c.maxLogBytes {
			break
		}
		if isNeeded {
			needed = append(needed, entry)
		}
		c.log.appliedBytes -= getEntryBytes(entry)
		through = getEntryID(entry)
	}
	if err := errors.Join(c.log.archiveEntries(needed), c.storage.truncateLog(through)); err != nil {
		return fmt.Errorf("truncate log through %d: %w", through.Index, err)
	}
	return c.log.Compact(through.Index)
}
