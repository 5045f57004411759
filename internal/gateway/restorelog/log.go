package restorelog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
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
	// pageNameRowBytes bounds the Entry.NameRows before the last line of a page.
	pageNameRowBytes = 512 << 10
)

// Entry is one line of the delete log.
type Entry struct {
	Time time.Time `json:"time"`
	// Object is the ID with a MAC of zeros, which grants no access.
	Object    string `json:"object"`
	TokenName string `json:"token"`
	Client    string `json:"client"`
	RequestID string `json:"request_id"`
	// Site, unless empty, is that of the gateway which served the delete.
	Site string `json:"site,omitempty"`
	// Status is that of the response. Any other than 204 leaves the outcome unknown.
	Status int `json:"status"`
	// DroppedSince, unless zero, marks a line that replaces the dropped entries from then until Time.
	DroppedSince time.Time `json:"dropped_since,omitzero"`
	// ReplacedBefore, unless zero, is a position of the site's directory at which the data_dir with those entries was gone.
	ReplacedBefore metadata.Cursor `json:"replaced_before,omitzero"`
	// CopyOf is set in a log of copy links, where Object is the copy.
	CopyOf cluster.NeedleKey `json:"copy_of,omitzero"`
	// Retry is that of such a link.
	Retry metadata.Retry `json:"retry,omitzero"`
	// NameRows replaces Object in the name log: a []protocol.TableRow in CBOR and base64.
	NameRows string `json:"name_rows,omitempty"`
	// Removal replaces Object in the removal log.
	Removal protocol.GatewayRemoval `json:"removal,omitzero"`
	// Registration does so too.
	Registration protocol.GatewayRegistration `json:"registration,omitzero"`
}

// Log records a gateway's deletes in one file per day, for a restore and for the time before the directories' delete history.
type Log struct {
	// Site is the name of the gateway's. It is set before the log's use.
	Site string
	// Takedowns is a separate log, which only a restore reads.
	Takedowns *Log
	// So are these. chunkLinks has the links whose copies expire soon.
	copyLinks, chunkLinks, names, removals *Log

	fileSystem      vfs.FS
	name, directory string
	retention       time.Duration
	logger          *slog.Logger
	getTime         func() time.Time
	queue           entryQueue
	// replicate, unless nil, sends entries to another gateway.
	replicate ReplicateFunc
	// requiresEntry is set once every gateway serves protocol.ReplicateLogLines.
	requiresEntry atomic.Bool
	// registrationLogged is closed once a restore would know of this gateway. The other logs share it.
	registrationLogged chan struct{}
	registrationOnce   sync.Once
	creation           logCreation
	hasCorruptLine     atomic.Bool
}

// New returns the log below dataDirectory, without reading it.
func New(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) *Log {
	registrationLogged := make(chan struct{})
	newLog := func(name string, retention time.Duration) *Log {
		return &Log{
			fileSystem: fileSystem, name: name, directory: filepath.Join(dataDirectory, name), retention: retention, logger: logger, getTime: time.Now,
			registrationLogged: registrationLogged,
		}
	}
	l := newLog("deletes", logRetention)
	l.Takedowns = newLog("takedowns", logRetention)
	l.copyLinks, l.chunkLinks = newLog(protocol.CopyLogName, logRetention), newLog(protocol.ChunkLogName, chunkLogRetention)
	l.names = newLog("names", logRetention) // RunNameLogPruning removes its files sooner
	l.removals = newLog("removals", logRetention)
	return l
}

func (l *Log) listLogs() []*Log {
	return []*Log{l, l.Takedowns, l.copyLinks, l.chunkLinks, l.names, l.removals}
}

// SetClock makes l and its other logs date their entries and files by getTime. It precedes their use.
func (l *Log) SetClock(getTime func() time.Time) {
	for _, log := range l.listLogs() {
		log.getTime = getTime
	}
}

// GetTime returns the time for a new entry.
func (l *Log) GetTime() time.Time { return l.getTime().UTC() }

// FindLog returns l or one of its other logs, or nil.
func (l *Log) FindLog(name string) *Log {
	for _, log := range l.listLogs() {
		if log.name == name {
			return log
		}
	}
	return nil
}

// HasSkippedCorruptLine reports whether a read of l, or of one of its other logs, has skipped a corrupt line.
func (l *Log) HasSkippedCorruptLine() bool {
	return slices.ContainsFunc(l.listLogs(), func(log *Log) bool { return log.hasCorruptLine.Load() })
}

func encodeEntries(entry Entry, ids []objectid.ID) (lines []byte) {
	for _, id := range ids {
		entry.Object = id.FormatUnsigned()
		lines = appendEntry(lines, entry)
	}
	return lines
}

func getLogName(day time.Time) string { return day.UTC().Format(time.DateOnly) + logSuffix }

func (l *Log) appendLines(lines []byte) error {
	path := filepath.Join(l.directory, getLogName(l.GetTime()))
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
		if name < getLogName(l.GetTime().Add(-l.retention)) {
			_ = l.fileSystem.Remove(filepath.Join(l.directory, name)) // tried again tomorrow
		}
	}
	if err := vfs.WriteFileAtomically(l.fileSystem, path, nil); err != nil {
		return nil, err
	}
	return l.fileSystem.Open(path, vfs.ReadWrite)
}

// ErrIncomplete accompanies a valid page of a log that lacks entries of the requested time range.
var ErrIncomplete = errors.New("the delete log is incomplete")

// ListDeletes returns the unsigned IDs of a page of matching entries, and the cursor of the next page or "". It omits
// the entries that the other site has replicated, which only a restore reads.
func (l *Log) ListDeletes(request protocol.ListDeletesRequest) (ids []objectid.ID, next string, err error) {
	next, err = l.visitEntries(request, func(entry Entry, id objectid.ID) {
		if entry.Site == "" || entry.Site == l.Site {
			ids = append(ids, id)
		}
	})
	return ids, next, err
}

func (l *Log) visitEntries(request protocol.ListDeletesRequest, visit func(Entry, objectid.ID)) (next string, _ error) {
	l.Flush()
	gapErr := l.queue.getFailure()
	if l.creation.isPending.Load() && request.SinceUnixMilli <= l.creation.time.UnixMilli() {
		gapErr = errPredecessorUnknown
	}
	next, err := l.listWrittenDeletes(request, visit)
	if err == nil && gapErr != nil {
		err = fmt.Errorf("%w: %w", ErrIncomplete, gapErr)
	}
	return next, err
}

func (l *Log) listWrittenDeletes(request protocol.ListDeletesRequest, visit func(Entry, objectid.ID)) (next string, _ error) {
	names, err := l.fileSystem.ListDirectory(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	cursorName, offsetText, _ := strings.Cut(request.Cursor, ":")
	for index, name := range names {
		if name < max(cursorName, getLogName(time.UnixMilli(request.SinceUnixMilli))) {
			continue
		}
		offset, _ := strconv.ParseInt(offsetText, 10, 64) // zero at the start of a file
		if offset, err = l.readPage(name, max(offset, 0), request, visit); offset > 0 {
			next = fmt.Sprintf("%s:%d", name, offset)
		} else if index+1 < len(names) {
			next = names[index+1]
		}
		break
	}
	return next, err
}

// readPage returns the offset of the next page, or zero at the end of the file. It skips and reports corrupt lines.
func (l *Log) readPage(name string, offset int64, request protocol.ListDeletesRequest, visit func(Entry, objectid.ID)) (nextOffset int64, gapErr error) {
	file, err := l.fileSystem.Open(filepath.Join(l.directory, name), vfs.ReadOnly)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lines := bufio.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	for lineCount, nameRowBytes := 0, 0; lineCount < pageLineCount && nameRowBytes < pageNameRowBytes; lineCount++ {
		line, err := lines.ReadBytes('\n')
		entry, isCorrupt := decodeEntry(line)
		if isCorrupt { // its time is unknown, so it may match any request
			l.hasCorruptLine.Store(true)
			gapErr = fmt.Errorf("%w: the line at offset %d of %s is corrupt", ErrIncomplete, offset, filepath.Join(l.name, name))
		}
		if errors.Is(err, io.EOF) {
			return 0, gapErr
		} else if err != nil {
			return 0, err
		}
		offset, nameRowBytes = offset+int64(len(line)), nameRowBytes+len(entry.NameRows)
		if since := entry.DroppedSince; !since.IsZero() && since.UnixMilli() < request.BeforeUnixMilli && entry.Time.UnixMilli() >= request.SinceUnixMilli &&
			!request.BackupCursors.IncludesCursor(entry.ReplacedBefore) {
			gapErr = fmt.Errorf("%w: it dropped entries, or lost them with its data_dir, from %s to %s", ErrIncomplete, since.Format(time.RFC3339), entry.Time.Format(time.RFC3339))
		}
		if request.OmitsFailed && entry.Status != http.StatusNoContent {
			continue
		}
		isInRange := entry.Time.UnixMilli() >= request.SinceUnixMilli && entry.Time.UnixMilli() < request.BeforeUnixMilli
		if id, err := objectid.Parse(entry.Object); (err == nil || entry.NameRows != "" || entry.Removal.Name+entry.Registration.Name != "") && isInRange && (request.TokenName == "" || request.TokenName == entry.TokenName) {
			visit(entry, id)
		}
	}
	return offset, gapErr
}
