package history

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"io"
)

// Content describes an object's bytes, which are the AES-CTR key stream of Seed.
type Content struct {
	Seed uint64 `json:"seed"`
	Size int64  `json:"size"`
	// TTLSeconds is zero for a permanent object.
	TTLSeconds int64 `json:"ttl,omitempty"`
	// MediaType, if set, replaces the type that Seed selects.
	MediaType string `json:"media_type,omitempty"`
	// ExpectsContinue makes the upload wait for 100 Continue.
	ExpectsContinue bool `json:"expects_continue,omitempty"`
}

// NoMediaType is the MediaType of an upload without a Content-Type header.
const NoMediaType = "none"

var contentTypes = [...]string{"image/jpeg", "video/mp4", "image/webp", "application/x-history; variant=1"}

// GetType returns the Content-Type with which the object is uploaded.
func (c Content) GetType() string {
	if c.MediaType == NoMediaType {
		return ""
	}
	return cmp.Or(c.MediaType, contentTypes[c.Seed%uint64(len(contentTypes))])
}

// isEquivalent reports whether a gateway takes other for a repeat of c. Different seeds can give a short object the same bytes.
func (c Content) isEquivalent(other Content) bool {
	prefixLength := min(c.Size, aes.BlockSize)
	return c.Size == other.Size && c.TTLSeconds == other.TTLSeconds && c.GetType() == other.GetType() &&
		c.computeDigest(0, prefixLength) == other.computeDigest(0, prefixLength)
}

// NewReader returns length bytes of the content from offset.
func (c Content) NewReader(offset, length int64) io.Reader {
	var key, counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(key[:], c.Seed)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	block, _ := aes.NewCipher(key[:]) // fails only for a wrong key size
	stream := cipher.NewCTR(block, counter[:])
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	return io.LimitReader(cipher.StreamReader{S: stream, R: zeroReader{}}, length)
}

func (c Content) computeDigest(offset, length int64) uint64 {
	digest, _, _ := computeDigest(c.NewReader(offset, length)) // the reader cannot fail
	return digest
}

func (c Content) computeChecksum() uint32 {
	checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, _ = io.Copy(checksum, c.NewReader(0, c.Size)) // neither side can fail
	return checksum.Sum32()
}

// computeDigest uses SHA-256, so that it cannot share a weakness with the store's CRC32C.
func computeDigest(reader io.Reader) (digest uint64, byteCount int64, err error) {
	hash := sha256.New()
	byteCount, err = io.Copy(hash, reader)
	return binary.BigEndian.Uint64(hash.Sum(nil)), byteCount, err
}

type zeroReader struct{}

func (zeroReader) Read(destination []byte) (int, error) {
	clear(destination)
	return len(destination), nil
}
