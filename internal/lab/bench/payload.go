package bench

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
)

// An object's bytes are a window into one pool of random bytes, with a unique tag over the start of every block.
// Sending gathers slices of the pool and verifying compares with them, so neither generates nor copies the bytes.
// The tags make every block unique, which defeats deduplication and exposes a block of another object.
const (
	poolSize  = 8 << 20
	blockSize = 4096
	tagSize   = 8
	// blocksPerWrite keeps a gathered write within IOV_MAX.
	blocksPerWrite = 256
	// compressiblePeriod is prime, so that a shift by any number of sectors below it changes the bytes.
	compressiblePeriod = 251
)

var getPool = sync.OnceValue(func() []byte {
	pool := make([]byte, poolSize+blockSize)
	for offset := 0; offset < len(pool); offset += 8 {
		binary.LittleEndian.PutUint64(pool[offset:], rand.Uint64())
	}
	return pool
})

var getCompressiblePool = sync.OnceValue(func() []byte {
	return bytes.Repeat(getPool()[:compressiblePeriod], len(getPool())/compressiblePeriod+1)
})

// Payload is the content of one object.
type Payload struct {
	Size           int64
	ContentType    string
	key            uint64
	isCompressible bool
	// isScaledClip marks a clip after Config.SizeDivisor.
	isScaledClip bool
}

func newPayload(size int64) Payload {
	payload := Payload{Size: size, ContentType: "image/jpeg", key: rand.Uint64()}
	if payload.IsClip() {
		payload.ContentType = "video/mp4"
	}
	return payload
}

// IsClip reports whether the payload is larger than any image, or was so before scaling.
func (p Payload) IsClip() bool { return p.isScaledClip || p.Size > maxImageSize }

// getBlock returns the two parts of a block, ignoring the object's size. It writes the tag to scratch.
func (p Payload) getBlock(index int64, scratch *[tagSize]byte) [2][]byte {
	binary.LittleEndian.PutUint64(scratch[:], (p.key+uint64(index))*0x9e3779b97f4a7c15)
	start := (p.key + uint64(index)*blockSize) % poolSize
	pool := getPool()
	if p.isCompressible {
		pool = getCompressiblePool()
	}
	return [2][]byte{scratch[:], pool[start+tagSize : start+blockSize]}
}

// gatherScratch is the reusable memory of one gathered write.
type gatherScratch struct {
	tags   [blocksPerWrite][tagSize]byte
	slices [1 + 2*blocksPerWrite][]byte
}

var gatherScratchPool = sync.Pool{New: func() any { return new(gatherScratch) }}

// writeAfter writes header and then the payload.
func (p Payload) writeAfter(header []byte, destination io.Writer) error {
	scratch := gatherScratchPool.Get().(*gatherScratch)
	defer gatherScratchPool.Put(scratch)
	buffers := append(net.Buffers(scratch.slices[:0]), header)
	for index, remaining := int64(0), p.Size; ; buffers = scratch.slices[:0] {
		for slot := 0; slot < blocksPerWrite && remaining > 0; slot, index = slot+1, index+1 {
			for _, part := range p.getBlock(index, &scratch.tags[slot]) {
				part = part[:min(int64(len(part)), remaining)]
				buffers = append(buffers, part)
				remaining -= int64(len(part))
			}
		}
		if _, err := buffers.WriteTo(destination); err != nil || remaining == 0 {
			return err
		}
	}
}

// verifier is a writer that accepts only the bytes of payload from offset to end.
type verifier struct {
	payload     Payload
	offset, end int64
}

func (v *verifier) Write(received []byte) (int, error) {
	if int64(len(received)) > v.end-v.offset {
		return 0, fmt.Errorf("%w: body continues past offset %d", ErrWrongAnswer, v.end)
	}
	var tag [tagSize]byte
	for rest := received; len(rest) > 0; {
		parts := v.payload.getBlock(v.offset/blockSize, &tag)
		var expected []byte
		if position := v.offset % blockSize; position < tagSize {
			expected = parts[0][position:]
		} else {
			expected = parts[1][position-tagSize:]
		}
		length := min(len(expected), len(rest))
		if !bytes.Equal(rest[:length], expected[:length]) {
			return 0, fmt.Errorf("%w: bytes differ between offsets %d and %d", ErrWrongAnswer, v.offset, v.offset+int64(length))
		}
		rest = rest[length:]
		v.offset += int64(length)
	}
	return len(received), nil
}
