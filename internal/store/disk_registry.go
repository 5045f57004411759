package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const registryFormatVersion = 1

// diskRegistry remembers, outside the disks, where each was mounted. That tells a new disk from the empty mount
// point of one that has failed to mount. It also lists the disks that were added at run time. If its file fails, the
// store runs with the configured disks.
type diskRegistry struct {
	fileSystem vfs.FS
	// path is empty if nothing is persisted.
	path   string
	logger *slog.Logger

	mutex   sync.Mutex
	entries map[string]registryEntry // by the disk's path
}

type registryEntry struct {
	MountPoint string `json:"mount_point"`
	// IsAdded is set for a disk that an operator added at run time, and that the settings do not list.
	IsAdded bool `json:"added,omitempty"`
	IsFlash bool `json:"flash,omitempty"`
}

type registryFile struct {
	FormatVersion int                      `json:"format_version"`
	Disks         map[string]registryEntry `json:"disks"`
	// Checksum is the CRC32C of the encoding of Disks.
	Checksum string `json:"checksum"`
}

func encodeRegistry(entries map[string]registryEntry) []byte {
	disks, _ := json.Marshal(entries) // cannot fail for these types
	encoded, _ := json.Marshal(registryFile{registryFormatVersion, entries, fmt.Sprintf("%08x", needle.UpdateChecksum(0, disks))})
	return append(encoded, '\n')
}

func parseRegistry(encoded []byte) (map[string]registryEntry, error) {
	var file registryFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return nil, err
	}
	if file.Disks == nil || !bytes.Equal(encoded, encodeRegistry(file.Disks)) {
		return nil, fmt.Errorf("file fails its checksum, or its format version %d is not %d", file.FormatVersion, registryFormatVersion)
	}
	return file.Disks, nil
}

func loadRegistry(fileSystem vfs.FS, path string, logger *slog.Logger) *diskRegistry {
	registry := &diskRegistry{fileSystem: fileSystem, path: path, logger: logger, entries: map[string]registryEntry{}}
	if path == "" {
		return registry
	}
	var entries map[string]registryEntry
	encoded, err := vfs.ReadFile(fileSystem, path)
	if err == nil {
		entries, err = parseRegistry(encoded)
	}
	if err == nil {
		registry.entries = entries
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the disks' previous mount points", "path", path, "error", err)
	}
	return registry
}

// findMountPoint returns the shortest prefix of path that is on the same file system.
func (r *diskRegistry) findMountPoint(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	usage, err := r.fileSystem.GetUsage(path)
	if err != nil {
		return "", err
	}
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		if parentUsage, err := r.fileSystem.GetUsage(parent); err != nil || parentUsage.Device != usage.Device {
			break
		}
	}
	return path, nil
}

// checkMounted fails if the mount that once held path is gone.
func (r *diskRegistry) checkMounted(path string) error {
	mountPoint, err := r.findMountPoint(path)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.entries[path].MountPoint; err == nil && len(mountPoint) < len(previous) {
		return fmt.Errorf("directory is empty, and nothing is mounted at %s any more: mount the disk, or remove %s to use the file system of %s instead",
			previous, r.path, mountPoint)
	}
	return err
}

// recordDisk follows the opening of a disk.
func (r *diskRegistry) recordDisk(path string) {
	mountPoint, err := r.findMountPoint(path)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || r.entries[path].MountPoint == mountPoint {
		return
	}
	entry := r.entries[path]
	entry.MountPoint = mountPoint
	r.entries[path] = entry
	if err := r.saveLocked(); err != nil {
		r.logger.Warn("cannot save the disks' mount points", "path", r.path, "error", err)
	}
}

func (r *diskRegistry) setAdded(path string, isAdded, isFlash bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.entries[path]
	if previous.IsAdded == isAdded {
		return nil
	}
	r.entries[path] = registryEntry{MountPoint: previous.MountPoint, IsAdded: isAdded, IsFlash: isFlash}
	err := r.saveLocked()
	if err != nil {
		r.entries[path] = previous
	}
	return err
}

func (r *diskRegistry) isFlash(path string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.entries[path].IsFlash
}

// listAddedPaths omits the configured paths.
func (r *diskRegistry) listAddedPaths(configured []string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.entries)), func(path string) bool {
		return !r.entries[path].IsAdded || slices.Contains(configured, path)
	})
}

func (r *diskRegistry) saveLocked() error {
	if r.path == "" {
		return nil
	}
	if err := vfs.CreateDirectories(r.fileSystem, filepath.Dir(r.path)); err != nil {
		return err
	}
	return vfs.WriteFileAtomically(r.fileSystem, r.path, encodeRegistry(r.entries))
}
