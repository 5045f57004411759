package vfs

import (
	"errors"
	"io"
)

// OperationKind names a method of FS or File.
type OperationKind string

// The operations that a Hook sees. Close is not one of them, so that no fault can leak a descriptor.
const (
	OpOpen            OperationKind = "open"
	OpCreate          OperationKind = "create"
	OpGetSize         OperationKind = "get_size"
	OpRename          OperationKind = "rename"
	OpRemove          OperationKind = "remove"
	OpCreateDirectory OperationKind = "create_directory"
	OpListDirectory   OperationKind = "list_directory"
	OpSyncDirectory   OperationKind = "sync_directory"
	OpLock            OperationKind = "lock"
	OpGetUsage        OperationKind = "get_usage"
	OpRead            OperationKind = "read"
	// OpTryRead must not be delayed. To make it slow, return ErrWouldBlock and delay the OpRead that follows.
	OpTryRead   OperationKind = "try_read"
	OpWrite     OperationKind = "write"
	OpSync      OperationKind = "sync"
	OpWriteBack OperationKind = "write_back"
	OpAllocate  OperationKind = "allocate"
	OpTruncate  OperationKind = "truncate"
	OpDropCache OperationKind = "drop_cache"
)

// Operation describes a call that is about to run.
type Operation struct {
	Kind OperationKind
	// Path is the path that a file was opened under, or the source of a rename.
	Path string
	// Offset and Length are set for reads, writes and allocations.
	Offset int64
	Length int64
}

// Hook runs before each operation, concurrently. It may sleep to delay the operation. If it returns an error,
// the operation fails with it and has no effect.
type Hook func(Operation) error

// WithHook returns a file system that calls hook before each operation on inner.
func WithHook(inner FS, hook Hook) FS { return hookedFS{inner: inner, hook: hook} }

func (h Hook) run(operation Operation, call func() error) error {
	if err := h(operation); errors.Is(err, ErrWouldBlock) {
		return err
	} else if err != nil {
		return wrapError(string(operation.Kind), operation.Path, err)
	}
	return call()
}

func runForResult[T any](hook Hook, operation Operation, call func() (T, error)) (result T, err error) {
	err = hook.run(operation, func() error {
		result, err = call()
		return err
	})
	return result, err
}

type hookedFS struct {
	inner FS
	hook  Hook
}

func (h hookedFS) Open(path string, flags OpenFlags) (File, error) {
	kind := OpOpen
	if flags&Create != 0 {
		kind = OpCreate
	}
	file, err := runForResult(h.hook, Operation{Kind: kind, Path: path}, func() (File, error) { return h.inner.Open(path, flags) })
	if err != nil {
		return nil, err
	}
	return hookedFile{inner: file, hook: h.hook, path: path}, nil
}

func (h hookedFS) GetSize(path string) (int64, error) {
	return runForResult(h.hook, Operation{Kind: OpGetSize, Path: path}, func() (int64, error) { return h.inner.GetSize(path) })
}

func (h hookedFS) Rename(oldPath, newPath string) error {
	return h.hook.run(Operation{Kind: OpRename, Path: oldPath}, func() error { return h.inner.Rename(oldPath, newPath) })
}

func (h hookedFS) Remove(path string) error {
	return h.hook.run(Operation{Kind: OpRemove, Path: path}, func() error { return h.inner.Remove(path) })
}

func (h hookedFS) CreateDirectory(path string) error {
	return h.hook.run(Operation{Kind: OpCreateDirectory, Path: path}, func() error { return h.inner.CreateDirectory(path) })
}

func (h hookedFS) ListDirectory(path string) ([]string, error) {
	return runForResult(h.hook, Operation{Kind: OpListDirectory, Path: path}, func() ([]string, error) { return h.inner.ListDirectory(path) })
}

func (h hookedFS) SyncDirectory(path string) error {
	return h.hook.run(Operation{Kind: OpSyncDirectory, Path: path}, func() error { return h.inner.SyncDirectory(path) })
}

func (h hookedFS) Lock(path string) (io.Closer, error) {
	return runForResult(h.hook, Operation{Kind: OpLock, Path: path}, func() (io.Closer, error) { return h.inner.Lock(path) })
}

func (h hookedFS) GetUsage(path string) (Usage, error) {
	return runForResult(h.hook, Operation{Kind: OpGetUsage, Path: path}, func() (Usage, error) { return h.inner.GetUsage(path) })
}

type hookedFile struct {
	inner File
	hook  Hook
	path  string
}

func (h hookedFile) ReadAt(destination []byte, offset int64) (int, error) {
	operation := Operation{Kind: OpRead, Path: h.path, Offset: offset, Length: int64(len(destination))}
	return runForResult(h.hook, operation, func() (int, error) { return h.inner.ReadAt(destination, offset) })
}

func (h hookedFile) TryReadAt(destination []byte, offset int64) error {
	operation := Operation{Kind: OpTryRead, Path: h.path, Offset: offset, Length: int64(len(destination))}
	return h.hook.run(operation, func() error { return h.inner.TryReadAt(destination, offset) })
}

func (h hookedFile) WriteAt(offset int64, pieces ...[]byte) error {
	operation := Operation{Kind: OpWrite, Path: h.path, Offset: offset}
	for _, piece := range pieces {
		operation.Length += int64(len(piece))
	}
	return h.hook.run(operation, func() error { return h.inner.WriteAt(offset, pieces...) })
}

func (h hookedFile) Sync() error {
	return h.hook.run(Operation{Kind: OpSync, Path: h.path}, h.inner.Sync)
}

func (h hookedFile) WriteBack() error {
	return h.hook.run(Operation{Kind: OpWriteBack, Path: h.path}, h.inner.WriteBack)
}

func (h hookedFile) Allocate(offset, length int64) error {
	operation := Operation{Kind: OpAllocate, Path: h.path, Offset: offset, Length: length}
	return h.hook.run(operation, func() error { return h.inner.Allocate(offset, length) })
}

func (h hookedFile) Truncate(size int64) error {
	return h.hook.run(Operation{Kind: OpTruncate, Path: h.path}, func() error { return h.inner.Truncate(size) })
}

func (h hookedFile) GetSize() (int64, error) {
	return runForResult(h.hook, Operation{Kind: OpGetSize, Path: h.path}, h.inner.GetSize)
}

func (h hookedFile) DropCache() error {
	return h.hook.run(Operation{Kind: OpDropCache, Path: h.path}, h.inner.DropCache)
}

func (h hookedFile) Close() error { return h.inner.Close() }
