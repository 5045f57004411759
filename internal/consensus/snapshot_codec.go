package consensus

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// A snapshot stream is a sequence of records in key order. Integers are little-endian.
//
//	key length (4) | value length (4) | key | value | checksum (4)
//
// The checksum is the CRC32C of the lengths, keys and values of this record and all earlier ones, so a lost record
// is detected too. A record with an empty key ends the stream. The name of the RPC method carries the version.
const (
	recordHeaderBytes = 8
	maxRecordBytes    = 256 << 20
	streamBufferBytes = 64 << 10
)

var (
	castagnoli     = crc32.MakeTable(crc32.Castagnoli)
	errSnapshotEnd = errors.New("end of snapshot")
)

// encodeSnapshot writes all records of iterator to destination.
func encodeSnapshot(destination io.Writer, iterator *pebble.Iterator) error {
	writer := bufio.NewWriterSize(destination, streamBufferBytes)
	var record []byte
	var checksum uint32
	writeRecord := func(key, value []byte) error {
		record = binary.LittleEndian.AppendUint32(record[:0], uint32(len(key)))
		record = binary.LittleEndian.AppendUint32(record, uint32(len(value)))
		record = append(append(record, key...), value...)
		checksum = crc32.Update(checksum, castagnoli, record)
		record = binary.LittleEndian.AppendUint32(record, checksum)
		_, err := writer.Write(record)
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = writeRecord(iterator.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	if err := iterator.Error(); err != nil {
		return err
	}
	return errors.Join(writeRecord(nil, nil), writer.Flush())
}

type snapshotDecoder struct {
	reader   io.LimitedReader
	record   bytes.Buffer
	checksum uint32
}

func newSnapshotDecoder(source io.Reader) *snapshotDecoder {
	return &snapshotDecoder{reader: io.LimitedReader{R: bufio.NewReaderSize(source, streamBufferBytes)}}
}

// readRecord returns errSnapshotEnd after the last record. Its results are valid until the next call.
func (d *snapshotDecoder) readRecord() (key, value []byte, err error) {
	d.record.Reset()
	if err := d.readBytes(recordHeaderBytes); err != nil {
		return nil, nil, err
	}
	header := d.record.Bytes()
	keyLength, valueLength := int64(binary.LittleEndian.Uint32(header)), int64(binary.LittleEndian.Uint32(header[4:]))
	if keyLength+valueLength > maxRecordBytes {
		return nil, nil, fmt.Errorf("snapshot record has %d bytes, the limit is %d", keyLength+valueLength, maxRecordBytes)
	}
	if err := d.readBytes(keyLength + valueLength + crc32.Size); err != nil {
		return nil, nil, err
	}
	record := d.record.Bytes()
	end := len(record) - crc32.Size
	d.checksum = crc32.Update(d.checksum, castagnoli, record[:end])
	key, value = record[recordHeaderBytes:][:keyLength], record[recordHeaderBytes+keyLength:end]
	switch stored := binary.LittleEndian.Uint32(record[end:]); {
	case stored != d.checksum:
		return nil, nil, fmt.Errorf("snapshot record has checksum %08x, expected %08x", stored, d.checksum)
	case keyLength == 0:
		return nil, nil, errSnapshotEnd
	case !isApplicationKey(key):
		return nil, nil, fmt.Errorf("snapshot has key %q outside the application's range", key)
	}
	return key, value, nil
}

// readBytes appends to the record. The buffer grows as bytes arrive, so a corrupt length allocates nothing.
func (d *snapshotDecoder) readBytes(count int64) error {
	d.reader.N = count
	_, err := d.record.ReadFrom(&d.reader)
	if err == nil && d.reader.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	return nil
}
