package diskemulator

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
)

const (
	// kernelDelay separates the completion of a request from the arrival of the next.
	kernelDelay  = 200 * time.Microsecond
	fragmentSize = 5 * iosched.MaxRequestBytes
	modelRunTime = 20 * time.Minute
)

// queuedDisk is the store's disk queue on the modelled drive.
type queuedDisk struct {
	*iosched.Scheduler
	drive *drive
}

func (d queuedDisk) readFrom(offset int64) func(start, end int) error {
	return func(start, end int) error {
		time.Sleep(kernelDelay)
		<-d.drive.enqueueCommand(readCommand, offset+int64(start), int64(end-start))
		return nil
	}
}

func (d queuedDisk) writeTo(offset int64) func(start, end int) error {
	return func(start, end int) error {
		time.Sleep(2 * kernelDelay)
		time.Sleep(time.Until(d.drive.cacheWrite(offset+int64(start), int64(end-start))))
		return nil
	}
}

func (d queuedDisk) syncBlocks(offsets ...int64) {
	for _, offset := range offsets {
		_ = d.writeTo(offset)(0, fileSystemBlockSize)
	}
	<-d.drive.enqueueCommand(flushCommand, 0, 0)
}

// commitJournal does what ext4 does for a sync that changes metadata.
func (d queuedDisk) commitJournal(dataOffsets ...int64) {
	d.syncBlocks(append(dataOffsets, 0)...)
	d.syncBlocks(fileSystemBlockSize)
}

// verifyFragment reads the superblock, for every third fragment a parity trailer, and then the records.
func (d queuedDisk) verifyFragment(ctx context.Context, priority metadata.JobPriority, offset int64) {
	_ = d.Transfer(ctx, priority, iosched.ReadAccess, fileSystemBlockSize, d.readFrom(offset-fileSystemBlockSize))
	if offset%3 == 0 {
		_ = d.Transfer(ctx, priority, iosched.ReadAccess, fileSystemBlockSize, d.readFrom(offset+fragmentSize))
	}
	_ = d.Transfer(ctx, priority, iosched.ReadAccess, fragmentSize, d.readFrom(offset))
}

// buildFragment makes the requests of a volume.Builder whose input arrives at 20 MB/s.
func (d queuedDisk) buildFragment(ctx context.Context, offset int64) {
	const priority = metadata.PriorityRewrite
	for start := offset; start < offset+fragmentSize; start += iosched.MaxRequestBytes {
		time.Sleep(300 * time.Millisecond)
		_ = d.Transfer(ctx, priority, iosched.WriteAccess, iosched.MaxRequestBytes, d.writeTo(start))
	}
	_ = d.Transfer(ctx, priority, iosched.WriteAccess, fileSystemBlockSize, d.writeTo(offset-fileSystemBlockSize))
	d.verifyFragment(ctx, priority, offset)
	for _, dataOffsets := range [][]int64{{offset / 2}, nil} {
		_ = d.Run(ctx, priority, iosched.SyncAccess, func() error { d.commitJournal(dataOffsets...); return nil })
	}
}

// coldLatencies holds those of the quarter of the reads that reach the disk.
type coldLatencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *coldLatencies) measureRead(ctx context.Context, d queuedDisk, offset int64, meanSize, sigma float64) {
	start, normal := time.Now(), rand.New(rand.NewPCG(uint64(offset), 0)).NormFloat64()
	_ = d.ReadForeground(ctx, int(meanSize*math.Exp(sigma*normal-sigma*sigma/2)), d.readFrom(offset))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, time.Since(start))
}

func (l *coldLatencies) getOverallP99() time.Duration {
	slices.Sort(l.samples)
	return l.samples[len(l.samples)*96/100]
}

// runProductionLoad gives one hard disk its part of the production benchmark: cold reads, conversion and scrubbing.
// It returns the image read p99, and the share of time that is busy.
func runProductionLoad(t *testing.T, requestsPerSecond float64, hasBackgroundWork bool) (p99 time.Duration, utilization float64) {
	var images, ranges, clips coldLatencies
	runOnHardDisk(t, func(t *testing.T, modelled *device) {
		d := queuedDisk{iosched.New(iosched.DefaultConfig(), func() float64 { return 0 }), modelled.drive}
		var running sync.WaitGroup
		ctx, start, seed := t.Context(), time.Now(), uint64(0)
		startArrivals := func(perSecond float64, operate func(offset int64)) {
			seed++
			random := rand.New(rand.NewPCG(seed, 0))
			running.Go(func() {
				for time.Since(start) < modelRunTime {
					offset := random.Int64N(testDeviceSize/fileSystemBlockSize) * fileSystemBlockSize
					running.Go(func() { operate(offset) })
					time.Sleep(min(time.Duration(random.ExpFloat64()/perSecond*float64(time.Second)), modelRunTime-time.Since(start)))
				}
			})
		}
		coldRate := requestsPerSecond * 14 / 15 / 4
		startArrivals(0.95*coldRate, func(offset int64) { images.measureRead(ctx, d, offset, 150_000, 0.7) })
		startArrivals(0.025*coldRate, func(offset int64) { ranges.measureRead(ctx, d, offset, 500_000, 0.3) })
		startArrivals(0.025*coldRate, func(offset int64) { clips.measureRead(ctx, d, offset, 4_000_000, 0.6) })
		if hasBackgroundWork {
			startArrivals(0.15, func(int64) { d.commitJournal() })
			startArrivals(0.05, func(offset int64) { d.syncBlocks(offset) }) // the store's probe
			scrubSlot := make(chan struct{}, 1)
			startArrivals(16.5e6/fragmentSize, func(offset int64) {
				scrubSlot <- struct{}{}
				d.verifyFragment(ctx, metadata.PriorityScrub, offset)
				<-scrubSlot
			})
			startArrivals(requestsPerSecond/15*342_500*3/fragmentSize, func(offset int64) { d.buildFragment(ctx, offset) })
		}
		running.Wait()
		require.Less(t, time.Since(start), modelRunTime+30*time.Second, "background work keeps up")
		utilization = d.drive.meter.getUsage().SumCauses(Causes...).BusyTime.Seconds() / modelRunTime.Seconds()
	})
	t.Logf("%.0f requests/s, background work %t: image p99 %v, clip p99 %v, %.0f%% busy",
		requestsPerSecond, hasBackgroundWork, images.getOverallP99(), clips.getOverallP99(), 100*utilization)
	require.Less(t, clips.getOverallP99(), 400*time.Millisecond)
	return images.getOverallP99(), utilization
}

func TestDiskQueueKeepsTheReadLimitsOnTheModelledDrive(t *testing.T) {
	offPeakP99, _ := runProductionLoad(t, 5, true)
	for rate, limit := range map[float64]time.Duration{21: 24 * time.Millisecond, 110: 38 * time.Millisecond} {
		quietP99, _ := runProductionLoad(t, rate, false)
		p99, utilization := runProductionLoad(t, rate, true)
		require.Less(t, max(quietP99, offPeakP99), p99)
		require.Less(t, p99, limit)
		require.Less(t, utilization, 0.7)
	}
}
