package restorelog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/mipic/haystore/internal/format/needle"
)

// checksumSuffixLength is the length of the result of formatChecksumSuffix.
const checksumSuffixLength = len(`,"crc":"00000000"}`)

// formatChecksumSuffix returns the last field and the closing brace of a line that starts with fields.
func formatChecksumSuffix(fields []byte) []byte {
	return fmt.Appendf(nil, `,"crc":"%08x"}`, needle.UpdateChecksum(0, fields))
}

func appendEntry(lines []byte, entry Entry) []byte {
	encoded, _ := json.Marshal(entry) // cannot fail for this type
	fields := bytes.TrimSuffix(encoded, []byte("}"))
	return fmt.Appendf(lines, "%s%s\n", fields, formatChecksumSuffix(fields))
}

// decodeEntry returns the zero entry for a line that is corrupt, or that a torn write has truncated.
func decodeEntry(line []byte) (entry Entry, isCorrupt bool) {
	line = bytes.TrimRight(line, "\x00\n") // after a power loss, unwritten bytes can read as zeros
	fields := line[:max(len(line)-checksumSuffixLength, 0)]
	decoder := json.NewDecoder(bytes.NewReader(line))
	if !bytes.HasSuffix(line, formatChecksumSuffix(fields)) {
		decoder.DisallowUnknownFields() // accepts only the lines of older builds, which have no "crc"
	}
	err := decoder.Decode(&entry)
	if err == nil && decoder.InputOffset() == int64(len(line)) {
		return entry, false
	}
	isTruncated := len(line) == 0 || errors.Is(err, io.ErrUnexpectedEOF) && bytes.Count(line, []byte("{")) > bytes.Count(line, []byte("}"))
	return Entry{}, !isTruncated
}
