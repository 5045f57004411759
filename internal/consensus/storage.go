package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// One Pebble database, in DATA_DIRECTORY/state, holds the log and the application's state. Its single write-ahead
// log orders their writes, so only log appends need a sync, and one ingestion installs a snapshot atomically.
//
// Keys that start with a zero byte belong to this package. Values are CBOR, except for Raft's entries.
const (
	keyApplied   = "\x00applied"   // appliedState
	keyHardState = "\x00hardstate" // hardState
	keyIdentity  = "\x00identity"  // identityRecord; absent until the directory holds a member
	keyLogStart  = "\x00log/"      // followed by a big-endian index: raftpb.Entry
	keyLogEnd    = "\x00log0"
	keyTruncated = "\x00truncated" // entryID
	keyVersion   = "\x00version"   // storageVersion

	keyApplicationStart = "\x01"
	keyApplicationEnd   = "\xff"

	storageVersion = 1
)

const (
	databaseDirectoryName = "state"
	stagingDirectoryName  = "snapshot"
)

// identityRecord identifies the member that owns the data directory.
type identityRecord struct {
	// Owner is the cluster and site, as in the member's certificate. The first Open sets it.
	Owner            string      `cbor:"Owner"`
	Name             string      `cbor:"Name"`
	ID               uint64      `cbor:"ID"`
	Epochs           epochVector `cbor:"Stamps"`
	IsRecoveryForced bool        `cbor:"IsRecoveryForced,omitempty"`
}

// pebbleStorage implements storage.
type pebbleStorage struct {
	db               *pebble.DB
	options          *pebble.Options
	stagingDirectory string
	machine          StateMachine

	identity  identityRecord
	lastIndex uint64
	// visibleIndex is at least the index of the last command that a view or a proposer has seen.
	visibleIndex atomic.Uint64
	// staged lists the tables of the snapshot that the core is being offered.
	staged []string
}

func openStorage(fs vfs.FS, dataDirectory string, config Config, logger *slog.Logger, collectors ...NewCollector) (*pebbleStorage, error) {
	return openStorageWithOptions(dataDirectory, newDatabaseOptions(fs, config, logger, collectors))
}

func newDatabaseOptions(fs vfs.FS, config Config, logger *slog.Logger, collectors []NewCollector) *pebble.Options {
	options := &pebble.Options{
		FS:                      fs,
		Logger:                  libraryLogger{logger},
		FormatMajorVersion:      pebble.FormatValueSeparation,
		CacheSize:               int64(config.CacheSize),
		BlockPropertyCollectors: collectors,
		MemTableSize:            16 << 20,
		// A snapshot of 400 GB has 6,000 tables, and a lookup in a closed one takes three times as long.
		MaxOpenFiles: 10_000,
		// A write stall would delay heartbeats, so bursts may queue more than Pebble's defaults allow.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	// A large value then starts its own block, so that reading its small neighbors does not load it.
	options.Levels[0].BlockSizeThreshold = 5
	// Ingest then returns only once the manifest is synced and all earlier writes to the same keys are flushed.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	return options
}

func openStorageWithOptions(dataDirectory string, options *pebble.Options) (*pebbleStorage, error) {
	options.EnsureDefaults()
	fs := options.FS
	db, err := pebble.Open(fs.PathJoin(dataDirectory, databaseDirectoryName), options)
	if err != nil {
		return nil, fmt.Errorf("open database in %s: %w", dataDirectory, err)
	}
	s := &pebbleStorage{db: db, options: options, stagingDirectory: fs.PathJoin(dataDirectory, stagingDirectoryName)}
	if err = s.finishFork(dataDirectory); err == nil {
		err = s.loadIdentity()
	}
	if err == nil {
		err = s.discardStaged()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dataDirectory, err), db.Close())
	}
	return s, nil
}

func (s *pebbleStorage) loadIdentity() error {
	version := storageVersion
	if err := s.readRecord(keyVersion, &version); err != nil {
		return err
	}
	if version != storageVersion {
		return fmt.Errorf("storage version is %d, expected %d", version, storageVersion)
	}
	return s.readRecord(keyIdentity, &s.identity)
}

// readRecord leaves record unchanged if key is absent.
func (s *pebbleStorage) readRecord(key string, record any) error {
	value, closer, err := s.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err == nil {
		err = errors.Join(cbor.Unmarshal(value, record), closer.Close())
	}
	if err != nil {
		return fmt.Errorf("read %q: %w", key, err)
	}
	return nil
}

// setRecord cannot fail: an unindexed batch returns no errors, and an indexed one only beyond 4 GiB.
func setRecord(batch *pebble.Batch, key string, record any) {
	_ = batch.Set([]byte(key), encodeRecord(record), nil)
}

func commitBatch(batch *pebble.Batch, sync bool) error {
	return errors.Join(batch.Commit(&pebble.WriteOptions{Sync: sync}), batch.Close())
}

func encodeLogKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(keyLogStart), index)
}

// initialize creates a member whose log is empty and follows applied.
func (s *pebbleStorage) initialize(name string, id uint64, applied appliedState) error {
	s.identity = identityRecord{Name: name, ID: id}
	batch := s.db.NewBatch()
	setInitialRecords(batch, s.identity, applied)
	return commitBatch(batch, true)
}

func setInitialRecords(batch *pebble.Batch, identity identityRecord, applied appliedState) {
	setRecord(batch, keyVersion, storageVersion)
	setRecord(batch, keyIdentity, identity)
	setRecord(batch, keyApplied, applied)
	setRecord(batch, keyTruncated, applied.Entry)
	setRecord(batch, keyHardState, hardState{Term: applied.Entry.Term, Commit: applied.Entry.Index})
}

func (s *pebbleStorage) loadState() (durableState, error) {
	state := durableState{id: s.identity.ID, epochs: s.identity.Epochs, isRecoveryForced: s.identity.IsRecoveryForced}
	err := errors.Join(s.readRecord(keyHardState, &state.hard), s.readRecord(keyApplied, &state.applied),
		s.readRecord(keyTruncated, &state.truncated))
	if err != nil {
		return state, err
	}
	if state.entries, err = s.readEntries(encodeLogKey, state.truncated.Index+1, math.MaxUint64, math.MaxUint64); err != nil {
		return state, fmt.Errorf("read log: %w", err)
	}
	s.lastIndex = state.truncated.Index + uint64(len(state.entries))
	if applied := state.applied.Entry.Index; state.truncated.Index > applied || applied > state.hard.Commit || state.hard.Commit > s.lastIndex {
		return state, fmt.Errorf("truncated, applied, committed and last indexes are %d, %d, %d and %d, expected ascending order",
			state.truncated.Index, applied, state.hard.Commit, s.lastIndex)
	}
	return state, nil
}

func (s *pebbleStorage) saveIdentity(id uint64, epochs epochVector) error {
	s.identity.ID, s.identity.Epochs = id, epochs
	return s.db.Set([]byte(keyIdentity), encodeRecord(s.identity), pebble.Sync)
}

func (s *pebbleStorage) saveForcedRecovery(isForced bool) error {
	s.identity.IsRecoveryForced = isForced
	return s.saveIdentity(s.identity.ID, s.identity.Epochs)
}

func (s *pebbleStorage) discardState(id uint64) error {
	s.identity.ID, s.lastIndex = id, 0
	batch := s.db.NewBatch()
	_ = batch.DeleteRange([]byte{0}, []byte(keyApplicationEnd), nil)
	setRecord(batch, keyVersion, storageVersion)
	setRecord(batch, keyIdentity, s.identity)
	if err := commitBatch(batch, true); err != nil {
		return fmt.Errorf("discard state: %w", err)
	}
	return s.restoreMachine(0)
}

func (s *pebbleStorage) saveLog(hard hardState, entries []*raftpb.Entry, sync bool) error {
	batch := s.db.NewBatch()
	setRecord(batch, keyHardState, hard)
	if len(entries) > 0 {
		if first := entries[0].GetIndex(); first <= s.lastIndex {
			_ = batch.DeleteRange(encodeLogKey(first), []byte(keyLogEnd), nil)
		}
		s.lastIndex = entries[len(entries)-1].GetIndex()
	}
	if err := setEntries(batch, encodeLogKey, entries); err != nil {
		return errors.Join(err, batch.Close())
	}
	return commitBatch(batch, sync)
}

func setEntries(batch *pebble.Batch, encodeKey func(index uint64) []byte, entries []*raftpb.Entry) error {
	for _, entry := range entries {
		encoded, err := proto.Marshal(entry)
		if err != nil {
			return err
		}
		_ = batch.Set(encodeKey(entry.GetIndex()), encoded, nil)
	}
	return nil
}

// readEntries returns the entry at first, and as many of those before end as fit in maxBytes. A gap is an error.
func (s *pebbleStorage) readEntries(encodeKey func(index uint64) []byte, first, end, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: encodeKey(first), UpperBound: encodeKey(end)})
	if err != nil {
		return nil, err
	}
	var totalBytes uint64
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		if totalBytes += uint64(len(iterator.Value())); totalBytes > maxBytes && len(entries) > 0 {
			break
		}
		entry, expectedIndex := &raftpb.Entry{}, first+uint64(len(entries))
		if err = proto.Unmarshal(iterator.Value(), entry); err == nil && entry.GetIndex() != expectedIndex {
			err = fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), expectedIndex)
		}
		entries = append(entries, entry)
	}
	return entries, errors.Join(err, iterator.Close())
}

func (s *pebbleStorage) truncateLog(through entryID) error {
	batch := s.db.NewBatch()
	setRecord(batch, keyTruncated, through)
	_ = batch.DeleteRange([]byte(keyLogStart), encodeLogKey(through.Index+1), nil)
	return commitBatch(batch, false)
}

func (s *pebbleStorage) applyCommands(commands []*raftpb.Entry, applied appliedState, sync bool) ([]any, error) {
	batch := s.db.NewIndexedBatch()
	results := make([]any, len(commands))
	for position, command := range commands {
		var err error
		if results[position], err = s.machine.Apply(batch, command.GetIndex(), command.GetData()); err != nil {
			return nil, errors.Join(&commandError{index: command.GetIndex(), cause: err}, batch.Close())
		}
	}
	if err := checkApplicationKeys(batch); err != nil {
		return nil, errors.Join(err, batch.Close())
	}
	setRecord(batch, keyApplied, applied)
	s.visibleIndex.Store(applied.Entry.Index)
	if err := commitBatch(batch, sync); err != nil {
		return nil, err
	}
	s.machine.HandleCommit(applied.Entry.Index)
	return results, nil
}

// checkApplicationKeys catches a write that would damage the log, or that snapshots would silently omit.
func checkApplicationKeys(batch *pebble.Batch) error {
	for reader := batch.Reader(); ; {
		_, key, _, hasRecord, err := reader.Next()
		if !hasRecord {
			return err
		}
		if !isApplicationKey(key) {
			return fmt.Errorf("state machine wrote key %q, expected a first byte in 0x01 to 0xfe", key)
		}
	}
}

func isApplicationKey(key []byte) bool {
	return string(key) >= keyApplicationStart && string(key) < keyApplicationEnd
}

func (s *pebbleStorage) viewState(read func(pebble.Reader) error) error {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	return read(snapshot)
}

func (s *pebbleStorage) restoreMachine(index uint64) error {
	if err := s.viewState(func(reader pebble.Reader) error { return s.machine.Restore(reader, index) }); err != nil {
		return fmt.Errorf("restore state machine at index %d: %w", index, err)
	}
	return nil
}
