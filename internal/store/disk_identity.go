package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/vfs"
)

// The entries of a disk's directory.
const (
	identityFileName     = "identity.json"
	lockFileName         = "lock"
	probeFileName        = "probe"
	volumesDirectoryName = "volumes"
)

const identityFormatVersion = 1

// identityFile is written once, before anything else on the disk, and never changes.
type identityFile struct {
	FormatVersion int    `json:"format_version"`
	Cluster       string `json:"cluster"`
	Site          string `json:"site"`
	// Disk is the cluster.DiskID in hexadecimal.
	Disk string `json:"disk"`
}

func encodeDiskIdentity(owner identity.Identity, id cluster.DiskID) []byte {
	encoded, _ := json.Marshal(identityFile{identityFormatVersion, owner.Cluster, owner.Site.String(), id.String()}) // cannot fail for this type
	return append(encoded, '\n')
}

// parseDiskIdentity returns the disk's ID if the disk belongs to owner's cluster and site.
func parseDiskIdentity(encoded []byte, owner identity.Identity) (cluster.DiskID, error) {
	var file identityFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return 0, fmt.Errorf("parse %s: %w", identityFileName, err)
	}
	id, err := strconv.ParseUint(file.Disk, 16, 64)
	switch {
	case file.FormatVersion != identityFormatVersion:
		return 0, fmt.Errorf("%s has format version %d, this build reads version %d", identityFileName, file.FormatVersion, identityFormatVersion)
	case err != nil || id == 0:
		return 0, fmt.Errorf("%s has disk ID %q, expected a nonzero hexadecimal number", identityFileName, file.Disk)
	case file.Cluster != owner.Cluster || file.Site != owner.Site.String():
		return 0, fmt.Errorf("disk belongs to site %s of cluster %s, but this node is in site %s of cluster %s", file.Site, file.Cluster, owner.Site, owner.Cluster)
	}
	return cluster.DiskID(id), nil
}

// readDiskIdentity returns zero for a directory that is missing or empty. It changes nothing.
func readDiskIdentity(fileSystem vfs.FS, path string, owner identity.Identity) (cluster.DiskID, error) {
	names, err := fileSystem.ListDirectory(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if slices.Contains(names, identityFileName) {
		encoded, err := vfs.ReadFile(fileSystem, filepath.Join(path, identityFileName))
		if err != nil {
			return 0, err
		}
		return parseDiskIdentity(encoded, owner)
	}
	for _, name := range names {
		if name != lockFileName && name != identityFileName+vfs.PartialSuffix && name != "lost+found" {
			return 0, fmt.Errorf("directory contains %q but no %s; only an empty directory is formatted", name, identityFileName)
		}
	}
	return 0, nil
}

// lockDisk takes exclusive use of the disk at path, and formats it if it is empty. A disk of another cluster or
// site, or one with unknown contents, is refused before anything is written to it.
func lockDisk(fileSystem vfs.FS, path string, owner identity.Identity) (cluster.DiskID, io.Closer, error) {
	if _, err := readDiskIdentity(fileSystem, path, owner); err != nil {
		return 0, nil, err
	}
	if err := vfs.CreateDirectories(fileSystem, path); err != nil {
		return 0, nil, err
	}
	lock, err := fileSystem.Lock(filepath.Join(path, lockFileName))
	if errors.Is(err, vfs.ErrLocked) {
		return 0, nil, fmt.Errorf("another node uses this directory, or it is listed twice: %w", err)
	} else if err != nil {
		return 0, nil, err
	}
	// Another process may have formatted the disk between the first read and the lock.
	id, err := readDiskIdentity(fileSystem, path, owner)
	if err == nil && id == 0 {
		id = cluster.NewRandomID[cluster.DiskID]()
		err = vfs.WriteFileAtomically(fileSystem, filepath.Join(path, identityFileName), encodeDiskIdentity(owner, id))
	}
	if err == nil {
		// This also syncs path, for an identity whose writer ended before it did so.
		err = vfs.CreateDirectories(fileSystem, filepath.Join(path, volumesDirectoryName))
	}
	if err != nil {
		return 0, nil, errors.Join(err, lock.Close())
	}
	return id, lock, nil
}
