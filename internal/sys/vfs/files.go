package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// PartialSuffix ends the name of a file that is still being written. A crash can leave one behind.
const PartialSuffix = ".partial"

// ReadFile returns the contents of a file.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path, ReadOnly)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, size)
	if _, err := file.ReadAt(contents, 0); err != nil {
		return nil, fmt.Errorf("read %d bytes of %s: %w", size, path, err)
	}
	return contents, nil
}

// WriteFileAtomically durably replaces the contents of path. After an error or a crash, the file has either its
// old contents or the new. Calls for one path must not overlap.
func WriteFileAtomically(fileSystem FS, path string, contents []byte) error {
	partialPath := path + PartialSuffix
	err := WriteFile(fileSystem, partialPath, contents)
	if err == nil {
		err = fileSystem.Rename(partialPath, path)
	}
	if err != nil {
		return errors.Join(err, RemoveIfExists(fileSystem, partialPath))
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// WriteFile replaces path by a new, synced file, but does not sync its directory. An error or a crash can leave any
// part of contents.
func WriteFile(fileSystem FS, path string, contents []byte) error {
	if err := RemoveIfExists(fileSystem, path); err != nil {
		return err
	}
	file, err := fileSystem.Open(path, Create)
	if err != nil {
		return err
	}
	if err = file.WriteAt(0, contents); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// RemoveIfExists is FS.Remove without an error for a missing file.
func RemoveIfExists(fileSystem FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// CreateDirectories durably creates path and its missing parents.
func CreateDirectories(fileSystem FS, path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	err := fileSystem.CreateDirectory(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = CreateDirectories(fileSystem, parent); err == nil {
			err = fileSystem.CreateDirectory(path)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// An existing directory may come from a process that ended before it synced the parent. A parent that this
	// process may not read was set up by an operator.
	if syncErr := fileSystem.SyncDirectory(parent); err == nil || !errors.Is(syncErr, fs.ErrPermission) {
		return syncErr
	}
	return nil
}

func wrapError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
