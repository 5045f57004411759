package rpc

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/format/needle/needletest"
)

func encodeRecords(buffers ...[]byte) []byte {
	return slices.Concat(new(recordEncoder).appendRecords(nil, buffers)...)
}

func decodeRecords(wire []byte) ([]byte, error) {
	return io.ReadAll(&recordReader{source: bufio.NewReader(bytes.NewReader(wire))})
}

func TestEveryFlippedBitIsDetectedBeforeItIsReturned(t *testing.T) {
	buffers := [][]byte{{1}, []byte("progress"), needletest.GenerateContent(1, 700)}
	wire := encodeRecords(buffers...)
	for bit := range 8 * len(wire) {
		damaged := slices.Clone(wire)
		damaged[bit/8] ^= 1 << (bit % 8)
		received, err := decodeRecords(damaged)
		require.ErrorIs(t, err, errRecordDamaged, "bit %d", bit)
		require.True(t, bytes.HasPrefix(slices.Concat(buffers...), received), "bit %d", bit)
	}
	_, err := decodeRecords(wire[recordHeaderSize+1:])
	require.ErrorIs(t, err, errRecordDamaged, "a lost record")
}

// interruptedReader returns a timeout after every interval bytes.
type interruptedReader struct {
	io.LimitedReader
	interval int64
}

func (r *interruptedReader) Read(destination []byte) (int, error) {
	if r.N == 0 {
		r.N = r.interval
		return 0, os.ErrDeadlineExceeded
	}
	return r.LimitedReader.Read(destination)
}

func TestRecordsSurviveTimeoutsAndReadsOfAnySize(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var buffers [][]byte
		for _, length := range rapid.SliceOfN(rapid.IntRange(0, 2*maxRecordSize), 0, 4).Draw(r, "lengths") {
			buffers = append(buffers, needletest.GenerateContent(1, length))
		}
		source := &interruptedReader{io.LimitedReader{R: bytes.NewReader(encodeRecords(buffers...))}, rapid.Int64Range(1, 1<<20).Draw(r, "interval")}
		reader := &recordReader{source: bufio.NewReader(source)}
		destination := make([]byte, rapid.IntRange(1, 2*maxRecordSize).Draw(r, "readSize"))
		var received []byte
		for {
			count, err := reader.Read(destination)
			received = append(received, destination[:count]...)
			if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				require.ErrorIs(r, err, io.EOF)
				break
			}
		}
		require.True(r, bytes.Equal(slices.Concat(buffers...), received))
	})
}

func FuzzRecordReader(f *testing.F) {
	f.Add(encodeRecords([]byte("first"), []byte("second")))
	f.Fuzz(func(t *testing.T, wire []byte) {
		received, _ := decodeRecords(wire)
		require.Contains(t, []string{"", "first", "firstsecond"}, string(received))
	})
}
