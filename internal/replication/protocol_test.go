package replication

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/needle/needletest"
)

const testSalt = 7

func buildRecords(contentLengths ...int) (records []buffer.Ref) {
	for sequence, length := range contentLengths {
		key := cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(sequence)}
		records = append(records, buffer.Ref{Bytes: needletest.BuildRecord(key, testSalt, needletest.GenerateContent(uint64(sequence), length))})
	}
	return records
}

func joinRecords(records []buffer.Ref) (joined []byte) {
	for _, record := range records {
		joined = append(joined, record.Bytes...)
	}
	return joined
}

func encodeBatches(records []buffer.Ref) []byte { return slices.Concat(appendBatches(nil, records)...) }

func decodeBatch(reader io.Reader) ([]buffer.Ref, error) {
	return readBatch(reader, nil, make([]byte, needle.HeaderSize), testSalt)
}

func TestWireFormatIsPinned(t *testing.T) {
	reported := progress{counts: [2]cluster.Sequence{0x04030201, 5}, fault: 2}
	require.Equal(t, [progressSize]byte{1, 2, 3, 4, 5, 0, 0, 0, 2}, reported.encode())
	require.Equal(t, reported, decodeProgress(reported.encode()))
	records := buildRecords(0, 1000)
	require.Equal(t, slices.Concat([]byte{2}, joinRecords(records)), encodeBatches(records))
}

func TestBacklogIsSplitIntoBatchesThatTheReceiverAccepts(t *testing.T) {
	for name, test := range map[string]struct{ contentLengths, expectedCounts []int }{
		"record limit":   {make([]int, maxBatchRecords+1), []int{maxBatchRecords, 1}},
		"byte limit":     {[]int{maxBatchBytes / 2, maxBatchBytes / 2, 0, 0}, []int{2, 2}},
		"largest needle": {[]int{0, needle.MaxContentLength, 0}, []int{2, 1}},
	} {
		records := buildRecords(test.contentLengths...)
		var counts []int
		var received []byte
		for reader := bytes.NewReader(encodeBatches(records)); reader.Len() > 0; {
			batch, err := decodeBatch(reader)
			require.NoError(t, err, name)
			counts, received = append(counts, len(batch)), append(received, joinRecords(batch)...)
		}
		require.Equal(t, test.expectedCounts, counts, name)
		require.True(t, bytes.Equal(joinRecords(records), received), name)
	}
}

func TestMalformedBatchIsRefused(t *testing.T) {
	encoded := encodeBatches(buildRecords(10, 10))
	for length := range encoded {
		_, err := decodeBatch(bytes.NewReader(encoded[:length]))
		require.Error(t, err, "batch cut after %d bytes", length)
	}
	_, err := readBatch(bytes.NewReader(encoded), nil, make([]byte, needle.HeaderSize), testSalt+1)
	require.Error(t, err, "records of another volume")
	_, err = decodeBatch(bytes.NewReader(slices.Concat([]byte{2}, joinRecords(buildRecords(maxBatchBytes, 0)))))
	require.ErrorContains(t, err, "batch continues after")
}

func FuzzReadBatch(f *testing.F) {
	f.Add([]byte{0})
	f.Add(encodeBatches(buildRecords(0, 1, 600)))
	f.Add(encodeBatches(buildRecords(1000))[:700])
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		batch, err := decodeBatch(reader)
		defer buffer.ReleaseAll(batch)
		// Even after an error, the batch has only whole records, as they were sent.
		joined := joinRecords(batch)
		require.True(t, bytes.HasPrefix(input[min(1, len(input)):], joined))
		for _, record := range batch {
			header, err := needle.ParseHeader(record.Bytes, testSalt)
			require.NoError(t, err)
			require.Len(t, record.Bytes, header.Layout.GetRecordLength())
		}
		if err == nil {
			require.Len(t, batch, int(input[0]))
			require.Equal(t, len(input)-1-len(joined), reader.Len(), "the next batch must stay unread")
		}
	})
}
