package compare

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
)

// The fleet of the aged profiles, which takes 0.5 PB a day. The package comment explains the model.
const (
	// Upload rates are per second and hard disk: 50,000 at the peak on 36,000 disks, and a third of that on average.
	peakUploadRate    = 50_000.0 / 36_000
	meanUploadRate    = 0.5e15 / meanObjectSize / (24 * 3600) / 36_000
	peakShare         = 4.0 / 24
	offPeakUploadRate = (meanUploadRate - peakShare*peakUploadRate) / (1 - peakShare)
	// offPeakReadShare of the peak's read rate makes the peak twice the mean.
	offPeakReadShare = 0.4

	clipFraction   = 0.05
	meanImageBytes = (1 - clipFraction) * bench.MeanImageSize
	meanObjectSize = meanImageBytes + clipFraction*bench.MeanClipSize

	// flashDays is a site's flash capacity in days of uploads: 1,500 disks of 4 TB.
	flashDays = 12
	// targetFlashFactor is the flash of the fifth year's 4,100 servers in a site, relative to that.
	targetFlashFactor = 4100.0 / 1500
	// The uploads of so many days precede the measurement. One copy of the images, or two of both classes, fill the flash.
	defaultImageDays = 29
	agedClipDays     = 6
	// coldDataDays of verificationRate cover the old stripes.
	coldDataDays = 1.25

	// fullDiskBytes is a disk of 20 TB that is 88% full. It is verified and purged once in maintenancePeriod.
	fullDiskBytes     = 17.6e12
	maintenancePeriod = 30 * 24 * time.Hour
	verificationRate  = fullDiskBytes / float64(maintenancePeriod/time.Second)
)

// minDayDuration gives the smallest flash disk that the emulator can format.
const minDayDuration = 30 * time.Second

// fleetScale divides the fleet's sizes and durations by the same factor, and keeps its rates per hard disk.
type fleetScale struct {
	day                  time.Duration
	nodeCount, diskCount int
	// diskFill is the share of fullDiskBytes for which the cold objects stand.
	diskFill  float64
	imageDays int
}

func (t *testbed) getScale() fleetScale {
	return fleetScale{t.options.duration, t.getNodeCount(), t.getDiskCount(), t.options.diskFill, t.options.imageDays}
}

func (s fleetScale) getFactor() float64 { return s.day.Hours() / 24 }

func (s fleetScale) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * s.getFactor()).Round(time.Millisecond)
}

func (s fleetScale) scaleSize(size units.Bytes) units.Bytes {
	return units.Bytes(float64(size)*s.getFactor()) / units.KiB * units.KiB
}

// scaleNodeSize scales a resource of a server with 12 hard disks.
func (s fleetScale) scaleNodeSize(size units.Bytes) units.Bytes {
	return s.scaleSize(size * units.Bytes(s.diskCount) / units.Bytes(12*s.nodeCount))
}

// getVolumeSize scales half the default, because a node has only a sixth of a server's flash.
func (s fleetScale) getVolumeSize() units.Bytes { return s.scaleSize(16 * units.GiB) }

func (s fleetScale) getPeakDuration() time.Duration { return time.Duration(peakShare * float64(s.day)) }

func (s fleetScale) getDailyUploadCount() float64 {
	return meanUploadRate * float64(s.diskCount) * s.day.Seconds()
}

// getFlashBytes returns the capacity of all flash disks of both sites.
func (s fleetScale) getFlashBytes() float64 {
	return 2 * flashDays * s.getDailyUploadCount() * meanObjectSize
}

// getEraseDeadline lets a purge outwait a peak, as it can in the fleet: it may yield for a thirtieth of the deadline,
// which is a quarter of a day. The purge cycle is 6.6 days, so the deletes of the last agedClipDays nearly fill it.
func (s fleetScale) getEraseDeadline() time.Duration { return s.day * 30 / 4 }

func (s fleetScale) getColdObjectCount() int {
	return int(s.diskFill * verificationRate * coldDataDays * s.day.Seconds() * float64(s.diskCount) / stripeOverhead / meanObjectSize)
}

// getScrubPeriod returns the time in which verificationRate covers the stripes that do not fit on flash.
func (s fleetScale) getScrubPeriod() time.Duration {
	agedBytes := s.getDailyUploadCount() * (agedClipDays*meanObjectSize + float64(s.imageDays-agedClipDays)*meanImageBytes)
	storedBytes := stripeOverhead*(float64(s.getColdObjectCount())*meanObjectSize+agedBytes) - s.getFlashBytes()
	return time.Duration(storedBytes/float64(s.diskCount)/verificationRate) * time.Second
}

// listArguments returns the scaled defaults as arguments of "haystore dev".
func (s fleetScale) listArguments() []string {
	const week = 7 * 24 * time.Hour
	return []string{
		"--set=jobs.scrub_period=0s", // until agedHaystore.finishLoad
		fmt.Sprint("--set=directory.convert_after=", s.scaleDuration(week)),
		fmt.Sprint("--set=directory.max_open_duration=", s.scaleDuration(week)),
		fmt.Sprint("--set=directory.convert_min_size=", s.scaleSize(64*units.MiB)),
		fmt.Sprint("--set=directory.erase_deadline=", s.getEraseDeadline()),
		fmt.Sprint("--set=directory.trash_retention=", s.day/8),
		fmt.Sprint("--set=store.cache_size=", s.scaleNodeSize(64*units.GiB)),
		fmt.Sprint("--set=gateway.reader.cache_size=", s.scaleNodeSize(128*units.MiB)),
	}
}
