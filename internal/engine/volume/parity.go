package volume

import (
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// ParityBlockSize is the number of parity bytes under one checksum. The last block may be shorter.
//
// The trailer after a parity fragment's record area holds the CRC32C of each block, and then each data fragment's
// index after its length, as 4-byte little-endian integers. Neither part is read at mount: only background work
// needs the checksums, and only degraded reads need the indexes.
const ParityBlockSize = 64 << 10

// StripeIndexes holds the indexes of a stripe's data fragments.
type StripeIndexes = [cluster.DataFragments]*index.Index

func (s superblock) getChecksumTableBytes() int64 {
	return roundUp(s.areaBytes, ParityBlockSize) / ParityBlockSize * checksumSize
}

// LoadStripeIndexes returns the indexes that a parity fragment carries. The first call reads them from the disk.
func (sh *Shard) LoadStripeIndexes() (StripeIndexes, error) {
	if loaded := sh.stripeIndexes.Load(); loaded != nil {
		return *loaded, nil
	}
	indexes, err := sh.readStripeIndexes()
	if err == nil {
		sh.stripeIndexes.Store(&indexes)
	}
	return indexes, err
}

func (sh *Shard) readStripeIndexes() (indexes StripeIndexes, _ error) {
	if !sh.super.isParity() {
		return indexes, fmt.Errorf("copy %s is not a parity fragment", sh.getName())
	}
	tableBytes := sh.super.getChecksumTableBytes()
	stored, err := sh.readUncached(areaOffset+sh.super.areaBytes+tableBytes, int(sh.super.trailerBytes-tableBytes), transferUnpaced)
	if err != nil {
		return indexes, err
	}
	defer stored.Release()
	return sh.parseStripeIndexes(stored.Bytes)
}

func (sh *Shard) parseStripeIndexes(stored []byte) (indexes StripeIndexes, err error) {
	rest := append([]byte(nil), stored...) // the indexes alias it
	for fragment := range indexes {
		if len(rest) < 4 || int(endian.Uint32(rest)) > len(rest)-4 {
			return indexes, fmt.Errorf("%w: trailer of %s ends within index %d", ErrCorrupt, sh.getName(), fragment)
		}
		end := 4 + int(endian.Uint32(rest))
		if indexes[fragment], err = parseIndex(rest[4:end]); err != nil {
			return indexes, fmt.Errorf("index %d in the trailer of %s: %w", fragment, sh.getName(), err)
		}
		rest = rest[end:]
	}
	return indexes, nil
}

func appendStripeIndexes(trailer []byte, indexes []*index.Index) []byte {
	for _, x := range indexes {
		trailer = x.AppendTo(endian.AppendUint32(trailer, uint32(x.GetEncodedSize())))
	}
	return trailer
}

// readBlockChecksums returns the part of the checksum table for the blocks that start within a block-aligned range.
func (sh *Shard) readBlockChecksums(offset, length int64) (buffer.Ref, error) {
	firstBlock, blockCount := offset/ParityBlockSize, roundUp(length, ParityBlockSize)/ParityBlockSize
	return sh.readUncached(areaOffset+sh.super.areaBytes+firstBlock*checksumSize, int(blockCount*checksumSize), transferUnpaced)
}

// findBadBlocks returns the extents of the blocks of data, which starts at offset, that differ from their checksums.
func findBadBlocks(offset int64, data, checksums []byte) (badBlocks []index.Extent) {
	for start := 0; start < len(data); start += ParityBlockSize {
		block := data[start:min(start+ParityBlockSize, len(data))]
		if needle.UpdateChecksum(0, block) != endian.Uint32(checksums[start/ParityBlockSize*checksumSize:]) {
			badBlocks = append(badBlocks, index.Extent{Offset: offset + int64(start), Length: int64(len(block))})
		}
	}
	return badBlocks
}

// checkParity verifies whole blocks that start at offset.
func (sh *Shard) checkParity(offset int64, data []byte) error {
	checksums, err := sh.readBlockChecksums(offset, int64(len(data)))
	if err != nil {
		return err
	}
	defer checksums.Release()
	if badBlocks := findBadBlocks(offset, data, checksums.Bytes); len(badBlocks) > 0 {
		return fmt.Errorf("%w: parity of %s has a checksum mismatch at offset %d", ErrCorrupt, sh.getName(), badBlocks[0].Offset)
	}
	return nil
}

func (sh *Shard) readVerifiedParity(offset int64, length int, pace boundPacer) (buffer.Ref, error) {
	start := offset / ParityBlockSize * ParityBlockSize
	end := min(roundUp(offset+int64(length), ParityBlockSize), sh.super.areaBytes)
	blocks, err := sh.readUncached(areaOffset+start, int(end-start), pace)
	if err != nil {
		return buffer.Ref{}, err
	}
	return releaseOnError(blocks.Slice(int(offset-start), int(offset-start)+length), sh.checkParity(start, blocks.Bytes))
}
