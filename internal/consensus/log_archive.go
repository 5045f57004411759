package consensus

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A leader moves the truncated entries that a lagging member still needs to an archive on its disk. Otherwise a member that
// receives a long snapshot would need another one straight after it. Nothing else depends on the archive, and a start deletes it.

const (
	keyArchiveStart = "\x00archive/" // followed by a big-endian index: raftpb.Entry
	keyArchiveEnd   = "\x00archive0"
	// freeBytesPerArchivedByte limits the archive to a fifth of the space that would be free without it.
	freeBytesPerArchivedByte = 4
)

// logArchive describes the entries from after previous up to the first one in memory. It is zero if there are none.
type logArchive struct {
	previous  entryID
	sizeBytes int
}

func (l *raftLog) FirstIndex() (uint64, error) {
	if l.archive.sizeBytes > 0 {
		return l.archive.previous.Index + 1, nil
	}
	return l.MemoryStorage.FirstIndex()
}

func (l *raftLog) isArchived(index uint64) bool {
	return l.archive.sizeBytes > 0 && index > l.archive.previous.Index && index <= l.getTruncatedIndex()
}

func (l *raftLog) Term(index uint64) (uint64, error) {
	if l.archive.sizeBytes > 0 && index == l.archive.previous.Index {
		return l.archive.previous.Term, nil
	}
	if !l.isArchived(index) {
		return l.MemoryStorage.Term(index)
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// Entries stops at the end of the archive, which Raft takes for the effect of maxBytes.
func (l *raftLog) Entries(first, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if !l.isArchived(first) {
		return l.MemoryStorage.Entries(first, end, maxBytes)
	}
	entries, err := l.core.storage.readArchive(first, end, maxBytes)
	if err != nil || len(entries) == 0 {
		l.core.logger.Warn("cannot read archived log entries", "first_index", first, "error", err)
		return nil, raft.ErrCompacted // the member gets a snapshot
	}
	return entries, nil
}

// archiveEntries adds entries, which are still in memory. It deletes the archive instead if that would exceed its limit.
func (l *raftLog) archiveEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	if l.archive.sizeBytes == 0 {
		l.archive.previous.Index = entries[0].GetIndex() - 1
		l.archive.previous.Term, _ = l.MemoryStorage.Term(l.archive.previous.Index)
	}
	for _, entry := range entries {
		l.archive.sizeBytes += getEntryBytes(entry)
	}
	if limit := l.core.storage.getArchiveLimit(); l.archive.sizeBytes > limit {
		l.core.logger.Warn("the disk has no space for the log that a lagging member needs, so that member will get a snapshot", "limit_bytes", limit)
		return l.deleteArchive()
	}
	return l.core.storage.appendArchive(entries)
}

func (l *raftLog) deleteArchive() error {
	if l.archive.sizeBytes == 0 {
		return nil
	}
	l.archive = logArchive{}
	return l.core.storage.deleteArchive()
}

func encodeArchiveKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyArchiveStart), index)
}

func (s *pebbleStorage) getArchiveLimit() int {
	usage, _ := s.options.FS.GetDiskUsage(s.options.FS.PathDir(s.stagingDirectory)) // a failure allows no archive
	return int(usage.AvailBytes / freeBytesPerArchivedByte)
}

func (s *pebbleStorage) appendArchive(entries []*raftpb.Entry) error {
	batch := s.db.NewBatch()
	if err := setEntries(batch, encodeArchiveKey, entries); err != nil {
		return errors.Join(err, batch.Close())
	}
	return commitBatch(batch, false)
}

func (s *pebbleStorage) readArchive(first, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	return s.readEntries(encodeArchiveKey, first, end, maxBytes)
}

func (s *pebbleStorage) deleteArchive() error {
	return s.db.DeleteRange([]byte(keyArchiveStart), []byte(keyArchiveEnd), pebble.NoSync)
}
