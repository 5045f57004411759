package wakeup

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleWaitLetsReadersOfReadyDescriptorsRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	waitUntilIdle, err := NewIdleWait()
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		defer reader.Close()
		for count := 1; count > 0; readCount.Add(int64(count)) {
			count, _ = reader.Read(make([]byte, 1))
		}
	}()
	time.Sleep(time.Millisecond)
	lateCount := 0
	for index := range 1000 {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		waitUntilIdle() // makes the reader runnable
		waitUntilIdle()
		if readCount.Load() <= int64(index) {
			lateCount++
		}
		// The kernel can suspend the reader's thread for hundreds of rounds. That counts as one preemption.
		for deadline := time.Now().Add(time.Minute); readCount.Load() <= int64(index); time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the reader never read byte %d", index)
		}
	}
	require.Less(t, lateCount, 100, "only preemptions may delay the reader")
}
