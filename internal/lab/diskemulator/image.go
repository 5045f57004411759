package diskemulator

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/s2"
)

const chunkSize = 64 << 10

// image holds a device's bytes in memory, in compressed chunks. With compressible data, a benchmark can therefore
// store far more than the machine's memory, and never waits for a real disk.
type image struct {
	mutex sync.RWMutex
	// chunks is keyed by offset. An absent chunk is all zeros.
	chunks map[int64][]byte
}

type chunkBuffers struct{ decoded, encoded []byte }

var chunkBufferPool = sync.Pool{New: func() any {
	return &chunkBuffers{make([]byte, chunkSize), make([]byte, s2.MaxEncodedLen(chunkSize))}
}}

func (i *image) decodeChunk(chunkOffset int64, destination []byte) {
	if encoded, exists := i.chunks[chunkOffset]; !exists {
		clear(destination)
	} else if _, err := s2.Decode(destination, encoded); err != nil {
		panic(err) // writeAt encoded the chunk
	}
}

func (i *image) readAt(destination []byte, offset int64) {
	buffers := chunkBufferPool.Get().(*chunkBuffers)
	defer chunkBufferPool.Put(buffers)
	for len(destination) > 0 {
		i.mutex.RLock()
		i.decodeChunk(offset-offset%chunkSize, buffers.decoded)
		i.mutex.RUnlock()
		length := copy(destination, buffers.decoded[offset%chunkSize:])
		destination, offset = destination[length:], offset+int64(length)
	}
}

func (i *image) writeAt(source []byte, offset int64) {
	buffers := chunkBufferPool.Get().(*chunkBuffers)
	defer chunkBufferPool.Put(buffers)
	for len(source) > 0 {
		chunkOffset := offset - offset%chunkSize
		i.mutex.Lock()
		if offset != chunkOffset || len(source) < chunkSize {
			i.decodeChunk(chunkOffset, buffers.decoded)
		}
		length := copy(buffers.decoded[offset-chunkOffset:], source)
		i.chunks[chunkOffset] = bytes.Clone(s2.Encode(buffers.encoded, buffers.decoded))
		i.mutex.Unlock()
		source, offset = source[length:], offset+int64(length)
	}
}
