package volume

import (
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// streamBytes is how much Verify reads in one transfer. Consecutive transfers share a block, which costs a hard disk
// a rotation, and any other transfer can take the head away between them. It is a multiple of ParityBlockSize.
const streamBytes = MaxReadBytes

// streamRange reads a range of the record area past the page cache, in one transfer with a small buffer. After each
// piece it lends consume the bytes that are still unused, and their offset. consume returns how many it has used, and
// leaves fewer than maxUnitBytes.
func (sh *Shard) streamRange(extent index.Extent, maxUnitBytes int64, pace boundPacer, consume func(offset int64, data []byte) int) error {
	if extent.Length == 0 {
		consume(extent.Offset, nil)
		return nil
	}
	file, err := sh.openDataFile(vfs.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	firstOffset := roundDown(extent.Offset, vfs.DirectAlignment)
	length := roundUp(extent.End(), vfs.DirectAlignment) - firstOffset
	window := sh.disk.getTransferBuffer(int(min(length, maxUnitBytes+2*iosched.PieceBytes)))
	defer window.Release()
	windowOffset, unusedOffset := firstOffset, extent.Offset
	return pace(iosched.ReadAccess, int(length), func(start, end int) error {
		for ; start < end && !sh.isClosed.Load(); start += iosched.PieceBytes {
			offset, pieceEnd := firstOffset+int64(start), firstOffset+int64(min(start+iosched.PieceBytes, end))
			if pieceEnd-windowOffset > int64(len(window.Bytes)) {
				keptOffset := roundDown(unusedOffset, vfs.DirectAlignment)
				copy(window.Bytes, window.Bytes[keptOffset-windowOffset:offset-windowOffset])
				windowOffset = keptOffset
			}
			dataEnd := min(pieceEnd, extent.End())
			count, err := file.ReadAt(window.Bytes[offset-windowOffset:pieceEnd-windowOffset], areaOffset+offset)
			if err := sh.checkRead(areaOffset+offset+int64(count), offset+int64(count) >= dataEnd, err); err != nil {
				return err
			}
			unusedOffset += int64(consume(unusedOffset, window.Bytes[unusedOffset-windowOffset:dataEnd-windowOffset]))
		}
		if start < end {
			return ErrClosed
		}
		return nil
	})
}

func roundDown(value, multiple int64) int64 { return value / multiple * multiple }
