package main

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// database is the file system of a member's Pebble database.
//
// MemFS copies a whole file at each sync, which takes quadratic time for the write-ahead log. So a log file passes only
// its synced bytes to MemFS, and is synced there before a clone.
type database struct {
	*pebblevfs.MemFS
	openLogs []*logFile
}

func newDatabase() *database { return &database{MemFS: pebblevfs.NewCrashableMem()} }

func (d *database) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return d.wrapLog(name, file), err
}

func (d *database) ReuseForWrite(oldName, name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := d.MemFS.ReuseForWrite(oldName, name, category)
	return d.wrapLog(name, file), err
}

func (d *database) wrapLog(name string, file pebblevfs.File) pebblevfs.File {
	if file == nil || !strings.HasSuffix(name, ".log") {
		return file
	}
	wrapped := &logFile{File: file, database: d}
	d.openLogs = append(d.openLogs, wrapped)
	return wrapped
}

// cloneFiles returns the state after a power loss or, with keepsUnsynced, after the end of the process.
func (d *database) cloneFiles(keepsUnsynced bool) *database {
	config := pebblevfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))}
	if keepsUnsynced {
		config.UnsyncedDataPercent = 100
	}
	for _, log := range d.openLogs {
		if keepsUnsynced {
			_ = log.Sync()
		}
		_ = log.File.Sync() // MemFS does not fail
	}
	return &database{MemFS: d.CrashClone(config)}
}

type logFile struct {
	pebblevfs.File
	database *database
	unsynced []byte
}

func (f *logFile) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	return len(data), nil
}

func (f *logFile) Sync() error {
	_, err := f.File.Write(f.unsynced)
	f.unsynced = f.unsynced[:0]
	return err
}

func (f *logFile) SyncData() error { return f.Sync() }

func (f *logFile) Close() error {
	f.database.openLogs = slices.DeleteFunc(f.database.openLogs, func(other *logFile) bool { return other == f })
	syncErr := f.File.Sync()
	_, writeErr := f.File.Write(f.unsynced)
	return errors.Join(syncErr, writeErr, f.File.Close())
}
