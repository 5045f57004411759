package trash

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	// logSuffix follows a file's UTC date, and names the format's version.
	logSuffix    = ".v1.jsonl"
	logRetention = 90 * 24 * time.Hour
	// pageLineCount bounds the lines that one call reads.
	pageLineCount = 20_000
)

// LogEntry is one line of the delete log.
type LogEntry struct {
	Time time.Time `json:"time"`
	// Object is the ID with a MAC of zeros, which grants no access.
	Object    string `json:"object"`
	TokenName string `json:"token"`
	Client    string `json:"client"`
	RequestID string `json:"request_id"`
	// Status is that of the response. Any other than 204 leaves the outcome unknown.
	Status int `json:"status"`
	// DroppedSince, unless zero, marks a line that replaces the dropped entries from then until Time.
	DroppedSince time.Time `json:"dropped_since,omitzero"`
}

// Log records a gateway's deletes in one file per day.
type Log struct {
	// Takedowns is a separate log, which only a restore reads.
	Takedowns *Log

	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	queue      entryQueue
}

// NewLog returns the log below dataDirectory, without reading it.
func NewLog(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) *Log {
	takedowns := &Log{fileSystem: fileSystem, directory: filepath.Join(dataDirectory, "takedowns"), logger: logger}
	return &Log{Takedowns: takedowns, fileSystem: fileSystem, directory: filepath.Join(dataDirectory, "deletes"), logger: logger}
}

func appendEntry(lines []byte, entry LogEntry) []byte {
	encoded, _ := json.Marshal(entry) // cannot fail for this type
	return append(append(lines, encoded...), '\n')
}

func encodeEntries(entry LogEntry, ids []objectid.ID) (lines []byte) {
	for _, id := range ids {
		entry.Object = id.FormatUnsigned()
		lines = appendEntry(lines, entry)
	}
	return lines
}

func getLogName(day time.Time) string { return day.UTC().Format(time.DateOnly) + logSuffix }

func (l *Log) appendLines(lines []byte) error {
	path := filepath.Join(l.directory, getLogName(time.Now()))
	file, err := l.fileSystem.Open(path, vfs.ReadWrite)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = l.beginDay(path)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	var last [1]byte
	if _, err := file.ReadAt(last[:], max(size-1, 0)); err == nil && last[0] != '\n' {
		lines = append([]byte("\n"), lines...) // a power loss has cut the last line short
	}
	return errors.Join(file.WriteAt(size, lines), file.Sync())
}

func (l *Log) beginDay(path string) (vfs.File, error) {
	if err := vfs.CreateDirectories(l.fileSystem, l.directory); err != nil {
		return nil, err
	}
	// At most two files go each day, so that a clock that is briefly ahead cannot empty the log.
	names, _ := l.fileSystem.ListDirectory(l.directory)
	for _, name := range names[:min(len(names), 2)] {
		if name < getLogName(time.Now().Add(-logRetention)) {
			_ = l.fileSystem.Remove(filepath.Join(l.directory, name)) // tried again tomorrow
		}
	}
	if err := vfs.WriteFileAtomically(l.fileSystem, path, nil); err != nil {
		return nil, err
	}
	return l.fileSystem.Open(path, vfs.ReadWrite)
}

// ErrLogIncomplete accompanies a valid page of a log that lacks entries of the requested time range.
var ErrLogIncomplete = errors.New("the delete log is incomplete")

// ListDeletes returns the unsigned IDs of a page of matching entries, and the cursor of the next page or "".
func (l *Log) ListDeletes(request protocol.ListDeletesRequest) (ids []objectid.ID, next string, _ error) {
	l.Flush()
	writeErr := l.queue.getFailure()
	ids, next, err := l.listWrittenDeletes(request)
	if err == nil && writeErr != nil {
		err = fmt.Errorf("%w: %w", ErrLogIncomplete, writeErr)
	}
	return ids, next, err
}

func (l *Log) listWrittenDeletes(request protocol.ListDeletesRequest) (ids []objectid.ID, next string, _ error) {
	names, err := l.fileSystem.ListDirectory(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	}
	cursorName, offsetText, _ := strings.Cut(request.Cursor, ":")
	for index, name := range names {
		if name < max(cursorName, getLogName(time.UnixMilli(request.SinceUnixMilli))) {
			continue
		}
		offset, _ := strconv.ParseInt(offsetText, 10, 64) // zero at the start of a file
		if ids, offset, err = l.readPage(name, max(offset, 0), request); offset > 0 {
			next = fmt.Sprintf("%s:%d", name, offset)
		} else if index+1 < len(names) {
			next = names[index+1]
		}
		break
	}
	return ids, next, err
}

// readPage returns the offset of the next page, or zero at the end of the file. It skips damaged lines.
func (l *Log) readPage(name string, offset int64, request protocol.ListDeletesRequest) (ids []objectid.ID, nextOffset int64, gapErr error) {
	file, err := l.fileSystem.Open(filepath.Join(l.directory, name), vfs.ReadOnly)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	lines := bufio.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	for range pageLineCount {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return ids, 0, gapErr
		} else if err != nil {
			return nil, 0, err
		}
		offset += int64(len(line))
		var entry LogEntry
		_ = json.Unmarshal(line, &entry) // a damaged line has no valid object
		if since := entry.DroppedSince; !since.IsZero() && since.UnixMilli() < request.BeforeUnixMilli && entry.Time.UnixMilli() >= request.SinceUnixMilli {
			gapErr = fmt.Errorf("%w: it dropped entries from %s to %s", ErrLogIncomplete, since.Format(time.RFC3339), entry.Time.Format(time.RFC3339))
		}
		if request.OmitsFailed && entry.Status != http.StatusNoContent {
			continue
		}
		isInRange := entry.Time.UnixMilli() >= request.SinceUnixMilli && entry.Time.UnixMilli() < request.BeforeUnixMilli
		if id, err := objectid.Parse(entry.Object); err == nil && isInRange && (request.TokenName == "" || request.TokenName == entry.TokenName) {
			ids = append(ids, id)
		}
	}
	return ids, offset, gapErr
}
