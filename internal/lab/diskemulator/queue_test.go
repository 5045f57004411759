package diskemulator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
)

// queuedDisk is the store's disk queue on the modelled drive.
type queuedDisk struct {
	*iosched.Scheduler
	drive *drive
}

// kernelDelay separates the completion of a request from the arrival of the next.
const kernelDelay = 200 * time.Microsecond

func (d queuedDisk) readFrom(offset int64) func(start, end int) error {
	return func(start, end int) error {
		time.Sleep(kernelDelay)
		<-d.drive.enqueueCommand(readCommand, offset+int64(start), int64(end-start))
		return nil
	}
}

func (d queuedDisk) writeTo(offset int64) func(start, end int) error {
	return func(start, end int) error {
		time.Sleep(kernelDelay)
		time.Sleep(time.Until(d.drive.cacheWrite(offset+int64(start), int64(end-start))))
		return nil
	}
}

func (d queuedDisk) commitJournal() {
	for index := range int64(2) {
		_ = d.writeTo(index*4096)(0, 4096)
		<-d.drive.enqueueCommand(flushCommand, 0, 0)
	}
}

// runProductionLoad gives one hard disk its part of the production benchmark: cold reads, conversion and scrubbing.
// It returns the image read p99, of which a quarter of the reads reach the disk, and the share of time that is busy.
func runProductionLoad(t *testing.T, requestsPerSecond float64, hasBackgroundWork bool) (p99 time.Duration, utilization float64) {
	const runTime, fragmentSize = 30 * time.Minute, 30 << 20
	runOnHardDisk(t, func(t *testing.T, modelled *device) {
		d := queuedDisk{iosched.New(iosched.DefaultConfig(), func() float64 { return 0 }), modelled.drive}
		var (
			running   sync.WaitGroup
			mutex     sync.Mutex
			latencies []time.Duration
		)
		start, seed := time.Now(), uint64(0)
		startArrivals := func(perSecond float64, operate func(offset int64)) {
			seed++
			random := rand.New(rand.NewPCG(seed, 0))
			running.Go(func() {
				for time.Since(start) < runTime {
					offset := random.Int64N(testDeviceSize/4096) * 4096
					running.Go(func() { operate(offset) })
					time.Sleep(min(time.Duration(random.ExpFloat64()/perSecond*float64(time.Second)), runTime-time.Since(start)))
				}
			})
		}
		transferFragment := func(priority metadata.JobPriority, offset int64, access func(int64) func(int, int) error) {
			for end := offset + fragmentSize; offset < end; offset += iosched.MaxRequestBytes {
				_ = d.Transfer(context.Background(), priority, iosched.MaxRequestBytes, access(offset))
				time.Sleep(time.Millisecond)
			}
		}
		coldRate := requestsPerSecond * 14 / 15 / 4
		startArrivals(0.95*coldRate, func(offset int64) {
			readStart := time.Now()
			_ = d.ReadForeground(context.Background(), 150_000, d.readFrom(offset))
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(readStart))
		})
		startArrivals(0.05*coldRate, func(offset int64) { _ = d.ReadForeground(context.Background(), 4_000_000, d.readFrom(offset)) })
		if hasBackgroundWork {
			startArrivals(0.2, func(int64) { d.commitJournal() })
			startArrivals(16.5e6/fragmentSize, func(offset int64) { transferFragment(metadata.PriorityScrub, offset, d.readFrom) })
			startArrivals(requestsPerSecond/15*342_500*3/fragmentSize, func(offset int64) {
				transferFragment(metadata.PriorityRewrite, offset, d.writeTo)
				d.commitJournal()
				transferFragment(metadata.PriorityRewrite, offset, d.readFrom)
				d.commitJournal()
			})
		}
		running.Wait()
		require.Less(t, time.Since(start), runTime+30*time.Second, "background work keeps up")
		slices.Sort(latencies)
		p99, utilization = latencies[len(latencies)*96/100], d.drive.meter.getUsage().SumCauses(Causes...).BusyTime.Seconds()/runTime.Seconds()
	})
	t.Logf("%.0f requests/s, background work %t: p99 %v, %.0f%% busy", requestsPerSecond, hasBackgroundWork, p99, 100*utilization)
	return p99, utilization
}

func TestDiskQueueKeepsTheReadLimitsOnTheModelledDrive(t *testing.T) {
	for rate, limit := range map[float64]time.Duration{21: 25 * time.Millisecond, 110: 40 * time.Millisecond} {
		quietP99, _ := runProductionLoad(t, rate, false)
		p99, utilization := runProductionLoad(t, rate, true)
		require.Less(t, quietP99, p99)
		require.Less(t, p99, limit)
		require.Less(t, utilization, 0.75)
	}
}
