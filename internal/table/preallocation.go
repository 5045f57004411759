package table

import "github.com/cockroachdb/pebble/v2/vfs"

// unpreallocatedFS ignores Pebble's preallocation of its logs, with which an empty table would take 18 MB. A busy table
// recycles its logs, so their syncs allocate no blocks either way.
type unpreallocatedFS struct{ vfs.FS }

func (fs unpreallocatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return unpreallocatedFile{file}, nil
}

func (fs unpreallocatedFS) Unwrap() vfs.FS { return fs.FS }

type unpreallocatedFile struct{ vfs.File }

func (unpreallocatedFile) Preallocate(_, _ int64) error { return nil }
