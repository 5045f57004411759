package table

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// revocableFS blocks each change for ever after revokeAccess.
type revocableFS struct {
	vfs.FS
	// handleSyncError does not return, because Pebble panics after some failed syncs, on goroutines of its own.
	handleSyncError func(error)
	// mutex is held for reading by each change.
	mutex     sync.RWMutex
	isRevoked bool
	// fileLock is the database's, or nil.
	fileLock io.Closer
}

// revokeAccess waits for the changes in progress, and releases the database's lock.
func (fs *revocableFS) revokeAccess() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.isRevoked = true; fs.fileLock != nil {
		_ = fs.fileLock.Close() // the next Open reports a lock that is still held
	}
}

func (fs *revocableFS) beginChange() (endChange func()) {
	if fs.mutex.RLock(); fs.isRevoked {
		fs.mutex.RUnlock()
		select {}
	}
	return fs.mutex.RUnlock
}

func (fs *revocableFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return revocableFile{file, fs}, nil
}

// idempotentCloser is the result of sync.OnceValue.
type idempotentCloser func() error

func (closeOnce idempotentCloser) Close() error { return closeOnce() }

func (fs *revocableFS) Lock(name string) (io.Closer, error) {
	defer fs.beginChange()()
	lock, err := fs.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	fs.fileLock = idempotentCloser(sync.OnceValue(lock.Close))
	return fs.fileLock, nil
}

func (fs *revocableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.beginChange()()
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs *revocableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.beginChange()()
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs *revocableFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.beginChange()()
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs *revocableFS) OpenDir(name string) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenDir(name))
}

func (fs *revocableFS) Link(oldName, newName string) error {
	defer fs.beginChange()()
	return fs.FS.Link(oldName, newName)
}

func (fs *revocableFS) Rename(oldName, newName string) error {
	defer fs.beginChange()()
	return fs.FS.Rename(oldName, newName)
}

func (fs *revocableFS) Remove(name string) error {
	defer fs.beginChange()()
	return fs.FS.Remove(name)
}

func (fs *revocableFS) RemoveAll(name string) error {
	defer fs.beginChange()()
	return fs.FS.RemoveAll(name)
}

func (fs *revocableFS) MkdirAll(name string, mode os.FileMode) error {
	defer fs.beginChange()()
	return fs.FS.MkdirAll(name, mode)
}

func (fs *revocableFS) Unwrap() vfs.FS { return fs.FS }

type revocableFile struct {
	vfs.File
	fs *revocableFS
}

func (f revocableFile) Write(source []byte) (int, error) {
	defer f.fs.beginChange()()
	return f.File.Write(source)
}

func (f revocableFile) WriteAt(source []byte, offset int64) (int, error) {
	defer f.fs.beginChange()()
	return f.File.WriteAt(source, offset)
}

func (f revocableFile) Sync() error { return f.checkSync(f.File.Sync()) }

func (f revocableFile) SyncData() error { return f.checkSync(f.File.SyncData()) }

// checkSync leaves a full disk to package consensus, since the directory has the same one.
func (f revocableFile) checkSync(err error) error {
	if err != nil && !errors.Is(err, syscall.ENOSPC) {
		f.fs.handleSyncError(err)
	}
	return err
}
