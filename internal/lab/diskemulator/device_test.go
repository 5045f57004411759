package diskemulator

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testDeviceSize = 8 << 30

// runOnHardDisk runs test on a healthy hard disk in virtual time.
func runOnHardDisk(t *testing.T, test func(*testing.T, *device)) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(Disk{}, func(deadline time.Time) { time.Sleep(time.Until(deadline)) })
		require.NoError(t, d.setState(Healthy))
		defer time.Sleep(time.Minute) // the drive's goroutine ends
		defer d.drive.close()
		test(t, d)
	})
}

// measureRate returns the operations per second of queueDepth closed loops.
func measureRate(queueDepth int, operate func(random *rand.Rand)) float64 {
	const duration = 20 * time.Second
	var operationCount atomic.Int64
	var loops sync.WaitGroup
	for index := range queueDepth {
		loops.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			for start := time.Now(); time.Since(start) < duration; operationCount.Add(1) {
				operate(random)
			}
		})
	}
	loops.Wait()
	return float64(operationCount.Load()) / duration.Seconds()
}

func measureRandomReads(d *device, queueDepth int, length int64) float64 {
	return measureRate(queueDepth, func(random *rand.Rand) {
		<-d.drive.enqueueCommand(readCommand, random.Int64N(testDeviceSize/4096)*4096, length)
	})
}

func TestRandomReadRatesMatchTheModelledDisk(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, d *device) {
		require.InEpsilon(t, 1/MeanPositioningTime.Seconds(), measureRandomReads(d, 1, 4<<10), 0.03)
		require.InEpsilon(t, 175, measureRandomReads(d, 16, 4<<10), 0.05)
		require.InEpsilon(t, 77, measureRandomReads(d, 1, 148<<10), 0.03)
		require.InEpsilon(t, 30, measureRandomReads(d, 1, 4<<20), 0.03)
		require.NoError(t, d.setState(Slow))
		require.InEpsilon(t, 7.7, measureRandomReads(d, 1, 148<<10), 0.1)
	})
}

func TestFlushedSequentialWriteCostsOneRotation(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, d *device) {
		data, offset := make([]byte, 148<<10), int64(0)
		rate := measureRate(1, func(*rand.Rand) {
			require.Zero(t, d.writeAt(data, offset))
			require.Zero(t, d.flushCache())
			offset += int64(len(data))
			time.Sleep(50 * time.Microsecond) // the next sector passes while the host handles the completion
		})
		require.InEpsilon(t, 110, rate, 0.02)
	})
}

func TestWriteCacheAbsorbsOnlyItsSize(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, d *device) {
		data, start := make([]byte, 1<<20), time.Now()
		for index := range int64(232) {
			require.Zero(t, d.writeAt(data, index<<20))
		}
		require.InEpsilon(t, GetTransferTime(200<<20), time.Since(start), 0.02)
		require.Zero(t, d.flushCache())
		require.InEpsilon(t, GetTransferTime(232<<20), time.Since(start), 0.02)
	})
}

func TestStalledDiskHoldsRequestsAndDeadDiskFailsThem(t *testing.T) {
	runOnHardDisk(t, func(t *testing.T, d *device) {
		require.NoError(t, d.setState(Stalled))
		results := make(chan syscall.Errno, 3)
		go func() { results <- d.readAt(make([]byte, 512), 0) }()
		go func() { results <- d.writeAt(make([]byte, 512), 0) }()
		go func() { results <- d.flushCache() }()
		time.Sleep(time.Hour)
		require.Empty(t, results)
		require.NoError(t, d.setState(Dead))
		for range cap(results) {
			require.Equal(t, syscall.EIO, <-results)
		}
		require.ErrorContains(t, d.setState("broken"), "broken")
	})
}

func TestMeterClassifiesTransfers(t *testing.T) {
	const kiB, miB = 1 << 10, 1 << 20
	m := meter{usage: Usage{}}
	m.setJournal(900*miB, 64*miB)
	for _, transfer := range []struct {
		kind           commandKind
		offset, length int64
	}{
		{readCommand, 10 * miB, 512 * kiB},
		{readCommand, 50 * miB, 100 * kiB}, {readCommand, 50*miB + 100*kiB, 48 * kiB},
		{readCommand, 10*miB + 512*kiB, 512 * kiB},
		{writeCommand, 70 * miB, 148 * kiB},
		{writeCommand, 901 * miB, 8 * kiB},
		{writeCommand, 80 * miB, 256 * kiB}, {writeCommand, 80*miB + 256*kiB, 768 * kiB},
	} {
		m.recordTransfer(command{kind: transfer.kind, offset: transfer.offset, end: transfer.offset + transfer.length}, 1)
	}
	require.Equal(t, Usage{
		ObjectRead: {TransferCount: 2},
		RandomRead: {2, 660 * kiB, 3}, SequentialRead: {1, 512 * kiB, 1},
		SmallWrite: {1, 148 * kiB, 1}, LargeWrite: {1, miB, 2}, JournalWrite: {1, 8 * kiB, 1},
	}, m.getUsage())
}

func TestImageBehavesLikeAByteArray(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, stored := make([]byte, 4*chunkSize), image{chunks: map[int64][]byte{}}
		random := rand.NewChaCha8([32]byte{})
		for range 8 {
			offset := 512 * rapid.IntRange(0, len(expected)/512).Draw(t, "sector")
			part := expected[offset:][:512*rapid.IntRange(0, (len(expected)-offset)/512).Draw(t, "sectorCount")]
			if rapid.Bool().Draw(t, "isWrite") {
				_, _ = random.Read(part)
				stored.writeAt(part, int64(offset))
			}
			actual := make([]byte, len(part))
			stored.readAt(actual, int64(offset))
			require.Equal(t, part, actual)
		}
	})
}
