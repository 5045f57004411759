package iosched

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

const imageBytes, clipBytes = 150_000, 4_000_000

// diskModel serves one request at a time, in order of arrival. A seek takes 0.5 to 1.5 times seekTime.
type diskModel struct {
	seekTime       time.Duration
	bytesPerSecond float64
}

var (
	hardDisk = diskModel{12 * time.Millisecond, 200e6}
	flash    = diskModel{100 * time.Microsecond, 1e9}
)

func (m diskModel) getTransferTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / m.bytesPerSecond * float64(time.Second))
}

// workload is Poisson reads, of which 5% are clips, beside two endless jobs of each priority.
type workload struct {
	disk           diskModel
	readsPerSecond float64
	priorities     []metadata.JobPriority
	cpuLoad        float64
	isFlashTier    bool
	configure      func(*Config)
}

type measurements struct {
	imageP99, clipP99  time.Duration
	megabytesPerSecond [metadata.PriorityScrub + 1]float64
}

// runWorkload runs in virtual time, for as long as 10,000 seeks take.
func runWorkload(t *testing.T, load workload) (result measurements) {
	config, runTime := DefaultConfig(), max(10_000*load.disk.seekTime, 10*time.Second)
	if load.configure != nil {
		load.configure(&config)
	}
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(config, func() float64 { return load.cpuLoad })
		if load.isFlashTier {
			scheduler.MarkFlashTier()
		}
		ctx, cancel := context.WithTimeout(t.Context(), runTime)
		defer cancel()
		var (
			mutex      sync.Mutex
			freeAt     time.Time
			lastStream *int
			latencies  = map[int][]time.Duration{imageBytes: {0}, clipBytes: {0}}
			running    sync.WaitGroup
		)
		seeks, arrivals := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(1, 2))
		access := func(stream *int, byteCount int) {
			mutex.Lock()
			wait := max(time.Until(freeAt), 0) + load.disk.getTransferTime(byteCount)
			if stream != lastStream {
				wait += time.Duration((0.5 + seeks.Float64()) * float64(load.disk.seekTime))
			}
			freeAt, lastStream = time.Now().Add(wait), stream
			*stream += byteCount
			mutex.Unlock()
			time.Sleep(wait)
		}
		jobs := slices.Repeat(load.priorities, 2)
		jobBytes := make([]int, len(jobs))
		for index, priority := range jobs {
			running.Go(func() {
				for ctx.Err() == nil {
					_ = scheduler.Transfer(ctx, priority, ReadAccess, MaxRequestBytes, func(start, end int) error { access(&jobBytes[index], end-start); return nil })
				}
			})
		}
		for count := 1; load.readsPerSecond > 0 && ctx.Err() == nil; count++ {
			time.Sleep(time.Duration(arrivals.ExpFloat64() / load.readsPerSecond * float64(time.Second)))
			running.Go(func() {
				length, stream, startTime := imageBytes, new(int), time.Now()
				if count%20 == 0 {
					length = clipBytes
				}
				_ = scheduler.ReadForeground(t.Context(), length, func(start, end int) error { access(stream, end-start); return nil })
				mutex.Lock()
				defer mutex.Unlock()
				latencies[length] = append(latencies[length], time.Since(startTime))
			})
		}
		running.Wait()
		getP99 := func(samples []time.Duration) time.Duration {
			slices.Sort(samples)
			return samples[len(samples)*99/100]
		}
		result.imageP99, result.clipP99 = getP99(latencies[imageBytes]), getP99(latencies[clipBytes])
		for index, priority := range jobs {
			result.megabytesPerSecond[priority] += float64(jobBytes[index]) / 1e6 / runTime.Seconds()
		}
	})
	t.Logf("%.0f reads/s: image p99 %v, clip p99 %v, MB/s by priority %.1f", load.readsPerSecond, result.imageP99, result.clipP99, result.megabytesPerSecond)
	return result
}
