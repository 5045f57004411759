package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Preloader gives bootstrapped members a large initial state, for benchmarks. That state is not in the log, so
// every member of a group has to ingest the same tables before its first Open.
type Preloader struct {
	storage *pebbleStorage
}

// OpenPreloader opens the data directory of a member that has never run.
func OpenPreloader(dataDirectory string, collectors ...NewCollector) (*Preloader, error) {
	storage, err := openStorage(vfs.Default, dataDirectory, DefaultConfig(), slog.New(slog.DiscardHandler), collectors...)
	if err != nil {
		return nil, err
	}
	if storage.identity.ID == 0 || storage.identity.Owner != "" {
		return nil, errors.Join(fmt.Errorf("%s is not bootstrapped, or its member has run", dataDirectory), storage.db.Close())
	}
	return &Preloader{storage}, nil
}

// WriteTable writes the ascending keys that fill sets to a table, and returns its path, which is valid until Close.
// Calls with different names may be concurrent.
func (p *Preloader) WriteTable(name string, fill func(set func(key, value []byte) error) error) (string, error) {
	return p.storage.writeTable(name, func(table *sstable.Writer) error { return fill(table.Set) })
}

// IngestTables adds tables with disjoint key ranges.
func (p *Preloader) IngestTables(paths []string) error {
	return p.storage.db.Ingest(context.Background(), paths)
}

// Close releases the data directory.
func (p *Preloader) Close() error {
	return errors.Join(p.storage.discardStaged(), p.storage.db.Close())
}
