package volume

import (
	"cmp"
	"errors"
	"io/fs"
	"sync"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/vfs"
)

// A frame of the journal is one header block and the blocks of one append.
//
//	offset size
//	  0     4   magic "HSJ", version (1)
//	  4     8   volume ID
//	 12     8   copy ID
//	 20     8   offset in the record area
//	 28     4   length of the blocks
//	 32     4   CRC32C of bytes 0 to 31 and of the blocks, continued from the volume's salt
const (
	journalMagic = "HSJ\x01"
	// maxJournaledBytes is the length above which an append syncs its own file instead.
	maxJournaledBytes = 2 << 20
	// maxUnsyncedBytes is the length of the journaled appends after which their data file is synced.
	maxUnsyncedBytes = 4 << 20
)

// Journal makes the small appends of all of a node's disks durable with one sequential write to one of them. It is a
// ring of two halves, each of which is reused only after the data files of its frames have been synced.
type Journal struct {
	file      vfs.File
	halfBytes int64

	mutex sync.Mutex
	queue []*frame

	// writeMutex guards the fields below.
	writeMutex sync.Mutex
	half       int
	usedBytes  int64
	// appenders lists, for each half, those that have frames in it.
	appenders [2]map[*appender]struct{}
	syncs     sync.WaitGroup
	syncErr   error
	failure   error
}

type frame struct {
	source         *appender
	header, blocks []byte
	result         chan error
}

// OpenJournal replays the journal at path into disks, none of whose shards may be open, and then empties it.
func OpenJournal(fileSystem vfs.FS, path string, sizeBytes int64, disks []*Disk) (*Journal, error) {
	stored, err := vfs.ReadFile(fileSystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for ; len(stored) > vfs.DirectAlignment; stored = stored[vfs.DirectAlignment:] {
		for _, disk := range disks {
			if err := disk.replayFrame(stored); err != nil {
				return nil, err
			}
		}
	}
	if err := vfs.WriteFileAtomically(fileSystem, path, make([]byte, sizeBytes)); err != nil {
		return nil, err
	}
	j := &Journal{halfBytes: sizeBytes / 2, appenders: [2]map[*appender]struct{}{{}, {}}}
	if j.file, err = fileSystem.Open(path, vfs.ReadWrite|vfs.Direct); err != nil {
		return nil, err
	}
	for _, disk := range disks {
		disk.journal = j
	}
	return j, j.file.DropCache()
}

func computeFrameChecksum(salt uint32, header, blocks []byte) uint32 {
	return needle.UpdateChecksum(needle.UpdateChecksum(salt, header[:32]), blocks)
}

// replayFrame ignores anything but an intact frame of one of the disk's shards.
func (d *Disk) replayFrame(stored []byte) error {
	blocks, length := stored[vfs.DirectAlignment:], int(endian.Uint32(stored[28:]))
	if string(stored[:len(journalMagic)]) != journalMagic || length > len(blocks) {
		return nil
	}
	c := &Copy{disk: d}
	c.super.info = cluster.CopyInfo{Volume: cluster.VolumeID(endian.Uint64(stored[4:])), Copy: cluster.CopyID(endian.Uint64(stored[12:]))}
	super, err := c.readSuperblock()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || computeFrameChecksum(super.info.Salt, stored, blocks[:length]) != endian.Uint32(stored[32:]) {
		return err
	}
	return c.overwrite(int64(endian.Uint64(stored[20:])), blocks[:length])
}

// Close frees the journal's descriptor.
func (j *Journal) Close() error {
	j.syncs.Wait()
	return j.file.Close()
}

// writeJournaled is writeBlocks for a disk with a journal.
func (c *Copy) writeJournaled(offset int64, blocks []byte) error {
	a := c.appender
	if err := a.file.WriteAt(areaOffset+offset, blocks); err != nil {
		return err
	}
	if len(blocks) > maxJournaledBytes {
		return a.syncDataFile()
	}
	header := buffer.Get(vfs.DirectAlignment)
	defer header.Release()
	clear(header.Bytes[copy(header.Bytes, journalMagic):])
	endian.PutUint64(header.Bytes[4:], uint64(c.super.info.Volume))
	endian.PutUint64(header.Bytes[12:], uint64(c.super.info.Copy))
	endian.PutUint64(header.Bytes[20:], uint64(offset))
	endian.PutUint32(header.Bytes[28:], uint32(len(blocks)))
	endian.PutUint32(header.Bytes[32:], computeFrameChecksum(c.super.info.Salt, header.Bytes, blocks))
	err := c.disk.journal.commitFrame(&frame{source: a, header: header.Bytes, blocks: blocks})
	if a.unsyncedBytes += len(blocks); a.unsyncedBytes >= maxUnsyncedBytes {
		a.unsyncedBytes = 0
		a.checkpoint.Go(func() { _ = a.syncDataFile() }) // the next call repeats the error
	}
	return err
}

// syncDataFile never syncs after a failed sync, or after the last one.
func (a *appender) syncDataFile() error {
	a.syncMutex.Lock()
	defer a.syncMutex.Unlock()
	if a.syncErr == nil {
		if err := a.file.Sync(); !errors.Is(err, fs.ErrClosed) {
			a.syncErr = err
		}
	}
	return a.syncErr
}

// commitFrame writes own together with whatever has been queued during the previous write.
func (j *Journal) commitFrame(own *frame) error {
	own.result = make(chan error, 1)
	j.mutex.Lock()
	j.queue = append(j.queue, own)
	j.mutex.Unlock()
	go j.writeBatch()
	return <-own.result
}

func (j *Journal) writeBatch() {
	j.writeMutex.Lock()
	defer j.writeMutex.Unlock()
	j.mutex.Lock()
	batch := j.queue[:min(len(j.queue), max(1, int(j.halfBytes/(2*maxJournaledBytes))))]
	j.queue = j.queue[len(batch):]
	j.mutex.Unlock()
	if j.failure == nil && len(batch) > 0 {
		j.failure = j.writeFrames(batch)
	}
	for _, written := range batch {
		written.result <- j.failure
	}
}

func (j *Journal) writeFrames(batch []*frame) error {
	var pieces [][]byte
	var length int64
	for _, queued := range batch {
		pieces, length = append(pieces, queued.header, queued.blocks), length+int64(len(queued.header)+len(queued.blocks))
	}
	if j.usedBytes+length > j.halfBytes {
		if j.syncs.Wait(); j.syncErr != nil {
			return j.syncErr
		}
		unsynced := j.appenders[j.half]
		j.half, j.usedBytes = 1-j.half, 0
		j.appenders[j.half] = map[*appender]struct{}{}
		j.syncs.Go(func() {
			for a := range unsynced {
				j.syncErr = cmp.Or(j.syncErr, a.syncDataFile())
			}
		})
	}
	for _, queued := range batch {
		j.appenders[j.half][queued.source] = struct{}{}
	}
	if err := j.file.WriteAt(int64(j.half)*j.halfBytes+j.usedBytes, pieces...); err != nil {
		return err
	}
	j.usedBytes += length
	return j.file.Sync()
}
