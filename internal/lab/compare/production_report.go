package compare

import (
	"fmt"
	"maps"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/diskemulator"
)

// stripeOverhead is a 4+2 stripe in each site.
const stripeOverhead = 3

// The conditions of a valid run.
const (
	// maxBacklog is the uploads whose conversion may be pending at the end, apart from two volumes.
	maxBacklog = 15 * time.Second
	// minScrubShare of scrubBytesPerSecond allows for the error in the estimate of a disk's content.
	minScrubShare = 0.85
	// minReadsPerColdRead fails a run whose cold reads hit a cache.
	minReadsPerColdRead = 0.95
)

// loadRun is the raw outcome of one run.
type loadRun struct {
	result     *bench.Result
	start, end counters
	// deferredBytes were written to the hard disks after the end.
	deferredBytes int64
}

// report holds the figures of a run, and the targets that they miss.
type report struct {
	figures       []figure
	missedTargets []string
	// isRejected means that the machine was too busy for the figures to count. It implies a missed target.
	isRejected bool
}

// addMaximum adds a figure that must not exceed limit, unless that is zero.
func (r *report) addMaximum(name string, value, limit float64) {
	r.figures = append(r.figures, figure{name, value, false})
	if limit > 0 && value > limit {
		r.missedTargets = append(r.missedTargets, fmt.Sprintf("%s is %s, expected at most %s", name, formatValue(value), formatValue(limit)))
	}
}

func (r *report) addMinimum(name string, value, limit float64) {
	r.figures = append(r.figures, figure{name, value, true})
	r.checkMinimum(name, value, limit)
}

func (r *report) checkMinimum(name string, value, limit float64) {
	if value < limit {
		r.missedTargets = append(r.missedTargets, fmt.Sprintf("%s is %s, expected at least %s", name, formatValue(value), formatValue(limit)))
	}
}

func getMilliseconds(duration time.Duration) float64 { return 1000 * duration.Seconds() }

func subtractUsage(end, start diskemulator.Usage) diskemulator.Usage {
	difference := maps.Clone(end)
	difference.AddUsage(start, -1)
	return difference
}

func sumReads(usage diskemulator.Usage) diskemulator.Work {
	return usage.SumCauses(diskemulator.RandomRead, diskemulator.SequentialRead)
}

func sumWrites(usage diskemulator.Usage) diskemulator.Work {
	return usage.SumCauses(diskemulator.SmallWrite, diskemulator.LargeWrite, diskemulator.JournalWrite)
}

func (t *testbed) buildReport(run loadRun) (r report) {
	r.addMinimum(rateName, run.result.Rate/float64(t.getLoadedDiskCount()), 0)
	t.reportLatencies(&r, "", run.result)
	t.reportDiskWork(&r, run)
	return r
}

// reportLatencies begins the name of each figure with prefix.
func (t *testbed) reportLatencies(r *report, prefix string, result *bench.Result) {
	summary := result.ComputeSummary()
	t.reportSummary(r, prefix, summary)
	if limit := time.Duration(t.options.limitFactor * float64(t.profile.maxImageRead)); limit > 0 {
		r.addMaximum(prefix+"% of image reads above the limit", 100*result.GetShareAbove(bench.ImageRead, limit), 0)
	}
}

func (t *testbed) reportSummary(r *report, prefix string, summary bench.Summary) {
	p, o := t.profile, t.options
	addLatency := func(name string, class bench.Class, limit time.Duration) {
		if statistics, exists := summary.Classes[class]; exists {
			r.addMaximum(prefix+name+" p99 ms", float64(statistics.P99), o.limitFactor*getMilliseconds(limit))
		}
	}
	addLatency("image read", bench.ImageRead, p.maxImageRead)
	addLatency("clip read", bench.ClipRead, p.maxClipRead)
	var maxUpload time.Duration
	if p.maxUploadExcess > 0 {
		maxUpload = o.linkRoundTrip + p.maxUploadExcess
	}
	addLatency("image upload", bench.ImageUpload, maxUpload)
	r.addMaximum(prefix+"dispatch lag p99 ms", float64(summary.DispatchLagP99), getMilliseconds(o.maxDispatchLag))
	r.isRejected = r.isRejected || o.maxDispatchLag > 0 && float64(summary.DispatchLagP99) > getMilliseconds(o.maxDispatchLag)
	failureCount, allowedCount := summary.MissCount, int64(0)
	if t.systemName == peerName {
		// It refuses deletes while it moves their volume, and fails a few reads as the replicas go.
		failureCount, allowedCount = failureCount-summary.Classes[bench.Delete].MissCount, summary.Classes[bench.ImageRead].Count/1000
	}
	r.addMaximum(prefix+"failed requests", float64(failureCount), 0)
	if failureCount > allowedCount {
		r.missedTargets = append(r.missedTargets, fmt.Sprint(failureCount, " ", prefix, "requests failed"))
	}
}

func (t *testbed) reportDiskWork(r *report, run loadRun) {
	p, result := t.profile, run.result
	hard, flash := subtractUsage(run.end.hard, run.start.hard), subtractUsage(run.end.flash, run.start.flash)
	seconds, diskCount := result.Config.Duration.Seconds(), t.getLoadedDiskCount()
	if p.fault == darkSite || p.fault == pausedNode {
		diskCount -= p.disksPerNode
	}
	if t.systemName == peerName {
		p.maxFlashAmplification = 0
	}
	diskSeconds := seconds * float64(diskCount)
	uploadCount, uploadedBytes := result.CountUploads()

	// The limit is one seek for each cold read, and no seek for anything else.
	leastTime := time.Duration(result.ColdReadCount)*diskemulator.MeanPositioningTime + diskemulator.GetTransferTime(result.ColdReadBytes)
	sequentialBytes := p.minRepairRate * diskSeconds
	if p.isSteadyState {
		sequentialBytes += scrubBytesPerSecond*diskSeconds + stripeOverhead*float64(uploadedBytes)
	}
	if !p.hasFlash {
		sequentialBytes += shardCount * float64(uploadedBytes)
	}
	leastTime += diskemulator.GetTransferTime(int64(sequentialBytes))
	r.addMaximum("% disk time: computed limit", 100*leastTime.Seconds()/diskSeconds, 0)
	r.addMaximum("% disk time: total", 100*hard.SumCauses(diskemulator.Causes...).BusyTime.Seconds()/diskSeconds, 0)
	for _, cause := range diskemulator.Causes {
		r.addMaximum("% disk time: "+string(cause), 100*hard[cause].BusyTime.Seconds()/diskSeconds, 0)
	}

	if result.ColdReadCount > 0 {
		const name = "random disk reads per cold read"
		ratio := float64(hard[diskemulator.RandomRead].TransferCount) / float64(result.ColdReadCount)
		r.addMaximum(name, ratio, p.maxReadsPerColdRead)
		r.checkMinimum(name, ratio, minReadsPerColdRead)
	}
	if uploadCount > 0 {
		r.addMaximum("write ms per upload", getMilliseconds(sumWrites(hard).BusyTime)/float64(uploadCount), getMilliseconds(p.maxWriteTimePerUpload))
	}
	if uploadCount > 0 && p.hasFlash {
		r.addMaximum("flash bytes written per byte stored", float64(sumWrites(flash).ByteCount)/float64(shardCount*uploadedBytes), p.maxFlashAmplification)
	}
	if p.isSteadyState {
		r.addMinimum("scrub MB/s per disk", (run.end.scrubbedBytes-run.start.scrubbedBytes)/diskSeconds/1e6, minScrubShare*scrubBytesPerSecond/1e6)
		if p.hasFlash {
			r.addMaximum("hard disk bytes written per byte uploaded", float64(sumWrites(hard).ByteCount)/float64(uploadedBytes), 0)
		}
		allowedBytes := stripeOverhead * (float64(uploadedBytes)*maxBacklog.Seconds()/seconds + 2*float64(scaledVolumeSize))
		r.addMaximum("MB of writes deferred past the end", float64(run.deferredBytes)/1e6, allowedBytes/1e6)
	}
	if p.minRepairRate > 0 {
		repairBytes := sumReads(hard).ByteCount + sumWrites(hard).ByteCount - result.ColdReadBytes
		r.addMinimum("repair MB/s per disk", float64(repairBytes)/diskSeconds/1e6, p.minRepairRate/1e6)
	}
}
