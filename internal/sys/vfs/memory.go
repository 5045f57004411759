package vfs

import (
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Memory is a file system for tests that knows which of its state is durable. It starts with an empty root
// directory, against which it also resolves relative paths.
type Memory struct {
	// mutex guards every field, inode and file.
	mutex    sync.Mutex
	root     *inode
	capacity int64
}

// inode is a directory if entries is not nil, and a file otherwise.
type inode struct {
	entries        map[string]*inode
	durableEntries map[string]*inode
	// unsyncedChanges lists the changes to entries in order. Each is atomic. A nil value removes the name.
	unsyncedChanges []map[string]*inode

	contents sparseBytes
	// durableContents shares pages with contents.
	durableContents sparseBytes
	isLocked        bool
}

// NewMemory returns an empty file system with a capacity of 1 TiB.
func NewMemory() *Memory { return &Memory{root: newDirectory(nil), capacity: 1 << 40} }

func newDirectory(entries map[string]*inode) *inode {
	if entries == nil {
		entries = map[string]*inode{}
	}
	return &inode{entries: entries, durableEntries: maps.Clone(entries)}
}

// SetCapacity sets the total length of all files beyond which growth fails with ENOSPC.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacityBytes
}

// ReleaseLocks is the end of the processes that hold locks.
func (m *Memory) ReleaseLocks() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.root.releaseLocks()
}

func (i *inode) releaseLocks() {
	i.isLocked = false
	for _, child := range i.entries {
		child.releaseLocks()
	}
}

// CloneAfterPowerLoss returns the file system as it would be after a power loss now, with no open files or locks.
// Each unsynced 512-byte sector, file length and directory change survives independently with survivalProbability,
// as drawn from seed: 0 keeps only what was synced, and 1 is the crash of a process. m is unaffected.
func (m *Memory) CloneAfterPowerLoss(seed uint64, survivalProbability float64) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	loss := powerLoss{random: rand.New(rand.NewPCG(seed, 0)), survivalProbability: survivalProbability}
	return &Memory{root: loss.cloneInode(m.root), capacity: m.capacity}
}

type powerLoss struct {
	random              *rand.Rand
	survivalProbability float64
}

func (p powerLoss) drawSurvival() bool { return p.random.Float64() < p.survivalProbability }

func (p powerLoss) cloneInode(original *inode) *inode {
	if original.entries == nil {
		contents := original.durableContents.mergeSectors(original.contents, p.drawSurvival)
		return &inode{contents: contents, durableContents: contents.clone()}
	}
	entries := maps.Clone(original.durableEntries)
	for _, change := range original.unsyncedChanges {
		if p.drawSurvival() {
			applyChange(entries, change)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		entries[name] = p.cloneInode(entries[name])
	}
	return newDirectory(entries)
}

func applyChange(entries, change map[string]*inode) {
	for name, child := range change {
		if child == nil {
			delete(entries, name)
		} else {
			entries[name] = child
		}
	}
}

func (i *inode) changeEntries(change map[string]*inode) {
	applyChange(i.entries, change)
	i.unsyncedChanges = append(i.unsyncedChanges, change)
}

func (i *inode) countBytes() int64 {
	total := i.contents.size
	for _, child := range i.entries {
		total += child.countBytes()
	}
	return total
}

// accessEntry locks m and calls access with the parent of path, its last element, and its inode or nil.
func (m *Memory) accessEntry(operation, path string, access func(parent *inode, name string, node *inode) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var parent *inode
	var name string
	node := m.root
	for name = range strings.FieldsFuncSeq(filepath.Join("/", path), func(r rune) bool { return r == '/' }) {
		if node == nil {
			return wrapError(operation, path, syscall.ENOENT)
		}
		if node.entries == nil {
			return wrapError(operation, path, syscall.ENOTDIR)
		}
		parent, node = node, node.entries[name]
	}
	return wrapError(operation, path, access(parent, name, node))
}

// accessExisting is accessEntry for a path that must exist.
func (m *Memory) accessExisting(operation, path string, access func(parent *inode, name string, node *inode) error) error {
	return m.accessEntry(operation, path, func(parent *inode, name string, node *inode) error {
		if node == nil {
			return syscall.ENOENT
		}
		return access(parent, name, node)
	})
}

// Open implements FS.
func (m *Memory) Open(path string, flags OpenFlags) (file File, err error) {
	err = m.accessEntry("open", path, func(parent *inode, name string, node *inode) error {
		switch {
		case flags&Create != 0 && node != nil:
			return syscall.EEXIST
		case flags&Create != 0:
			node = &inode{}
			parent.changeEntries(map[string]*inode{name: node})
		case node == nil:
			return syscall.ENOENT
		case node.entries != nil:
			return syscall.EISDIR
		}
		file = &memoryFile{fileSystem: m, node: node, path: path, flags: flags}
		return nil
	})
	return file, err
}

// GetSize implements FS.
func (m *Memory) GetSize(path string) (size int64, err error) {
	err = m.accessExisting("stat", path, func(_ *inode, _ string, node *inode) error {
		size = node.contents.size
		return nil
	})
	return size, err
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.accessExisting("rename", oldPath, func(parent *inode, name string, node *inode) error {
		if parent == nil || filepath.Dir(oldPath) != filepath.Dir(newPath) {
			return syscall.EXDEV
		}
		parent.changeEntries(map[string]*inode{name: nil, filepath.Base(newPath): node})
		return nil
	})
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	return m.accessExisting("remove", path, func(parent *inode, name string, node *inode) error {
		if parent == nil || len(node.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		parent.changeEntries(map[string]*inode{name: nil})
		return nil
	})
}

// CreateDirectory implements FS.
func (m *Memory) CreateDirectory(path string) error {
	return m.accessEntry("mkdir", path, func(parent *inode, name string, node *inode) error {
		if node != nil {
			return syscall.EEXIST
		}
		parent.changeEntries(map[string]*inode{name: newDirectory(nil)})
		return nil
	})
}

// ListDirectory implements FS.
func (m *Memory) ListDirectory(path string) (names []string, err error) {
	err = m.accessExisting("list", path, func(_ *inode, _ string, node *inode) error {
		if node.entries == nil {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(node.entries))
		return nil
	})
	return names, err
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	return m.accessExisting("fsync", path, func(_ *inode, _ string, node *inode) error {
		if node.entries == nil {
			return syscall.ENOTDIR
		}
		node.durableEntries, node.unsyncedChanges = maps.Clone(node.entries), nil
		return nil
	})
}

// Lock implements FS.
func (m *Memory) Lock(path string) (lock io.Closer, err error) {
	err = m.accessEntry("lock", path, func(parent *inode, name string, node *inode) error {
		if node == nil {
			node = &inode{}
			parent.changeEntries(map[string]*inode{name: node})
		}
		if node.isLocked {
			return ErrLocked
		}
		node.isLocked = true
		lock = &memoryFile{fileSystem: m, node: node, path: path, holdsLock: true}
		return nil
	})
	return lock, err
}

// GetUsage implements FS.
func (m *Memory) GetUsage(path string) (usage Usage, err error) {
	err = m.accessExisting("statfs", path, func(*inode, string, *inode) error {
		usage = Usage{TotalBytes: m.capacity, AvailableBytes: max(m.capacity-m.root.countBytes(), 0)}
		return nil
	})
	return usage, err
}
