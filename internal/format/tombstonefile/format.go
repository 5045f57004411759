package tombstonefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
)

const (
	// Name is the file's name in a disk's directory.
	Name = "tombstones"
	// MaxEmptiedCount bounds Contents.Emptied, which keeps the latest.
	MaxEmptiedCount = 1024

	headerPrefix    = "haystore tombstones 1 "
	frameHeaderSize = 8
	cursorSize      = 12
	entryHeaderSize = 13
)

var endian = binary.LittleEndian

// ErrTorn reports that the file ends inside a frame, as it may after a crash and during a write.
var ErrTorn = errors.New("file ends inside a frame")

// State is what a frame says about a volume.
type State uint8

// The states.
const (
	// Incomplete volumes may lack tombstones of any age.
	Incomplete State = iota
	// Complete volumes have every tombstone up to the cursor of this frame, and of each later one.
	Complete
	// Removed volumes have left the disk, and their tombstones are forgotten.
	Removed
	// Emptied volumes have left the disk because all their needles are deleted. The entry has all their tombstones.
	Emptied
)

// Entry sets a volume's state and adds to its tombstones.
type Entry struct {
	Volume cluster.VolumeID
	State  State
	// Tombstones may be nil in a frame that is to be written.
	Tombstones *roaring.Bitmap
}

// Frame is one atomic change.
type Frame struct {
	// Cursor is a position in the directory of the disk's site.
	Cursor  metadata.Cursor
	Entries []Entry
}

// Contents is the result of a sequence of frames.
type Contents struct {
	Cluster string
	Cursor  metadata.Cursor
	// Volumes has those that are Complete or Incomplete.
	Volumes map[cluster.VolumeID]Entry
	Emptied []Entry

	// checksum is that of the last frame, or of the header.
	checksum uint32
}

// AppendEmptied adds entry to a list of at most MaxEmptiedCount, in place of an earlier one for its volume.
func AppendEmptied(emptied []Entry, entry Entry) []Entry {
	emptied = slices.DeleteFunc(emptied, func(earlier Entry) bool { return earlier.Volume == entry.Volume })
	return append(emptied[max(len(emptied)+1-MaxEmptiedCount, 0):], entry)
}

func encodeHeader(clusterID string) (_ []byte, checksum uint32) {
	header := []byte(headerPrefix + clusterID + "\n")
	return header, needle.UpdateChecksum(0, header)
}

func appendFrame(output []byte, frame Frame, previousChecksum uint32) (_ []byte, checksum uint32) {
	start := len(output)
	output = append(output, make([]byte, frameHeaderSize)...)
	output = endian.AppendUint64(endian.AppendUint32(output, uint32(frame.Cursor.Incarnation)), frame.Cursor.Version)
	for _, entry := range frame.Entries {
		var bitmap []byte
		if entry.Tombstones != nil && !entry.Tombstones.IsEmpty() {
			bitmap = metadata.EncodeBitmap(entry.Tombstones.Clone())
		}
		output = append(endian.AppendUint64(output, uint64(entry.Volume)), byte(entry.State))
		output = append(endian.AppendUint32(output, uint32(len(bitmap))), bitmap...)
	}
	body := output[start+frameHeaderSize:]
	checksum = needle.UpdateChecksum(previousChecksum, body)
	endian.PutUint32(output[start:], uint32(len(body)))
	endian.PutUint32(output[start+4:], checksum)
	return output, checksum
}

// Parse returns the result of the frames that precede the first invalid one. It is usable even if the error is not nil.
func Parse(encoded []byte) (Contents, error) {
	contents := Contents{Volumes: map[cluster.VolumeID]Entry{}}
	line, rest, hasLine := bytes.Cut(encoded, []byte("\n"))
	clusterID, hasPrefix := bytes.CutPrefix(line, []byte(headerPrefix))
	if !hasLine || !hasPrefix {
		return contents, fmt.Errorf("file does not start with %q: it is damaged or of another version", headerPrefix)
	}
	contents.Cluster = string(clusterID)
	_, contents.checksum = encodeHeader(contents.Cluster)
	for len(rest) > 0 {
		length, err := contents.applyFrame(rest)
		if err != nil {
			return contents, fmt.Errorf("offset %d: %w", len(encoded)-len(rest), err)
		}
		rest = rest[length:]
	}
	return contents, nil
}

// applyFrame applies the frame at the start of encoded and returns its length. After an error it has changed nothing.
func (c *Contents) applyFrame(encoded []byte) (length int, _ error) {
	if len(encoded) < frameHeaderSize {
		return 0, ErrTorn
	}
	if int(endian.Uint32(encoded)) > len(encoded)-frameHeaderSize {
		return 0, c.classifyOverlongFrame(encoded)
	}
	body := encoded[frameHeaderSize:][:endian.Uint32(encoded)]
	checksum := needle.UpdateChecksum(c.checksum, body)
	if expected := endian.Uint32(encoded[4:]); checksum != expected {
		return 0, fmt.Errorf("frame has checksum %08x, expected %08x", checksum, expected)
	}
	frame, err := parseFrameBody(body)
	if err != nil {
		return 0, fmt.Errorf("parse frame: %w", err)
	}
	c.Cursor, c.checksum = frame.Cursor, checksum
	for _, entry := range frame.Entries {
		if entry.State >= Removed {
			delete(c.Volumes, entry.Volume)
			if entry.State == Emptied {
				c.Emptied = AppendEmptied(c.Emptied, entry)
			}
			continue
		}
		if earlier, exists := c.Volumes[entry.Volume]; exists {
			earlier.Tombstones.Or(entry.Tombstones)
			entry.Tombstones = earlier.Tombstones
		}
		c.Volumes[entry.Volume] = entry
	}
	return frameHeaderSize + len(body), nil
}

// classifyOverlongFrame returns ErrTorn, unless a valid body with the frame's checksum shows that its length is damaged.
func (c *Contents) classifyOverlongFrame(encoded []byte) error {
	rest, checksum := encoded[frameHeaderSize:], c.checksum
	for length := 1; length <= len(rest); length++ {
		if checksum = needle.UpdateChecksum(checksum, rest[length-1:length]); checksum != endian.Uint32(encoded[4:]) {
			continue
		}
		if _, err := parseFrameBody(rest[:length]); err == nil {
			return fmt.Errorf("frame has length %d, expected %d", endian.Uint32(encoded), length)
		}
	}
	return ErrTorn
}

func parseFrameBody(body []byte) (frame Frame, err error) {
	if len(body) < cursorSize {
		return frame, io.ErrUnexpectedEOF
	}
	frame.Cursor = metadata.Cursor{Incarnation: cluster.Incarnation(endian.Uint32(body)), Version: endian.Uint64(body[4:])}
	for body = body[cursorSize:]; len(body) > 0; {
		if len(body) < entryHeaderSize || int(endian.Uint32(body[9:])) > len(body)-entryHeaderSize {
			return frame, io.ErrUnexpectedEOF
		}
		entry := Entry{Volume: cluster.VolumeID(endian.Uint64(body)), State: State(body[8])}
		if entry.State > Emptied {
			return frame, fmt.Errorf("volume %s has the unknown state %d", entry.Volume, entry.State)
		}
		bitmap := body[entryHeaderSize:][:endian.Uint32(body[9:])]
		if entry.Tombstones, err = metadata.DecodeBitmap(bitmap); err != nil {
			return frame, fmt.Errorf("volume %s: %w", entry.Volume, err)
		}
		frame.Entries, body = append(frame.Entries, entry), body[entryHeaderSize+len(bitmap):]
	}
	return frame, nil
}
