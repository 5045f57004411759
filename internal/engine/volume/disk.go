package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// The suffixes of a shard's two files.
const (
	DataSuffix  = ".vol"
	IndexSuffix = ".idx"
)

const (
	defaultCheckpointBytes = 32 << 20
	defaultMaxOpenFiles    = 1024
)

// Name identifies a shard's files.
type Name struct {
	Volume cluster.VolumeID
	Shard  cluster.ShardID
}

func (n Name) String() string { return n.Volume.String() + "-" + n.Shard.String() }

// ParseFileName splits a file name into a shard's name and the rest. isValid is false for any other file.
func ParseFileName(fileName string) (name Name, suffix string, isValid bool) {
	stem, _, _ := strings.Cut(fileName, ".")
	volumeText, copyText, _ := strings.Cut(stem, "-")
	// A parsing error leaves a value that fails the comparison with the canonical spelling below.
	volumeID, _ := strconv.ParseUint(volumeText, 16, 64)
	shardID, _ := strconv.ParseUint(copyText, 16, 64)
	name = Name{Volume: cluster.VolumeID(volumeID), Shard: cluster.ShardID(shardID)}
	return name, fileName[len(stem):], name.String() == stem
}

func (n Name) checkMatches(info cluster.ShardInfo) error {
	if found := (Name{Volume: info.Volume, Shard: info.Shard}); found != n {
		return fmt.Errorf("%w: superblock belongs to copy %s", ErrCorrupt, found)
	}
	return nil
}

// RecordCache keeps durable records in memory of its own, from which they are also written to the disk.
type RecordCache interface {
	// GetBuffer returns memory that is aligned for direct I/O.
	GetBuffer(size int) buffer.Ref
	// AddRecord takes a slice of such memory. The caller keeps its reference.
	AddRecord(key cluster.NeedleKey, record buffer.Ref)
}

// Options tunes a Disk. The zero value is suitable for production.
type Options struct {
	// IsIdle, if set, reports whether the disk has no foreground work.
	IsIdle func() bool
	// Logger reports recoveries and failures that no caller sees. Nil discards them.
	Logger *slog.Logger
	// CheckpointBytes is the length of the appends between two checkpoints of a write replica. Recovery reads at most
	// twice as much plus two batches. The default is 32 MiB. A hard disk multiplies it by slowCheckpointFactor.
	CheckpointBytes int64
	// Handles holds the descriptors kept for reads. By default the disk has its own cache of 1024.
	Handles *HandleCache
	// RecordCache, unless nil, receives appended records, which then bypass the page cache.
	RecordCache RecordCache
	// OnScanRead, unless nil, follows each read of a scan in Open, which can take minutes.
	OnScanRead func()
	// ReadOnly makes Open and Verify leave every file as it is, for offline tools.
	ReadOnly bool
}

// Disk is a directory of shards. Its methods are safe for concurrent use on different shards. The caller must
// keep other processes out of the directory, and may have only one Shard or Builder for each name.
type Disk struct {
	fileSystem vfs.FS
	directory  string
	options    Options
	commits    commitMeter
}

// NewDisk returns the disk in an existing directory, without reading it.
func NewDisk(fileSystem vfs.FS, directory string, options Options) *Disk {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.CheckpointBytes = cmp.Or(options.CheckpointBytes, defaultCheckpointBytes)
	options.Handles = cmp.Or(options.Handles, NewHandleCache(defaultMaxOpenFiles))
	return &Disk{fileSystem: fileSystem, directory: directory, options: options, commits: commitMeter{slowTime: slowCommitTime}}
}

func (d *Disk) getPath(name Name, suffix string) string {
	return filepath.Join(d.directory, name.String()+suffix)
}

func (d *Disk) syncDirectory() error { return d.fileSystem.SyncDirectory(d.directory) }

// List returns the names of the complete shards, in ascending order.
func (d *Disk) List() ([]Name, error) { return d.listNames(DataSuffix) }

// ListPartialShards returns the names of the shards that have a partial data file.
func (d *Disk) ListPartialShards() ([]Name, error) {
	return d.listNames(DataSuffix + vfs.PartialSuffix)
}

func (d *Disk) listNames(expectedSuffix string) ([]Name, error) {
	fileNames, err := d.fileSystem.ListDirectory(d.directory)
	var names []Name
	for _, fileName := range fileNames {
		if name, suffix, isValid := ParseFileName(fileName); isValid && suffix == expectedSuffix {
			names = append(names, name)
		}
	}
	return names, err
}

// RemovePartialFiles removes what interrupted builds, checkpoints and removals left behind. It also syncs the
// directory, so that every shard that List returns survives a power loss. Call it at mount, before anything else.
func (d *Disk) RemovePartialFiles() error {
	fileNames, err := d.fileSystem.ListDirectory(d.directory)
	if err != nil {
		return err
	}
	for _, fileName := range fileNames {
		isPartial := strings.HasSuffix(fileName, vfs.PartialSuffix)
		if stem, isIndex := strings.CutSuffix(fileName, IndexSuffix); isIndex {
			_, hasDataFile := slices.BinarySearch(fileNames, stem+DataSuffix)
			isPartial = !hasDataFile
		}
		if !isPartial {
			continue
		}
		if _, _, isValid := ParseFileName(fileName); isValid {
			if err := d.fileSystem.Remove(filepath.Join(d.directory, fileName)); err != nil {
				return err
			}
		}
	}
	return d.syncDirectory()
}

// Remove durably removes the files of a shard that is not open. Missing files are no error.
func (d *Disk) Remove(name Name) error {
	// The data file goes first: an index file alone is removed at the next mount, but a data file alone would be mounted by a scan.
	for _, suffix := range []string{DataSuffix + vfs.PartialSuffix, DataSuffix, IndexSuffix} {
		if err := vfs.RemoveIfExists(d.fileSystem, d.getPath(name, suffix)); err != nil {
			return err
		}
	}
	return d.syncDirectory()
}

// createPartialFile starts the data file of a new shard.
func (d *Disk) createPartialFile(info cluster.ShardInfo, flags vfs.OpenFlags) (*Shard, vfs.File, error) {
	if err := validateInfo(info); err != nil {
		return nil, nil, err
	}
	c := &Shard{disk: d, super: newSuperblock(info), isPartial: true}
	if _, err := d.fileSystem.GetSize(d.getPath(c.getName(), DataSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("create copy %s: %w", c.getName(), cmp.Or(err, fs.ErrExist))
	}
	file, err := d.fileSystem.Open(c.getDataPath(), vfs.Create|flags)
	return c, file, err
}

// getTransferBuffer returns a buffer for direct I/O. Huge pages serve only the large requests of an idle disk, and
// their allocation can stall foreground work.
func (d *Disk) getTransferBuffer(size int) buffer.Ref {
	if d.options.IsIdle != nil && d.options.IsIdle() {
		return buffer.GetContiguous(size)
	}
	return buffer.Get(size)
}

// publish makes a synced partial data file a complete shard.
func (sh *Shard) publish() error {
	if err := sh.disk.fileSystem.Rename(sh.getDataPath(), sh.disk.getPath(sh.getName(), DataSuffix)); err != nil {
		return err
	}
	sh.isPartial = false
	return sh.disk.syncDirectory()
}

// discard removes all files of a shard whose creation failed.
func (sh *Shard) discard() error {
	return sh.disk.Remove(sh.getName())
}
