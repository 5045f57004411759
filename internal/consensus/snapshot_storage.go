package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagedTableBytes is the size of the keys and values in one staged table.
const stagedTableBytes = 64 << 20

// openApplicationState returns an iterator over the application's state as it is now.
func (s *pebbleStorage) openApplicationState() (*pebble.Iterator, error) {
	return s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(keyApplicationStart), UpperBound: []byte(keyApplicationEnd)})
}

// stageSnapshot writes a snapshot stream to synced tables and returns their paths. It may run concurrently with
// the core, but not with itself. The caller runs discardStaged afterwards, whatever the outcome.
//
// Each table also deletes the key range that it covers, and together they cover all of the application's keys.
// Pebble gives a table one sequence number, so its deletion affects only older data.
func (s *pebbleStorage) stageSnapshot(source io.Reader, tableBytes int) ([]string, error) {
	decoder := newSnapshotDecoder(source)
	key, value, err := decoder.readRecord()
	var paths []string
	for start := []byte(keyApplicationStart); string(start) != keyApplicationEnd; {
		path, tableErr := s.writeTable(fmt.Sprintf("%06d.sst", len(paths)), func(table *sstable.Writer) error {
			for size := 0; err == nil && size < tableBytes; key, value, err = decoder.readRecord() {
				size += len(key) + len(value)
				if err := table.Set(key, value); err != nil {
					return err
				}
			}
			end := bytes.Clone(key)
			if errors.Is(err, errSnapshotEnd) {
				end = []byte(keyApplicationEnd)
			} else if err != nil {
				return err
			}
			defer func() { start = end }()
			return table.DeleteRange(start, end)
		})
		if tableErr != nil {
			return nil, tableErr
		}
		paths = append(paths, path)
	}
	return paths, nil
}

func (s *pebbleStorage) discardStaged() error { return s.options.FS.RemoveAll(s.stagingDirectory) }

func (s *pebbleStorage) writeTable(name string, fill func(*sstable.Writer) error) (string, error) {
	if err := s.options.FS.MkdirAll(s.stagingDirectory, 0o700); err != nil {
		return "", err
	}
	path := s.options.FS.PathJoin(s.stagingDirectory, name)
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	options := s.options.MakeWriterOptions(0, s.db.TableFormat())
	// The tables may land in level 0, where each lookup would load a filter that is far larger than the block that it seeks.
	options.FilterPolicy = pebble.NoFilterPolicy
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return path, errors.Join(fill(table), table.Close()) // Close syncs the file
}

func (s *pebbleStorage) installSnapshot(hard hardState, applied appliedState) error {
	if len(s.staged) == 0 {
		return errors.New("no snapshot is staged")
	}
	path, err := s.writeTable("raft.sst", func(table *sstable.Writer) error {
		return errors.Join(
			table.Set([]byte(keyApplied), encodeRecord(applied)),
			table.Set([]byte(keyHardState), encodeRecord(hard)),
			table.DeleteRange([]byte(keyLogStart), []byte(keyLogEnd)),
			table.Set([]byte(keyTruncated), encodeRecord(applied.Entry)),
		)
	})
	if err != nil {
		return err
	}
	if err := s.db.Ingest(context.Background(), append(s.staged, path)); err != nil {
		return err
	}
	s.lastIndex = applied.Entry.Index
	return s.restoreMachine(applied.Entry.Index)
}
