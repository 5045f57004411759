package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"os"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble's write-ahead log consists of blocks of chunks. A chunk's header has a checksum (4 bytes), the payload's
// length (2), a type (1), the log number (4) and the synced offset (8). A closed log ends in a trailer.
const (
	walBlockSize       = 32 << 10
	walChunkHeaderSize = 19
	walTrailerPrefix   = "\x00\x00\x00\x00\x00\x00\x05" // followed by the log number plus 1
	walTrailerSize     = len(walTrailerPrefix) + 4
	sectorSize         = 512
)

// UnreadTail is the end of a write-ahead log that Pebble's replay ignores without an error.
type UnreadTail struct {
	Path string
	// Offset is the end of the last intact record.
	Offset int
	// MayBeRecycled is set if the tail is consistent with the file's earlier content, which any kill leaves there.
	// Otherwise it is corrupt, or a write that a power loss has torn.
	MayBeRecycled bool
}

// findUnreadTail returns the first unread tail among the database's write-ahead logs, or nil.
func findUnreadTail(databaseDirectory string) (*UnreadTail, error) {
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: databaseDirectory})
	if err != nil {
		return nil, err
	}
	for _, log := range logs {
		_, path := log.SegmentLocation(0)
		offset, replayErr := findReplayEnd(log)
		content, err := os.ReadFile(path)
		if err = errors.Join(replayErr, err); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		logNumber := uint32(log.Num)
		if closed, isTrailer := parseTrailer(content[offset:]); offset < len(content) && (!isTrailer || closed != logNumber) {
			return &UnreadTail{Path: path, Offset: offset, MayBeRecycled: isRecycledContent(content, offset, logNumber)}, nil
		}
	}
	return nil, nil
}

// findReplayEnd returns the offset at which Pebble stops reading log.
func findReplayEnd(log wal.LogicalLog) (int, error) {
	reader := log.OpenForRead()
	defer reader.Close()
	for {
		if _, offset, err := reader.NextRecord(); errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return int(offset.Physical), nil
		} else if err != nil {
			return 0, err
		}
	}
}

// isRecycledContent reports whether content has, from offset on, the rest of one overwritten chunk and then an
// earlier log. That rest has lost its checksum, so corruption that is confined to it can go undetected.
func isRecycledContent(content []byte, offset int, logNumber uint32) bool {
	if len(content)-offset < walTrailerSize {
		return true
	}
	if binary.LittleEndian.Uint32(content[offset+7:]) == logNumber {
		return false
	}
	nextBlockOffset := (offset + walBlockSize - 1) / walBlockSize * walBlockSize
	for start := offset; start <= min(nextBlockOffset, len(content)); start++ {
		owner, isValid := parseTrailer(content[start:])
		if !isValid {
			owner, isValid = parseChunk(content[start:])
		}
		if isValid {
			return owner < logNumber && !bytes.Contains(content[offset:start], make([]byte, sectorSize))
		}
	}
	return false
}

func parseTrailer(data []byte) (logNumber uint32, isValid bool) {
	if len(data) < walTrailerSize || !bytes.HasPrefix(data, []byte(walTrailerPrefix)) {
		return 0, false
	}
	return binary.LittleEndian.Uint32(data[7:]) - 1, true
}

func parseChunk(data []byte) (logNumber uint32, isValid bool) {
	if len(data) < walChunkHeaderSize {
		return 0, false
	}
	size := walChunkHeaderSize + int(binary.LittleEndian.Uint16(data[4:]))
	if size > min(len(data), walBlockSize) {
		return 0, false
	}
	const checksumMask = 0xa282ead8 // of LevelDB's format
	checksum := bits.RotateLeft32(crc32.Checksum(data[6:size], crc32.MakeTable(crc32.Castagnoli)), 17) + checksumMask
	return binary.LittleEndian.Uint32(data[7:]), checksum == binary.LittleEndian.Uint32(data)
}
