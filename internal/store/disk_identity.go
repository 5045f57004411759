package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
)

// The entries of a disk's directory.
const (
	identityFileName       = "identity.json"
	identityBackupFileName = "identity-backup.json"
	lockFileName           = "lock"
	probeFileName          = "probe"
	volumesDirectoryName   = "volumes"
	lostAndFoundName       = "lost+found"
	// ScrubFileName belongs to package scrub.
	ScrubFileName = "scrub"
)

const identityFormatVersion = 1

var (
	identityFileNames  = []string{identityFileName, identityBackupFileName}
	errIdentityDamaged = errors.New("disk identity is damaged")
)

// identityFile is written before anything else on the disk.
type identityFile struct {
	FormatVersion int    `json:"format_version"`
	Cluster       string `json:"cluster"`
	Site          string `json:"site"`
	// Disk is the cluster.DiskID in hexadecimal.
	Disk string `json:"disk"`
	// Checksum is absent from the files of the first release, which ignores it.
	Checksum string `json:"checksum"`
}

func (f identityFile) computeChecksum() string {
	return fmt.Sprintf("%08x", needle.UpdateChecksum(0, fmt.Appendf(nil, "%d %s %s %s", identityFormatVersion, f.Cluster, f.Site, f.Disk)))
}

func encodeDiskIdentity(owner identity.Identity, id cluster.DiskID) []byte {
	file := identityFile{FormatVersion: identityFormatVersion, Cluster: owner.Cluster, Site: owner.Site.String(), Disk: id.String()}
	file.Checksum = file.computeChecksum()
	encoded, _ := json.Marshal(file) // cannot fail for this type
	return append(encoded, '\n')
}

// parseDiskIdentity returns the disk's ID if the disk belongs to owner's cluster and site.
func parseDiskIdentity(encoded []byte, owner identity.Identity) (cluster.DiskID, error) {
	var file identityFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return 0, fmt.Errorf("%w: %w", errIdentityDamaged, err)
	}
	id, err := strconv.ParseUint(file.Disk, 16, 64)
	switch isVerified := file.Checksum == file.computeChecksum(); {
	case file.FormatVersion > identityFormatVersion && !isVerified:
		return 0, fmt.Errorf("%s has format version %d, this build reads version %d", identityFileName, file.FormatVersion, identityFormatVersion)
	case err != nil || id == 0 || file.Cluster == "" || file.Site == "" || file.Checksum != "" && !isVerified:
		return 0, errIdentityDamaged
	case file.Cluster != owner.Cluster || file.Site != owner.Site.String():
		return 0, fmt.Errorf("disk belongs to site %s of cluster %s, but this node is in site %s of cluster %s", file.Site, file.Cluster, owner.Site, owner.Cluster)
	}
	return cluster.DiskID(id), nil
}

// diskLabel is the parsed content of a directory's identity files.
type diskLabel struct {
	// id is zero if the directory is empty, or if no identity file is intact.
	id      cluster.DiskID
	isEmpty bool
	// unverifiedFiles lists the identity files that are missing, damaged or without a checksum.
	unverifiedFiles []string
}

// readDiskLabel changes nothing. It fails for a disk of another cluster, site or version, and for unknown contents.
func readDiskLabel(fileSystem vfs.FS, path string, owner identity.Identity) (label diskLabel, err error) {
	names, err := fileSystem.ListDirectory(path)
	if errors.Is(err, fs.ErrNotExist) {
		return label, fmt.Errorf("mount the disk or, if it is new, create its directory: %w", err)
	} else if err != nil {
		return label, err
	}
	isVerified := false
	for _, name := range identityFileNames {
		var id cluster.DiskID
		encoded, err := vfs.ReadFile(fileSystem, filepath.Join(path, name))
		if err == nil {
			id, err = parseDiskIdentity(encoded, owner)
		}
		if err != nil && !errors.Is(err, errIdentityDamaged) && !errors.Is(err, fs.ErrNotExist) && !vfs.IsMediumError(err) {
			return label, err
		}
		if err == nil && !isVerified {
			label.id = id
		}
		if bytes.Equal(encoded, encodeDiskIdentity(owner, label.id)) {
			isVerified = true
		} else {
			label.unverifiedFiles = append(label.unverifiedFiles, name)
		}
	}
	// Shards identify themselves, so a store's disk is served even if it has lost its identity.
	hasStoreFile := slices.Contains(names, lockFileName) || slices.Contains(names, identityFileName)
	if label.id != 0 || hasStoreFile && slices.Contains(names, volumesDirectoryName) {
		return label, nil
	}
	for _, name := range names {
		if name != lockFileName && name != identityFileName+vfs.PartialSuffix && name != identityBackupFileName+vfs.PartialSuffix && name != lostAndFoundName {
			return label, fmt.Errorf("directory contains %q but no intact %s; only an empty directory is formatted", name, identityFileName)
		}
	}
	label.isEmpty = true
	return label, nil
}

// lockedDisk is a directory of which this process has exclusive use.
type lockedDisk struct {
	id   cluster.DiskID
	lock io.Closer
	// isRelabeled is set if id is new because no identity file was intact.
	isRelabeled bool
	// writeError does not keep a formatted disk from serving reads.
	writeError error
}

// lockDisk locks the disk at path, restores its identity files, and formats it if it is empty and checkFormat
// allows that. A directory that it refuses is left untouched.
func lockDisk(fileSystem vfs.FS, path string, owner identity.Identity, checkFormat func(path string) error) (lockedDisk, error) {
	label, err := readDiskLabel(fileSystem, path, owner)
	if err == nil && label.isEmpty {
		err = checkFormat(path)
	}
	if err != nil {
		return lockedDisk{}, err
	}
	lock, err := fileSystem.Lock(filepath.Join(path, lockFileName))
	if errors.Is(err, vfs.ErrLocked) {
		return lockedDisk{}, fmt.Errorf("another node uses this directory, or it is listed twice: %w", err)
	} else if err != nil {
		return lockedDisk{}, err
	}
	// Another process may have formatted the disk between the first read and the lock.
	if label, err = readDiskLabel(fileSystem, path, owner); err != nil {
		return lockedDisk{}, errors.Join(err, lock.Close())
	}
	locked := lockedDisk{id: label.id, lock: lock, isRelabeled: label.id == 0 && !label.isEmpty}
	if locked.id == 0 {
		locked.id = cluster.NewRandomID[cluster.DiskID]()
	}
	locked.writeError = writeDiskLayout(fileSystem, path, label.unverifiedFiles, encodeDiskIdentity(owner, locked.id))
	if locked.writeError != nil && label.isEmpty {
		return lockedDisk{}, errors.Join(locked.writeError, lock.Close())
	}
	return locked, nil
}

func writeDiskLayout(fileSystem vfs.FS, path string, identityNames []string, encodedIdentity []byte) error {
	for _, name := range identityNames {
		if err := vfs.WriteFileAtomically(fileSystem, filepath.Join(path, name), encodedIdentity); err != nil {
			return err
		}
	}
	// This also syncs path, for an identity whose writer ended before it did so.
	return vfs.CreateDirectories(fileSystem, filepath.Join(path, volumesDirectoryName))
}
