package consensus

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/stretchr/testify/require"
)

// encodeLogs returns two closed write-ahead logs from Pebble's writer: number 7, and the longer number 3.
func encodeLogs(t *testing.T) (current, earlier []byte) {
	var outputs [2]bytes.Buffer
	config := record.LogWriterConfig{WriteWALSyncOffsets: func() bool { return true }}
	for index, writer := range []*record.LogWriter{record.NewLogWriter(&outputs[0], 7, config), record.NewLogWriter(&outputs[1], 3, config)} {
		for sequence := range byte(100) {
			_, err := writer.WriteRecord(bytes.Repeat([]byte{sequence + 1}, 600+index*333))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
	}
	return outputs[0].Bytes(), outputs[1].Bytes()
}

func TestUnreadTailOfTheWriteAheadLogIsReported(t *testing.T) {
	closed, earlier := encodeLogs(t)
	end := len(closed) - walTrailerSize
	directory := t.TempDir()
	missing, err := findUnreadTail(directory)
	require.NoError(t, err)
	require.NotNil(t, missing, "no log")
	findTail := func(content []byte) *UnreadTail {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "000007.log"), content, 0o600))
		tail, err := findUnreadTail(directory)
		require.NoError(t, err)
		return tail
	}
	killed, closedRecycled, killedRecycled := closed[:end], slices.Concat(closed, earlier[len(closed):]), slices.Concat(closed[:end], earlier[end:])
	for _, content := range [][]byte{closed, closedRecycled} {
		require.Nil(t, findTail(content))
	}
	for _, content := range [][]byte{killed, killedRecycled} {
		require.Equal(t, &UnreadTail{Path: filepath.Join(directory, "000007.log"), Offset: end}, findTail(content))
	}
	require.NotNil(t, findTail(earlier))
	require.NotNil(t, findTail(nil))
	require.NotNil(t, findTail(killed[:end-100]), "truncated record")

	lastHeaderOffset := end - 600 - walChunkHeaderSize
	require.NotNil(t, findTail(closed[:lastHeaderOffset]), "truncated between two records")
	for _, content := range [][]byte{closed, killed, closedRecycled, killedRecycled} {
		for name, corrupt := range map[string]func([]byte){
			"bit flip 28 KB before the end":    func(log []byte) { log[end-28000] ^= 1 },
			"bit flip in the last record":      func(log []byte) { log[end-1] ^= 1 },
			"bit flip in the last length":      func(log []byte) { log[lastHeaderOffset+4] ^= 1 },
			"log number that equals a trailer": func(log []byte) { log[7]++ },
			"zeroed last block":                func(log []byte) { clear(log[walBlockSize:end]) },
			"overwritten last block":           func(log []byte) { copy(log[walBlockSize:], bytes.Repeat([]byte{0xee}, walBlockSize)) },
		} {
			corrupted := slices.Clone(content)
			corrupt(corrupted)
			require.NotNil(t, findTail(corrupted), name)
		}
	}
}

func TestTrailerIsFoundAtEachOffsetNearABlockBoundary(t *testing.T) {
	directory := t.TempDir()
	for recordSize := walBlockSize - 3*walChunkHeaderSize; recordSize <= walBlockSize; recordSize++ {
		var output bytes.Buffer
		writer := record.NewLogWriter(&output, 7, record.LogWriterConfig{WriteWALSyncOffsets: func() bool { return true }})
		_, err := writer.WriteRecord(bytes.Repeat([]byte{1}, recordSize))
		require.NoError(t, errors.Join(err, writer.Close()))
		for cutBytes, isClosed := range map[int]bool{0: true, walTrailerSize: false} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "000007.log"), output.Bytes()[:output.Len()-cutBytes], 0o600))
			tail, err := findUnreadTail(directory)
			require.NoError(t, err)
			require.Equal(t, isClosed, tail == nil, "record of %d bytes", recordSize)
		}
	}
}
