package logqueue

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsAndCountsWholeLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount, lineLength = 20_000, 1000
		reader, output := io.Pipe()
		defer output.Close()
		droppedCount := 0
		writer := Writer{Output: output, ReportDropped: func(count int) { droppedCount += count }}
		for range lineCount {
			_, _ = writer.Write(make([]byte, lineLength))
		}
		writer.Flush()

		var written bytes.Buffer
		go func() { _, _ = written.ReadFrom(reader) }()
		synctest.Wait()
		require.LessOrEqual(t, written.Len(), 2*(maxQueuedBytes+lineLength))
		require.Equal(t, (lineCount-droppedCount)*lineLength, written.Len())
	})
}
