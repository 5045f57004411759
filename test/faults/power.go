package faults

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/mipic/haystore/internal/sys/vfs"
)

// undoRecord restores a file to its state before one write.
type undoRecord struct {
	number   int64
	offset   int64
	oldBytes []byte
	oldSize  int64
}

// fileLog holds the undo records of one file's unsynced writes, oldest first.
type fileLog struct {
	mutex sync.Mutex
	// path is empty once the file has been removed.
	path       string
	writeCount int64
	records    []undoRecord
}

// writeLog is what a power loss would undo. It covers file contents, not directory entries: the storage
// engine's own crash tests lose those too.
type writeLog struct {
	// power is held for reading by every operation that modifies a file.
	power sync.RWMutex
	mutex sync.Mutex
	files map[string]*fileLog
}

var unsyncedWrites = writeLog{files: map[string]*fileLog{}}

// losePower never returns.
func (l *writeLog) losePower() {
	l.power.Lock()
	for _, log := range l.files {
		if err := log.undoWrites(); err != nil {
			panic(err)
		}
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

func (l *fileLog) undoWrites() error {
	if len(l.records) == 0 {
		return nil
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, record := range slices.Backward(l.records) {
		_, writeErr := file.WriteAt(record.oldBytes, record.offset)
		err = errors.Join(err, writeErr, file.Truncate(record.oldSize))
	}
	return errors.Join(err, file.Close())
}

// movePath runs operation, which renames oldPath or, if newPath is empty, removes it.
func (l *writeLog) movePath(oldPath, newPath string, operation func() error) error {
	l.power.Lock()
	defer l.power.Unlock()
	if err := operation(); err != nil {
		return err
	}
	if replaced := l.files[newPath]; replaced != nil {
		replaced.path = ""
		delete(l.files, newPath)
	}
	if moved := l.files[oldPath]; moved != nil {
		moved.path = newPath
		delete(l.files, oldPath)
		if newPath != "" {
			l.files[newPath] = moved
		}
	}
	return nil
}

// volatileFS records unsynced writes, and reports no free space while the plan's disk is full.
type volatileFS struct{ vfs.FS }

func (v volatileFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	unsyncedWrites.power.RLock()
	defer unsyncedWrites.power.RUnlock()
	file, err := v.FS.Open(path, flags)
	if err != nil || flags&(vfs.ReadWrite|vfs.Create) == 0 {
		return file, err
	}
	unsyncedWrites.mutex.Lock()
	defer unsyncedWrites.mutex.Unlock()
	if unsyncedWrites.files[path] == nil {
		unsyncedWrites.files[path] = &fileLog{path: path}
	}
	return volatileFile{file, unsyncedWrites.files[path]}, nil
}

func (v volatileFS) Rename(oldPath, newPath string) error {
	return unsyncedWrites.movePath(oldPath, newPath, func() error { return v.FS.Rename(oldPath, newPath) })
}

func (v volatileFS) Remove(path string) error {
	return unsyncedWrites.movePath(path, "", func() error { return v.FS.Remove(path) })
}

func (v volatileFS) GetUsage(path string) (vfs.Usage, error) {
	usage, err := v.FS.GetUsage(path)
	if isDiskFull(getPlan()) {
		usage.AvailableBytes = 0
	}
	return usage, err
}

type volatileFile struct {
	vfs.File
	log *fileLog
}

func (v volatileFile) WriteAt(offset int64, pieces ...[]byte) error {
	unsyncedWrites.power.RLock()
	defer unsyncedWrites.power.RUnlock()
	v.log.mutex.Lock()
	defer v.log.mutex.Unlock()
	size, err := v.GetSize()
	if err != nil {
		return err
	}
	var length int64
	for _, piece := range pieces {
		length += int64(len(piece))
	}
	record := undoRecord{number: v.log.writeCount, offset: offset, oldSize: size}
	if offset < size && v.log.path != "" {
		if record.oldBytes, err = readRange(v.log.path, offset, length); err != nil {
			return err
		}
	}
	v.log.writeCount++
	v.log.records = append(v.log.records, record)
	return v.File.WriteAt(offset, pieces...)
}

// readRange uses its own descriptor, because the writer's may demand aligned transfers.
func readRange(path string, offset, length int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, offset, length))
}

func (v volatileFile) Sync() error {
	v.log.mutex.Lock()
	coveredCount := v.log.writeCount
	v.log.mutex.Unlock()
	if err := v.File.Sync(); err != nil {
		return err
	}
	unsyncedWrites.power.RLock()
	defer unsyncedWrites.power.RUnlock()
	v.log.mutex.Lock()
	defer v.log.mutex.Unlock()
	v.log.records = slices.DeleteFunc(v.log.records, func(record undoRecord) bool { return record.number < coveredCount })
	return nil
}
