package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// A plaintext connection carries records, as one with TLS does, because TCP's checksum misses too many errors.
// Integers are little-endian.
//
//	data length (4) | CRC32C of all data up to the end of this record (4) | CRC32C of the previous 8 bytes (4) | data

const (
	recordHeaderSize = 12
	maxRecordSize    = 256 << 10
)

var errRecordDamaged = errors.New("checksum mismatch on a plaintext connection")

// recordEncoder adds record headers to the bytes of one direction.
type recordEncoder struct {
	checksum uint32
	headers  []byte
}

// appendRecords appends the wire form of buffers to pieces, without copying. It is valid until the next call.
func (e *recordEncoder) appendRecords(pieces, buffers [][]byte) [][]byte {
	e.headers = e.headers[:0]
	for _, source := range buffers {
		for data := range slices.Chunk(source, maxRecordSize) {
			start := len(e.headers)
			e.checksum = needle.UpdateChecksum(e.checksum, data)
			e.headers = binary.LittleEndian.AppendUint32(e.headers, uint32(len(data)))
			e.headers = binary.LittleEndian.AppendUint32(e.headers, e.checksum)
			e.headers = binary.LittleEndian.AppendUint32(e.headers, needle.UpdateChecksum(0, e.headers[start:]))
			pieces = append(pieces, e.headers[start:], data)
		}
	}
	return pieces
}

// recordReader returns only verified bytes. Like TLS, it can resume after a timeout.
type recordReader struct {
	source   *bufio.Reader
	checksum uint32
	// record holds a record that exceeded the destination or was interrupted. Its first receivedLength bytes have
	// arrived, and unread is the part that is verified and not yet returned.
	record           buffer.Ref
	receivedLength   int
	expectedChecksum uint32
	unread           []byte
	isDamaged        bool
}

func (r *recordReader) Read(destination []byte) (int, error) {
	if r.isDamaged {
		return 0, errRecordDamaged
	}
	if r.record.Bytes == nil {
		length, err := r.readHeader()
		if err != nil {
			return 0, err
		}
		if length <= len(destination) {
			return r.readDirectly(destination[:length])
		}
		r.record, r.receivedLength = buffer.Get(length), 0
	}
	if r.unread == nil {
		count, err := io.ReadFull(r.source, r.record.Bytes[r.receivedLength:])
		if r.receivedLength += count; err == nil {
			err = r.verifyData(r.record.Bytes)
		}
		if err != nil {
			return 0, err
		}
		r.unread = r.record.Bytes
	}
	count := copy(destination, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) == 0 {
		r.record.Release()
		r.record, r.unread = buffer.Ref{}, nil
	}
	return count, nil
}

func (r *recordReader) readHeader() (length int, err error) {
	header, err := r.source.Peek(recordHeaderSize)
	if err != nil {
		return 0, err
	}
	length, r.expectedChecksum = int(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint32(header[4:])
	if needle.UpdateChecksum(0, header[:8]) != binary.LittleEndian.Uint32(header[8:]) || length == 0 || length > maxRecordSize {
		return 0, errRecordDamaged
	}
	_, err = r.source.Discard(recordHeaderSize)
	return length, err
}

func (r *recordReader) readDirectly(data []byte) (int, error) {
	count, err := io.ReadFull(r.source, data)
	if err != nil {
		r.record = buffer.Ref{Bytes: make([]byte, len(data))}
		r.receivedLength = copy(r.record.Bytes, data[:count])
		return 0, err
	}
	if err := r.verifyData(data); err != nil {
		return 0, err
	}
	return count, nil
}

func (r *recordReader) verifyData(data []byte) error {
	if r.checksum = needle.UpdateChecksum(r.checksum, data); r.checksum != r.expectedChecksum {
		r.isDamaged = true
		return errRecordDamaged
	}
	return nil
}
