package jobs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/store"
)

// scrubCursor is the last copy that continuous scrubbing verified on a disk. Copies are taken in order of ID.
// It is stored in the disk's root directory, with little-endian integers:
//
//	offset size
//	  0     3   magic "HSC"
//	  3     1   format version (1)
//	  4     8   copy ID
//	 12     8   size of the copy in bytes
//	 20     8   when its verification began, Unix milliseconds
//	 28     4   CRC32C of bytes 0 to 27
//
// An unreadable cursor only restarts the pass.
type scrubCursor struct {
	copy      cluster.CopyID
	sizeBytes int64
	startedAt time.Time
}

const (
	scrubCursorFile    = store.ScrubCursorFileName
	scrubCursorMagic   = "HSC"
	scrubCursorVersion = 1
	scrubCursorSize    = 32
)

func (c scrubCursor) encode() []byte {
	encoded := append([]byte(scrubCursorMagic), scrubCursorVersion)
	for _, field := range []uint64{uint64(c.copy), uint64(c.sizeBytes), uint64(c.startedAt.UnixMilli())} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return binary.LittleEndian.AppendUint32(encoded, needle.UpdateChecksum(0, encoded))
}

func parseScrubCursor(encoded []byte) (scrubCursor, error) {
	endian := binary.LittleEndian
	if len(encoded) != scrubCursorSize || string(encoded[:3]) != scrubCursorMagic ||
		needle.UpdateChecksum(0, encoded[:28]) != endian.Uint32(encoded[28:]) {
		return scrubCursor{}, errors.New("scrub cursor has a wrong size, magic or checksum")
	}
	if encoded[3] != scrubCursorVersion {
		return scrubCursor{}, fmt.Errorf("scrub cursor has format version %d, this build reads version %d", encoded[3], scrubCursorVersion)
	}
	return scrubCursor{
		copy:      cluster.CopyID(endian.Uint64(encoded[4:])),
		sizeBytes: int64(endian.Uint64(encoded[12:])),
		startedAt: time.UnixMilli(int64(endian.Uint64(encoded[20:]))),
	}, nil
}

// computeDelay returns how long to wait before the next copy, so that a disk that holds totalBytes takes one period.
// The wall clock only spaces the work: after a jump in either direction the next copy is due at once.
func (c scrubCursor) computeDelay(now time.Time, period time.Duration, totalBytes int64) time.Duration {
	elapsed := now.Sub(c.startedAt)
	if elapsed < 0 {
		return 0
	}
	share := min(float64(c.sizeBytes)/float64(max(totalBytes, 1)), 1)
	return max(time.Duration(share*float64(period))-elapsed, 0)
}
