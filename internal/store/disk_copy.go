package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
)

// DiskCopy fills a disk for transport to the other site.
type DiskCopy struct {
	FS vfs.FS
	// Source may be in use by a store. Target is empty, or a disk of the other site that no store uses.
	Source, Target string
	// WaitForPermit is the parameter of volume.Disk.CopyShard.
	WaitForPermit func() error
	// ReportShard follows each shard that Target lacked. err is nil, or wraps volume.ErrNotCopyable.
	ReportShard func(name volume.Name, err error)
}

// CopyShards adds the closed shards that Target lacks.
func (c DiskCopy) CopyShards() error {
	owner, err := readDiskOwner(c.FS, c.Source)
	if err != nil {
		return fmt.Errorf("source %s: %w", c.Source, err)
	}
	owner.Site = owner.Site.GetPeer()
	locked, err := lockDisk(c.FS, c.Target, owner, func(string) error { return nil })
	if err != nil {
		return fmt.Errorf("target %s: %w", c.Target, err)
	}
	defer locked.lock.Close()
	source := volume.NewDisk(c.FS, filepath.Join(c.Source, volumesDirectoryName), volume.Options{ReadOnly: true})
	target := volume.NewDisk(c.FS, filepath.Join(c.Target, volumesDirectoryName), volume.Options{})
	names, sourceErr := source.List()
	existing, targetErr := target.List()
	markErr := vfs.WriteFileAtomically(c.FS, filepath.Join(c.Target, verificationFileName), encodeVerificationMark(0, allUnverified))
	if err := errors.Join(locked.writeError, sourceErr, targetErr, markErr, target.RemovePartialFiles()); err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		if slices.Contains(existing, name) {
			continue
		}
		err := source.CopyShard(name, target, c.WaitForPermit)
		if err != nil {
			if removalErr := target.RemovePartialFiles(); removalErr != nil || !errors.Is(err, volume.ErrNotCopyable) {
				return fmt.Errorf("copy shard %s: %w", name, errors.Join(err, removalErr))
			}
		}
		c.ReportShard(name, err)
	}
	return nil
}

// readDiskOwner returns the cluster and the site of the disk at path.
func readDiskOwner(fileSystem vfs.FS, path string) (identity.Identity, error) {
	encoded, err := vfs.ReadFile(fileSystem, filepath.Join(path, identityFileName))
	if err != nil {
		return identity.Identity{}, err
	}
	var file identityFile
	_ = json.Unmarshal(encoded, &file) // parseDiskIdentity reports the error
	owner := identity.Identity{Cluster: file.Cluster, Site: cluster.SiteA}
	if file.Site == cluster.SiteB.String() {
		owner.Site = cluster.SiteB
	}
	_, err = parseDiskIdentity(encoded, owner)
	return owner, err
}
