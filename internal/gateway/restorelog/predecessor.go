package restorelog

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// creationFileName has the time of a new data directory's first use. It is emptied once the directory has told of any predecessor.
const creationFileName = "created"

var errPredecessorUnknown = errors.New("data_dir is new, and may have replaced one with earlier entries")

// logCreation is the state of a data directory that may have replaced another.
type logCreation struct {
	time                  time.Time
	isPending, isResolved atomic.Bool
}

func (l *Log) getCreationPath() string {
	return filepath.Join(filepath.Dir(l.directory), creationFileName)
}

// DetectNewDirectory must precede every other use of the gateway's data directory.
func (l *Log) DetectNewDirectory() {
	path := l.getCreationPath()
	encoded, _ := vfs.ReadFile(l.fileSystem, path) // the directory of an older build lacks the file
	names, listErr := l.fileSystem.ListDirectory(filepath.Dir(path))
	isNew := len(names) == 0 && (listErr == nil || errors.Is(listErr, fs.ErrNotExist))
	if len(encoded) == 0 && !isNew {
		return
	}
	l.creation.isPending.Store(true)
	if l.creation.time.UnmarshalText(encoded) == nil {
		return
	}
	l.creation.time = time.Now().UTC()
	encoded = l.creation.time.AppendFormat(nil, time.RFC3339Nano)
	if err := errors.Join(vfs.CreateDirectories(l.fileSystem, filepath.Dir(path)), vfs.WriteFileAtomically(l.fileSystem, path, encoded)); err != nil {
		l.logger.Warn("cannot record that data_dir is new", "error", err)
	}
}

// RecordPredecessor takes the PredecessorUnix and PredecessorMark or Mark of a protocol.HeartbeatResponse, and adds a gap
// until then to a new log. It does not block.
func (l *Log) RecordPredecessor(endUnix int64, mark metadata.Cursor) {
	if !l.creation.isPending.Load() || l.creation.isResolved.Swap(true) {
		return
	}
	l.creation.isPending.Store(endUnix != 0)
	go func() {
		if endUnix != 0 {
			end := time.Unix(min(endUnix, l.creation.time.Unix()), 0).UTC()
			if err := l.writeLines(end, appendEntry(nil, Entry{DroppedSince: end.Add(-logRetention), Time: end, ReplacedBefore: mark})); err != nil {
				return // the log counts as incomplete, and the next process tries again
			}
		}
		l.creation.isPending.Store(false)
		if err := vfs.WriteFileAtomically(l.fileSystem, l.getCreationPath(), nil); err != nil {
			l.logger.Warn("cannot empty a file", "path", l.getCreationPath(), "error", err)
		}
	}()
}
