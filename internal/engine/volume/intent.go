package volume

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// intentBlockSize is the unit that a power loss may tear.
const intentBlockSize = vfs.DirectAlignment

var zeroBlock [intentBlockSize]byte

// purgeIntent is a redo record in the index file. Writing its blocks, any number of times, takes the data file to the
// state in which purged are blank records. No block has a byte of those needles.
type purgeIntent struct {
	purged *roaring.Bitmap
	// blocks is ascending. Each is whole, so that the redo also restores the neighbours of a torn write.
	blocks []Patch
}

// Patch is the new content of a range.
type Patch struct {
	Offset int64
	Data   []byte
}

// blockEditor turns patches of the data file into whole blocks.
type blockEditor struct {
	shard  *Shard
	pace   boundPacer
	blocks map[int64][]byte
}

// addPatch takes an offset in the record area. The blocks may alias data.
func (e blockEditor) addPatch(offset int64, data []byte) error {
	for offset += areaOffset; len(data) > 0; {
		start := roundDown(offset, intentBlockSize)
		length := int(min(intentBlockSize, e.shard.GetState().SizeBytes-start))
		switch {
		case offset == start && len(data) >= length:
			e.blocks[start] = data[:length]
		case e.blocks[start] == nil:
			stored, err := e.shard.readUncached(start, length, e.pace)
			if err != nil {
				return err
			}
			e.blocks[start] = slices.Clone(stored.Bytes)
			stored.Release()
		}
		count := copy(e.blocks[start][offset-start:], data)
		offset, data = offset+int64(count), data[count:]
	}
	return nil
}

func (e blockEditor) listBlocks() (blocks []Patch) {
	for _, offset := range slices.Sorted(maps.Keys(e.blocks)) {
		blocks = append(blocks, Patch{Offset: offset, Data: e.blocks[offset]})
	}
	return blocks
}

// writeBlocks writes each run of consecutive blocks as one transfer.
func (i *purgeIntent) writeBlocks(file vfs.File, pace boundPacer) error {
	for blocks := i.blocks; len(blocks) > 0; {
		offset, run := blocks[0].Offset, []byte(nil)
		for ; len(blocks) > 0 && blocks[0].Offset == offset+int64(len(run)); blocks = blocks[1:] {
			run = append(run, blocks[0].Data...)
		}
		if err := pace.writeScattered(file, offset, run); err != nil {
			return err
		}
	}
	return nil
}

func appendSection(encoded, section []byte) []byte {
	return append(endian.AppendUint32(encoded, uint32(len(section))), section...)
}

func cutSection(encoded []byte) (section, rest []byte, _ error) {
	if len(encoded) < 4 || int(endian.Uint32(encoded)) > len(encoded)-4 {
		return nil, nil, fmt.Errorf("%w: index file ends within a section", ErrCorrupt)
	}
	end := 4 + int(endian.Uint32(encoded))
	return encoded[4:end], encoded[end:], nil
}

func cutBitmap(encoded []byte) (bitmap *roaring.Bitmap, rest []byte, _ error) {
	section, rest, err := cutSection(encoded)
	if err != nil {
		return nil, nil, err
	}
	if bitmap, err = metadata.DecodeBitmap(slices.Clone(section)); err != nil {
		return nil, nil, fmt.Errorf("%w: purged needles in the index file: %w", ErrCorrupt, err)
	}
	return bitmap, rest, nil
}

// appendPurgeState encodes two sections: the purged needles, and the intent. That is empty, or a section with its needles, and for
// each block the file offset (8), the length (2) and a section with the bytes before its trailing zeros.
func (c *contents) appendPurgeState(encoded []byte) []byte {
	var intent []byte
	if c.intent != nil {
		intent = appendSection(nil, metadata.EncodeBitmap(c.intent.purged.Clone()))
		for _, block := range c.intent.blocks {
			intent = endian.AppendUint16(endian.AppendUint64(intent, uint64(block.Offset)), uint16(len(block.Data)))
			intent = appendSection(intent, bytes.TrimRight(block.Data, "\x00"))
		}
	}
	return appendSection(appendSection(encoded, metadata.EncodeBitmap(c.listPurged().Clone())), intent)
}

func (c *contents) cutPurgeState(encoded []byte) (rest []byte, _ error) {
	purged, rest, err := cutBitmap(encoded)
	if err != nil {
		return nil, err
	}
	c.setPurged(purged)
	intent, rest, err := cutSection(rest)
	if len(intent) == 0 {
		return rest, err
	}
	c.intent = &purgeIntent{}
	c.intent.purged, intent, err = cutBitmap(intent)
	for err == nil && len(intent) > 0 {
		const blockHeaderSize = 8 + 2
		header, data := intent, []byte(nil)
		if data, intent, err = cutSection(intent[min(blockHeaderSize, len(intent)):]); err != nil {
			break
		}
		offset, length := endian.Uint64(header), int(endian.Uint16(header[8:]))
		if offset < areaOffset || offset > maxFileBytes || length < len(data) || length > intentBlockSize {
			return nil, fmt.Errorf("%w: intent has %d of the %d bytes at offset %d", ErrCorrupt, len(data), length, offset)
		}
		c.intent.blocks = append(c.intent.blocks, Patch{Offset: int64(offset), Data: slices.Concat(data, zeroBlock[len(data):length])})
	}
	return slices.Clone(rest), err // the index aliases rest, and must not keep the intent in memory
}
