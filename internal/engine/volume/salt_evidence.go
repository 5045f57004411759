package volume

import (
	"bytes"
	"slices"

	"github.com/mipic/haystore/internal/sys/vfs"
)

const superblockSaltOffset = 24

// damagedSuperblocks has the unverified copies of a shard's superblock, of superblockSize bytes each.
type damagedSuperblocks [][]byte

// readDamagedSuperblocks returns the copies in the data file and the index file that can be read.
func (sh *Shard) readDamagedSuperblocks() (copies damagedSuperblocks) {
	if block, err := sh.readUncached(0, superblockSize, transferUnpaced); err == nil {
		copies = append(copies, bytes.Clone(block.Bytes))
		block.Release()
	}
	if encoded, _ := vfs.ReadFile(sh.disk.fileSystem, sh.disk.getPath(sh.getName(), IndexSuffix)); len(encoded) >= indexFileHeaderSize {
		copies = append(copies, bytes.Clone(encoded[indexFileHeaderSize-superblockSize:indexFileHeaderSize]))
	}
	return copies
}

// confirmsSalt reports whether a copy has salt in its field, or would verify with it.
func (d damagedSuperblocks) confirmsSalt(salt uint32) bool {
	return slices.ContainsFunc(d, func(encoded []byte) bool {
		patched := bytes.Clone(encoded)
		endian.PutUint32(patched[superblockSaltOffset:], salt)
		_, err := parseSuperblock(patched)
		// An uploader could forge a record for the field of an erased block.
		isErased := salt == 0 || ^salt == 0
		return err == nil || !isErased && bytes.Equal(patched, encoded)
	})
}
