package consensus

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoState is returned by ReadStoppedMember for a member that has not joined its group.
var ErrNoState = errors.New("has never received any state")

// StoppedMember is the content of a data directory that no process uses.
type StoppedMember struct {
	// Owner is the identity in the member's certificate, or empty if the member has never run.
	Owner string
	// ModifiedAt is when the member last wrote to its database.
	ModifiedAt time.Time
	// State reads the applied state. What is written to it stays in memory.
	State *pebble.Batch
	// Committed has the commands of the log that State lacks although the member knew them to be committed.
	// Tail has the later ones, which may have committed too.
	Committed, Tail [][]byte
	// UnreadTail is set if the member may have written more than the other fields have.
	UnreadTail *UnreadTail
}

// ReadStoppedMember calls read with the content of a data directory, which it does not modify.
func ReadStoppedMember(dataDirectory string, read func(StoppedMember) error) (err error) {
	options := &pebble.Options{ReadOnly: true, FS: readOnlyLockFS{vfs.Default}, Logger: libraryLogger{slog.New(slog.DiscardHandler)}}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // the read returns the error
	path := filepath.Join(dataDirectory, databaseDirectoryName)
	db, err := pebble.Open(path, options)
	if err != nil {
		return fmt.Errorf("%s is not the data_dir of a stopped member: %w", dataDirectory, err)
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	storage := &pebbleStorage{db: db}
	if err := storage.loadIdentity(); err != nil {
		return fmt.Errorf("%s: %w", dataDirectory, err)
	}
	state, err := storage.loadState()
	if err != nil {
		return fmt.Errorf("%s: %w", dataDirectory, err)
	}
	if storage.lastIndex <= bootstrapIndex {
		return fmt.Errorf("the member in %s %w; use another member", dataDirectory, ErrNoState)
	}
	member := StoppedMember{Owner: storage.identity.Owner, ModifiedAt: getModificationTime(path), State: db.NewIndexedBatch()}
	defer member.State.Close()
	if member.UnreadTail, err = findUnreadTail(path); err != nil {
		return err
	}
	for _, entry := range state.entries {
		switch {
		case !isCommand(entry) || entry.GetIndex() <= state.applied.Entry.Index:
		case entry.GetIndex() <= state.hard.Commit:
			member.Committed = append(member.Committed, entry.GetData())
		default:
			member.Tail = append(member.Tail, entry.GetData())
		}
	}
	return read(member)
}

// readOnlyLockFS takes no lock on a read-only file system, where Pebble cannot create its lock file.
type readOnlyLockFS struct{ vfs.FS }

func (fs readOnlyLockFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if errors.Is(err, syscall.EROFS) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}

// getModificationTime returns that of the database's newest write-ahead log, or zero.
func getModificationTime(databaseDirectory string) (latest time.Time) {
	entries, _ := os.ReadDir(databaseDirectory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == ".log" && info.ModTime().After(latest) {
			latest = info.ModTime()
		}
	}
	return latest
}
