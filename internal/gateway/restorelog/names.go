package restorelog

import (
	"context"
	"encoding/base64"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// nameLogRetention is short, because the log has deleted names in clear text.
	nameLogRetention = 7 * 24 * time.Hour
	// maxNameLogBytes bounds the files before the current day's.
	maxNameLogBytes = 16 << 30
	// nameLogPruneInterval passes before each removal of a file, so that a clock that is briefly ahead cannot empty the log.
	nameLogPruneInterval = time.Hour
	// nameLogStartSuffix follows the log's directory in the path of the file that has the result of GetNameLogStart.
	nameLogStartSuffix = "-start"
)

// AppendNameRows serves protocol.LogNameRows.
func (l *Log) AppendNameRows(_ context.Context, rows []protocol.TableRow) (none protocol.Empty, _ error) {
	encoded, err := cbor.Marshal(rows)
	if err != nil {
		return none, err
	}
	return none, l.names.writeUnlessFailing(appendEntry(nil, Entry{Time: l.GetTime(), NameRows: base64.StdEncoding.EncodeToString(encoded)}))
}

// listNameRows is ListDeletes for the rows of AppendNameRows.
func (l *Log) listNameRows(request protocol.ListDeletesRequest) (rows []protocol.TableRow, next string, err error) {
	var decodeErr error
	next, err = l.names.visitEntries(request, func(entry Entry, _ objectid.ID) {
		var entryRows []protocol.TableRow
		encoded, base64Err := base64.StdEncoding.DecodeString(entry.NameRows)
		decodeErr = errors.Join(decodeErr, base64Err, codec.DecodeRecord(encoded, &entryRows))
		rows = append(rows, entryRows...)
	})
	if decodeErr != nil {
		return nil, "", decodeErr
	}
	return rows, next, err
}

// GetNameLogStart returns the end of the last day that was pruned, or the zero time. If that is unknown, it returns the current time.
func (l *Log) GetNameLogStart() (start time.Time) {
	encoded, err := vfs.ReadFile(l.fileSystem, l.names.directory+nameLogStartSuffix)
	if !errors.Is(err, fs.ErrNotExist) && start.UnmarshalText(encoded) != nil {
		return l.GetTime()
	}
	return start
}

// RunNameLogPruning bounds the age and the size of the name log, also without writes, until ctx ends.
func (l *Log) RunNameLogPruning(ctx context.Context) {
	// The first delay lets the clock be corrected, and is short for a process that restarts often.
	for wakeup.Sleep(ctx, time.Minute); ctx.Err() == nil; wakeup.Sleep(ctx, nameLogPruneInterval) {
		if err := l.pruneNameLog(maxNameLogBytes); err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.logger.Warn("cannot prune the name log", "error", err)
		}
	}
}

// pruneNameLog removes the oldest file if it has expired, or if the files of past days exceed maxBytes.
func (l *Log) pruneNameLog(maxBytes int64) error {
	fileNames, err := l.fileSystem.ListDirectory(l.names.directory)
	if err != nil {
		return err
	}
	var oldestDay time.Time
	var byteCount int64
	for _, name := range fileNames {
		day, err := time.Parse(time.DateOnly, strings.TrimSuffix(name, logSuffix))
		if err != nil || name >= getLogName(l.GetTime()) {
			continue
		}
		file, err := l.fileSystem.Open(filepath.Join(l.names.directory, name), vfs.ReadOnly)
		if err != nil {
			return err
		}
		size, err := file.GetSize()
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if byteCount += size; oldestDay.IsZero() {
			oldestDay = day
		}
	}
	start := oldestDay.AddDate(0, 0, 1)
	if oldestDay.IsZero() || byteCount <= maxBytes && l.GetTime().Sub(start) < nameLogRetention {
		return nil
	}
	if start.After(l.GetNameLogStart()) {
		if err := vfs.WriteFileAtomically(l.fileSystem, l.names.directory+nameLogStartSuffix, start.AppendFormat(nil, time.RFC3339)); err != nil {
			return err
		}
	}
	return l.fileSystem.Remove(filepath.Join(l.names.directory, getLogName(oldestDay)))
}
