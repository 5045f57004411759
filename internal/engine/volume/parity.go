package volume

import (
	"fmt"
	"slices"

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
type StripeIndexes = []*index.Index

func (s superblock) getChecksumTableBytes() int64 {
	return roundUp(s.areaBytes, ParityBlockSize) / ParityBlockSize * checksumSize
}

// LoadStripeIndexes returns the indexes that a parity fragment carries. The first call reads them from the disk.
// The result is read-only.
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
	indexes = make(StripeIndexes, sh.super.info.Stripe.GetWidth())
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

// checksumReadAheadCount checksums take 4 KiB and cover 64 MiB, so a repair seeks to the trailer once for that many bytes.
const checksumReadAheadCount = 1024

// checksumRange is a part of the checksum table.
type checksumRange struct {
	// contents is the shard's when the range was read. A purge replaces it.
	contents   *contents
	firstBlock int64
	checksums  []byte
}

// readChecksums reads those of blockCount blocks that exist from the disk.
func (sh *Shard) readChecksums(firstBlock, blockCount int64) (*checksumRange, error) {
	current, start := sh.contents.Load(), firstBlock*checksumSize
	stored, err := sh.readUncached(areaOffset+sh.super.areaBytes+start, int(min(blockCount*checksumSize, sh.super.getChecksumTableBytes()-start)), transferUnpaced)
	if err != nil {
		return nil, err
	}
	defer stored.Release()
	return &checksumRange{current, firstBlock, slices.Clone(stored.Bytes)}, nil
}

func countParityBlocks(data []byte) int64 {
	return roundUp(int64(len(data)), ParityBlockSize) / ParityBlockSize
}

// verifyBlocks returns an error unless r has the checksum of each block of data, which starts at offset.
func (r *checksumRange) verifyBlocks(offset int64, data []byte) error {
	for block := range slices.Chunk(data, ParityBlockSize) {
		position := (offset/ParityBlockSize - r.firstBlock) * checksumSize
		if position < 0 || position >= int64(len(r.checksums)) || needle.UpdateChecksum(0, block) != endian.Uint32(r.checksums[position:]) {
			return fmt.Errorf("%w: parity has a checksum mismatch at offset %d", ErrCorrupt, offset)
		}
		offset += ParityBlockSize
	}
	return nil
}

// checkParity verifies whole blocks that start at offset against the checksums on the disk, and keeps those that follow.
func (sh *Shard) checkParity(offset int64, data []byte) error {
	stored, err := sh.readChecksums(offset/ParityBlockSize, max(countParityBlocks(data), checksumReadAheadCount))
	if err != nil {
		return err
	}
	if stored.contents.intent == nil { // otherwise the checksums are changing
		sh.recentChecksums.Store(stored)
	}
	if err := stored.verifyBlocks(offset, data); err != nil {
		return fmt.Errorf("%s: %w", sh.getName(), err)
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
	if recent := sh.recentChecksums.Load(); recent == nil || recent.contents != sh.contents.Load() || recent.verifyBlocks(start, blocks.Bytes) != nil {
		err = sh.checkParity(start, blocks.Bytes)
	}
	return releaseOnError(blocks.Slice(int(offset-start), int(offset-start)+length), err)
}
