package deletion

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	orphanFileName    = "orphans"
	orphanRecordSize  = 16
	orphanFileBackoff = 10 * time.Second
)

var endian = binary.LittleEndian

// orphanFile mirrors the orphan queue, so that the next process deletes what this one could not. A needle without an
// ID never gets one, so every valid record is safe to delete, however old, torn or copied the file is. See
// journal/decisions/gateway/orphans.md.
type orphanFile struct {
	fileSystem vfs.FS
	path       string
	salt       uint32
	// isEmpty is set while the file durably exists and has no record that is still needed.
	isEmpty bool
	// mutex orders the writes against removeFile.
	mutex     sync.Mutex
	isRemoved bool
}

// LoadOrphans queues the orphans and copy links that earlier processes left in directory, and makes Run keep the orphans there.
func (b *Batcher) LoadOrphans(fileSystem vfs.FS, directory string) {
	salt := computeOrphanSalt(b.directory.Client.GetIdentity().Cluster)
	b.file = &orphanFile{fileSystem: fileSystem, path: filepath.Join(directory, orphanFileName), salt: salt}
	encoded, err := vfs.ReadFile(fileSystem, b.file.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.logger.Warn("cannot load orphans; needles keep their space", "error", err)
	}
	if err := b.loadCopyLinks(); err != nil {
		b.logger.Warn("cannot load copy links; erasure-status may not cover some copies", "error", err)
	}
	if orphans := parseOrphans(encoded, salt); len(orphans) > 0 {
		b.DiscardNeedles(orphans[:min(len(orphans), protocol.MaxDeleteBatch)]...)
	}
}

// computeOrphanSalt makes the records of another format version or cluster invalid.
func computeOrphanSalt(clusterID string) uint32 {
	return needle.UpdateChecksum(0, []byte("haystore orphans 1 "+clusterID))
}

func encodeOrphans(orphans []cluster.NeedleKey, salt uint32) (encoded []byte) {
	for _, key := range orphans {
		start := len(encoded)
		encoded = endian.AppendUint32(endian.AppendUint64(encoded, uint64(key.Volume)), uint32(key.Sequence))
		encoded = endian.AppendUint32(encoded, needle.UpdateChecksum(salt, encoded[start:]))
	}
	return encoded
}

// parseOrphans skips invalid records.
func parseOrphans(encoded []byte, salt uint32) (orphans []cluster.NeedleKey) {
	for record := range slices.Chunk(encoded, orphanRecordSize) {
		if len(record) == orphanRecordSize && needle.UpdateChecksum(salt, record[:12]) == endian.Uint32(record[12:]) {
			orphans = append(orphans, cluster.NeedleKey{Volume: cluster.VolumeID(endian.Uint64(record)), Sequence: cluster.Sequence(endian.Uint32(record[8:]))})
		}
	}
	return orphans
}

// writeRecords replaces the records from firstIndex on, and makes orphans durable.
func (f *orphanFile) writeRecords(firstIndex int, orphans []cluster.NeedleKey) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isRemoved {
		return nil
	}
	encoded, wasEmpty := encodeOrphans(orphans, f.salt), f.isEmpty
	if f.isEmpty = false; firstIndex == 0 && len(orphans) > 0 && !wasEmpty {
		return vfs.WriteFileAtomically(f.fileSystem, f.path, encoded) // a torn overwrite could lose a synced record
	}
	file, err := f.fileSystem.Open(f.path, vfs.ReadWrite)
	if err != nil {
		return err
	}
	if len(orphans) > 0 {
		err = errors.Join(file.WriteAt(int64(firstIndex*orphanRecordSize), encoded), file.Sync())
	} else if firstIndex == 0 {
		err = file.Truncate(1) // not a record; ext4 would flush a file that is closed after a truncation to zero
		f.isEmpty = err == nil
	}
	return errors.Join(err, file.Close())
}

// removeFile also ends the writes.
func (f *orphanFile) removeFile() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRemoved = true
	if err := f.fileSystem.Remove(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.fileSystem.SyncDirectory(filepath.Dir(f.path))
}

// mirrorOrphans writes each change of the queue until ctx ends.
func (b *Batcher) mirrorOrphans(ctx context.Context) {
	for {
		select {
		case <-b.orphansChanged:
		case <-ctx.Done():
			return
		}
		b.mutex.Lock()
		firstIndex, unsaved, synced := b.savedCount, slices.Clone(b.orphans[b.savedCount:]), b.nextSync
		b.savedCount, b.nextSync = len(b.orphans), make(chan struct{})
		b.mutex.Unlock()
		if err := b.file.writeRecords(firstIndex, unsaved); err != nil {
			b.logger.Debug("cannot save orphans", "error", err)
			b.mutex.Lock()
			b.savedCount = 0
			b.mutex.Unlock()
			wakeup.Sleep(ctx, orphanFileBackoff)
			b.orphansChanged.Notify()
			continue
		}
		close(synced)
	}
}
