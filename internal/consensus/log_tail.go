package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A write-ahead log that Pebble has closed ends in a trailer.
const (
	walTrailerPrefix = "\x00\x00\x00\x00\x00\x00\x05" // followed by the log number plus 1
	walTrailerSize   = len(walTrailerPrefix) + 4
	// The rest of a block of walBlockSize is zeroed if it is shorter than a chunk's header.
	walBlockSize, walChunkHeaderSize = 32 << 10, 19
)

// UnreadTail is the end of a write-ahead log at which Pebble's replay stops without an error, and without a trailer.
// A kill, corruption and truncation can all leave the same bytes.
type UnreadTail struct {
	Path string
	// Offset is the end of the last intact record.
	Offset int
}

func (t *UnreadTail) Error() string {
	return fmt.Sprintf("%s has no valid end at offset %d, because the member was killed, or the file is truncated or corrupt", t.Path, t.Offset)
}

// findUnreadTail returns the first unread tail among the database's write-ahead logs, or nil.
func findUnreadTail(databaseDirectory string) (*UnreadTail, error) {
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: databaseDirectory})
	if err != nil {
		return nil, err
	}
	if len(logs) == 0 {
		return &UnreadTail{Path: filepath.Join(databaseDirectory, "*.log")}, nil
	}
	for _, log := range logs {
		_, path := log.SegmentLocation(0)
		offset, replayErr := findReplayEnd(log)
		content, err := os.ReadFile(path)
		if err = errors.Join(replayErr, err); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		if closed, isTrailer := parseTrailer(skipPadding(content, offset)); !isTrailer || closed != uint32(log.Num) {
			return &UnreadTail{Path: path, Offset: offset}, nil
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

// skipPadding returns content from offset, or from the next block if only padding precedes that.
func skipPadding(content []byte, offset int) []byte {
	if padding := walBlockSize - offset%walBlockSize; padding < walChunkHeaderSize && bytes.HasPrefix(content[offset:], make([]byte, padding)) {
		offset += padding
	}
	return content[offset:]
}

func parseTrailer(data []byte) (logNumber uint32, isValid bool) {
	if len(data) < walTrailerSize || !bytes.HasPrefix(data, []byte(walTrailerPrefix)) {
		return 0, false
	}
	return binary.LittleEndian.Uint32(data[7:]) - 1, true
}
