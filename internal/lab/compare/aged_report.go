package compare

import (
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/diskemulator"
)

// The conditions of a day without a backlog, and the target for flash wear.
const (
	// maxFlashGrowth of the flash capacity is half of what the uploads of a peak take.
	maxFlashGrowth = 0.04
	// Growth up to defaultFlashShare, the default threshold of demotion, is no backlog.
	defaultFlashShare = 0.75
	// minVerificationShare of verificationRate allows for the uneven due times of the few shards.
	minVerificationShare = 0.75
	maxDriveWritesPerDay = 1
)

// countableReadShare of the reads of images and ranges are longer than diskemulator.MinObjectReadSize.
const countableReadShare = 0.915

func (t *testbed) reportPeak(r *report, run dayRun) {
	summary := run.peak.ComputeSummary()
	t.reportLatencies(r, "", run.peak)
	r.addMaximum("image read p99.9 ms", float64(summary.Classes[bench.ImageRead].P999), 0)
	r.addMaximum("cold image read p99 ms", float64(summary.ColdImageP99), 0)

	hard := subtractUsage(run.peakEnd.hard, run.start.hard)
	diskReadCount := float64(hard[diskemulator.ObjectRead].TransferCount) / countableReadShare
	readCount := summary.Classes[bench.ImageRead].Count + summary.Classes[bench.RangeRead].Count
	r.addMaximum("% of reads on hard disks", 100*diskReadCount/float64(readCount), 0)
	// The cold objects stand for years of uploads, so no cache may hold them.
	r.checkMinimum("disk reads per cold read", diskReadCount/float64(run.peak.ColdReadCount), minReadsPerColdRead*(1-clipFraction))
	if t.systemName != peerName {
		r.addMaximum("% of images on hard disks", 100*(run.peakEnd.hardDiskImageCount-run.start.hardDiskImageCount)/float64(summary.Classes[bench.ImageRead].Count), 0)
		r.addMaximum("% of flash used before the peak", 100*run.start.usedFlashShare, 0)
		r.addMaximum("purges at the peak", run.peakEnd.purgeCount-run.start.purgeCount, 0)
	}
	diskSeconds := run.peak.Config.Duration.Seconds() * float64(t.getLoadedDiskCount())
	r.addMaximum("% disk time at the peak", 100*hard.SumCauses(diskemulator.Causes...).BusyTime.Seconds()/diskSeconds, 0)
}

func (t *testbed) reportDailyWork(r *report, run dayRun) {
	const year = 365 * 24 * time.Hour
	scale := t.getScale()
	hard, flash := subtractUsage(run.dayEnd.hard, run.start.hard), subtractUsage(run.dayEnd.flash, run.start.flash)
	diskSeconds := scale.day.Seconds() * float64(scale.diskCount)
	getYearlyTerabytes := func(work diskemulator.Work) float64 {
		return float64(work.ByteCount) / diskSeconds * year.Seconds() / 1e12
	}
	r.addMaximum("flash drive writes per day", float64(sumWrites(flash).ByteCount)/scale.getFlashBytes(), maxDriveWritesPerDay)
	r.addMaximum("hard disk TB a year", getYearlyTerabytes(hard.SumCauses(diskemulator.Causes...)), 0)
	r.addMaximum("hard disk TB a year written", getYearlyTerabytes(sumWrites(hard)), 0)

	// A job verifies what it writes, which replaces a scrub.
	verifiedBytes := run.dayEnd.scrubbedBytes - run.start.scrubbedBytes + float64(hard[diskemulator.LargeWrite].ByteCount)
	r.addMinimum("MB/s per disk scrubbed or written", verifiedBytes/diskSeconds/1e6, minVerificationShare*verificationRate/1e6)
	if t.systemName == peerName {
		return // it purges no stripe, and seaweedSystem bounds its flash
	}
	r.addMaximum("% of flash used at the end", 100*run.dayEnd.usedFlashShare, 100*(max(run.start.usedFlashShare, defaultFlashShare)+maxFlashGrowth))
	// No delete reaches its deadline within a few days, so a backlog shows first in the purges of the old stripes.
	oldStripeCount := 2 * float64(scale.getColdObjectCount()) * meanObjectSize / float64(scaledVolumeSize)
	r.addMinimum("purges a day", run.dayEnd.purgeCount-run.start.purgeCount, oldStripeCount*scale.day.Seconds()/scale.getEraseDeadline().Seconds())
	r.addMaximum("oldest unerased delete, % of deadline", 100*run.oldestUnerasedDeleteAge.Seconds()/scale.getEraseDeadline().Seconds(), 100)
}
