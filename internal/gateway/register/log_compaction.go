package register

import (
	"path/filepath"

	"github.com/mipic/haystore/internal/sys/vfs"
)

// compaction writes a snapshot beside the log, which takes votes meanwhile.
type compaction struct {
	// ended is closed once snapshotBytes and err are set.
	ended         chan struct{}
	snapshotBytes int
	err           error
	// tail has the log's writes since the snapshot.
	tail []byte
}

func (l *acceptLog) startCompaction(encodeSnapshot func() []byte) {
	c := &compaction{ended: make(chan struct{})}
	l.compaction = c
	go func() {
		snapshot := encodeSnapshot()
		c.snapshotBytes, c.err = len(snapshot), vfs.WriteFile(l.fileSystem, l.path+vfs.PartialSuffix, snapshot)
		close(c.ended)
		l.hasPending.Notify()
	}()
}

// addRecords reports whether the compaction must be finished now: it has ended, or its tail is too long.
func (c *compaction) addRecords(records []byte) (isDue bool) {
	c.tail = append(c.tail, records...)
	select {
	case <-c.ended:
		return true
	default:
		return len(c.tail) > maxPendingBytes
	}
}

// finishCompaction replaces the log by the snapshot and the tail. After an error the log needs a snapshot.
func (l *acceptLog) finishCompaction() error {
	c, partialPath := l.compaction, l.path+vfs.PartialSuffix
	if <-c.ended; c.err != nil {
		return c.err
	} else if err := l.writeRecords(partialPath, c.snapshotBytes, c.tail); err != nil {
		return err
	} else if err := l.fileSystem.Rename(partialPath, l.path); err != nil {
		return err
	}
	l.compaction, l.fileBytes = nil, c.snapshotBytes+len(c.tail)
	return l.fileSystem.SyncDirectory(filepath.Dir(l.path))
}

// abandonCompaction waits for the one in progress, if any, because a snapshot uses the same partial file.
func (l *acceptLog) abandonCompaction() {
	if l.compaction != nil {
		<-l.compaction.ended
		l.compaction = nil
		_ = vfs.RemoveIfExists(l.fileSystem, l.path+vfs.PartialSuffix) // the next snapshot replaces it otherwise
	}
}
