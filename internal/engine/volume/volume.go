package volume

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

var (
	// ErrCorrupt is wrapped by every error that reports bytes which are missing or fail verification.
	ErrCorrupt = needle.ErrCorrupt
	// ErrUnknownVersion reports an intact file in a format that this build cannot read. The file is left alone.
	ErrUnknownVersion = index.ErrUnknownVersion
	// ErrWouldBlock reports that TryReadNeedle would have to wait for the disk.
	ErrWouldBlock = vfs.ErrWouldBlock
	// ErrNotCovered reports a sequence number outside the shard, or a request for needles from a parity fragment.
	ErrNotCovered = errors.New("copy does not cover the needle")
	// ErrDropped reports a needle that compaction left out of the shard.
	ErrDropped = errors.New("needle was dropped by compaction")
	// ErrOutOfRange reports an offset or length that does not fit the record or the record area.
	ErrOutOfRange = errors.New("byte range is out of bounds")
	// ErrClosed reports a shard after Close or Remove, or a builder after Commit or Abort.
	ErrClosed = errors.New("copy is closed")
	// ErrAppendsEnded reports an append to a shard that will never take another.
	ErrAppendsEnded = errors.New("copy takes no more appends")
	// ErrCannotPatch reports valid bytes that do not fit the shard, which must therefore be rebuilt.
	ErrCannotPatch = errors.New("copy cannot be repaired in place")
)

// backgroundTransferBytes is how much a scan or a Builder transfers at once. On a hard disk, a seek
// before so long a transfer costs about an eighth of its time. It is a multiple of ParityBlockSize.
const backgroundTransferBytes = 6 << 20

// Pacer schedules a background access to length bytes. It calls transfer for consecutive ranges that start
// at multiples of vfs.DirectAlignment, and returns the first error. Nil transfers everything at once.
type Pacer func(ctx context.Context, access iosched.Access, length int, transfer func(start, end int) error) error

// boundPacer is a Pacer together with its context.
type boundPacer func(access iosched.Access, length int, transfer func(start, end int) error) error

func transferUnpaced(_ iosched.Access, length int, transfer func(start, end int) error) error {
	return transfer(0, length)
}

func (p Pacer) bindContext(ctx context.Context) boundPacer {
	return func(access iosched.Access, length int, transfer func(start, end int) error) error {
		if err := ctx.Err(); err != nil || length == 0 {
			return err
		}
		if p == nil {
			return transferUnpaced(access, length, transfer)
		}
		return p(ctx, access, length, transfer)
	}
}

// runOperation paces one small operation.
func (p boundPacer) runOperation(access iosched.Access, operation func() error) error {
	return p(access, 1, func(int, int) error { return operation() })
}

// writeScattered writes data through the page cache to the disk, so that a later sync has nothing left to write.
func (p boundPacer) writeScattered(file vfs.File, offset int64, data []byte) error {
	return p(iosched.ScatteredWriteAccess, len(data), func(start, end int) error {
		if err := file.WriteAt(offset+int64(start), data[start:end]); err != nil {
			return err
		}
		return file.WriteBack()
	})
}

func roundUp(value, multiple int64) int64 { return (value + multiple - 1) / multiple * multiple }
