package main

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
)

// content describes an uploaded body. Its bytes are a function of Seed, so a record need not hold them.
type content struct {
	Seed      uint64 `json:"seed"`
	Size      int64  `json:"size"`
	MediaType string `json:"media_type,omitempty"`
}

// ReadAt fills buffer from an unbounded SplitMix64 stream.
func (c content) ReadAt(buffer []byte, offset int64) (int, error) {
	var word [8]byte
	for filled := 0; filled < len(buffer); {
		position := offset + int64(filled)
		value := c.Seed + uint64(position/8+1)*0x9e3779b97f4a7c15
		value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
		value = (value ^ value>>27) * 0x94d049bb133111eb
		value ^= value >> 31
		if position%8 == 0 && len(buffer)-filled >= 8 {
			binary.LittleEndian.PutUint64(buffer[filled:], value)
			filled += 8
			continue
		}
		binary.LittleEndian.PutUint64(word[:], value)
		filled += copy(buffer[filled:], word[position%8:])
	}
	return len(buffer), nil
}

func (c content) openRange(offset, length int64) io.Reader {
	return io.NewSectionReader(c, offset, length)
}

// computeETag follows docs/api.md: the CRC32C and the size in hexadecimal.
func (c content) computeETag() string {
	checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, _ = io.Copy(checksum, c.openRange(0, c.Size))
	return fmt.Sprintf(`"%08x-%x"`, checksum.Sum32(), c.Size)
}

// computeDigest returns the truncated SHA-256 and the length of what reader yields before it ends or fails.
func computeDigest(reader io.Reader) (string, int64, error) {
	hash := sha256.New()
	length, err := io.Copy(hash, reader)
	return hex.EncodeToString(hash.Sum(nil)[:12]), length, err
}

func (c content) computeRangeDigest(offset, length int64) string {
	digest, _, _ := computeDigest(c.openRange(offset, length))
	return digest
}
