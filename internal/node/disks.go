package node

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/sys/vfs"
)

// The entries of a node's data directory.
const (
	defaultDiskName      = "disk"
	diskRegistryFileName = "disks.json"
	gatewayDirectoryName = "gateway"
)

// createDefaultDisk creates the default disk's directory at a node's first start. Any other missing disk directory
// may be a failed mount, so the store refuses it.
func createDefaultDisk(fileSystem vfs.FS, config Config) error {
	if len(config.Disks) > 0 {
		return nil
	}
	names, err := fileSystem.ListDirectory(config.DataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range []string{defaultDiskName, diskRegistryFileName, gatewayDirectoryName} {
		if slices.Contains(names, name) {
			return nil
		}
	}
	return vfs.CreateDirectories(fileSystem, filepath.Join(config.DataDirectory, defaultDiskName))
}
