package flashcache

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// The key table is an array of slots, none of which spans two sectors. A free slot is zero. Integers are little-endian.
//
//	offset size
//	  0     1   format version (1)
//	  1     1   read count at the admission
//	  4     4   sequence number
//	  8     8   volume ID
//	 16     8   serial number of the admission
//	 24     8   offset in the ring
//	 32    16   AES-GCM key of this record alone
//	 48     4   record length
//	 60     4   CRC32C of bytes 0 to 59
const (
	slotSize       = 64
	slotVersion    = 1
	secretSize     = 16
	checksumOffset = slotSize - 4
	noSlot         = -1
)

// keyTable remembers its first failure instead of returning it. Its file may then hold any secret, until removeFile succeeds.
type keyTable struct {
	fileSystem vfs.FS
	path       string
	// file is nil until the first admission.
	file      vfs.File
	slotCount int32
	freeSlots []int32
	serial    uint64
	// unsyncedVolumes has the volumes of the slots that were cleared since the last sync.
	unsyncedVolumes map[cluster.VolumeID]bool
	failure         error
}

func encodeSlot(stored *entry, serial uint64) (slot [slotSize]byte) {
	slot[0], slot[1] = slotVersion, stored.readCount
	binary.LittleEndian.PutUint32(slot[4:], uint32(stored.key.Sequence))
	binary.LittleEndian.PutUint64(slot[8:], uint64(stored.key.Volume))
	binary.LittleEndian.PutUint64(slot[16:], serial)
	binary.LittleEndian.PutUint64(slot[24:], uint64(stored.offset))
	copy(slot[32:], stored.secret[:])
	binary.LittleEndian.PutUint32(slot[48:], uint32(stored.length))
	binary.LittleEndian.PutUint32(slot[checksumOffset:], needle.UpdateChecksum(0, slot[:checksumOffset]))
	return slot
}

// decodeSlot returns nil for a free or damaged slot, or one of another version.
func decodeSlot(slot [slotSize]byte) (_ *entry, serial uint64) {
	decoded := &entry{
		key:       cluster.NeedleKey{Volume: cluster.VolumeID(binary.LittleEndian.Uint64(slot[8:])), Sequence: cluster.Sequence(binary.LittleEndian.Uint32(slot[4:]))},
		readCount: slot[1], offset: int64(binary.LittleEndian.Uint64(slot[24:])),
		secret: [secretSize]byte(slot[32:]), length: int32(binary.LittleEndian.Uint32(slot[48:])),
	}
	serial = binary.LittleEndian.Uint64(slot[16:])
	if encodeSlot(decoded, serial) != slot || decoded.offset < 0 || decoded.length <= 0 || decoded.length > MaxRecordLength {
		return nil, 0
	}
	return decoded, serial
}

// loadEntries returns the newest entry first, and clears the slots that do not decode. Its error is the table's failure.
func (t *keyTable) loadEntries() (entries []*entry, _ error) {
	contents, err := vfs.ReadFile(t.fileSystem, t.path)
	if errors.Is(err, fs.ErrNotExist) { // the previous process may not have synced its removal
		t.failure = t.fileSystem.SyncDirectory(filepath.Dir(t.path))
		return nil, t.failure
	}
	if t.failure = err; err == nil {
		t.file, t.failure = t.fileSystem.Open(t.path, vfs.ReadWrite)
	}
	var serials []uint64
	for encoded := range slices.Chunk(contents, slotSize) {
		var slot [slotSize]byte
		copy(slot[:], encoded)
		decoded, serial := decodeSlot(slot)
		if serials, t.serial = append(serials, serial), max(t.serial, serial); decoded != nil {
			decoded.slot, entries = t.slotCount, append(entries, decoded)
		} else if t.freeSlots = append(t.freeSlots, t.slotCount); slot != [slotSize]byte{} {
			t.writeSlot(t.slotCount, [slotSize]byte{})
		}
		t.slotCount++
	}
	slices.SortFunc(entries, func(left, right *entry) int { return cmp.Compare(serials[right.slot], serials[left.slot]) })
	return entries, t.failure
}

func (t *keyTable) writeSlot(index int32, slot [slotSize]byte) {
	if t.file == nil && t.failure == nil {
		t.file, t.failure = t.fileSystem.Open(t.path, vfs.Create)
	}
	if t.failure == nil {
		t.failure = t.file.WriteAt(int64(index)*slotSize, slot[:])
	}
}

// addSlot reuses the slot that was cleared last, so that the writes follow the ring through the table, and seldom seek.
func (t *keyTable) addSlot(added *entry) {
	if last := len(t.freeSlots) - 1; last >= 0 {
		added.slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		added.slot = t.slotCount
		t.slotCount++
	}
	t.serial++
	t.writeSlot(added.slot, encodeSlot(added, t.serial))
}

func (t *keyTable) clearSlot(removed *entry) {
	if t.unsyncedVolumes == nil {
		t.unsyncedVolumes = map[cluster.VolumeID]bool{}
	}
	t.writeSlot(removed.slot, [slotSize]byte{})
	t.unsyncedVolumes[removed.key.Volume], t.freeSlots, removed.slot = true, append(t.freeSlots, removed.slot), noSlot
}

// needsSync reports whether a power loss could bring back a secret of the volume.
func (t *keyTable) needsSync(volume cluster.VolumeID) bool {
	return t.failure != nil || t.unsyncedVolumes[volume]
}

func (t *keyTable) syncSlots() {
	if t.file != nil && t.failure == nil {
		t.failure = t.file.Sync()
	}
	clear(t.unsyncedVolumes)
}

func (t *keyTable) closeFile() {
	if t.file != nil {
		_ = t.file.Close() // whatever must be durable has been synced
	}
}

// removeFile durably deletes the table, which can then be filled again.
func (t *keyTable) removeFile() error {
	t.closeFile()
	err := vfs.RemoveIfExists(t.fileSystem, t.path)
	if err == nil {
		err = t.fileSystem.SyncDirectory(filepath.Dir(t.path))
	}
	*t = keyTable{fileSystem: t.fileSystem, path: t.path, failure: err}
	return err
}
