package compare

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/diskemulator"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	agingStepsPerDay = 3
	refillStepDelay  = 1500 * time.Millisecond
	// loadClientsPerCore keeps the unmeasured uploads from overloading a small machine.
	loadClientsPerCore = 4
	// The aging uploads wait while more than maxAgingFlashShare of the flash is used, for at most flashSpaceTimeout.
	maxAgingFlashShare = 0.8
	flashSpaceTimeout  = 5 * time.Second
	// rampDuration of the peak's reads precedes the measured peak, which a real day approaches over hours.
	rampDuration = 2 * time.Second
)

// loadAgedData stores the cold objects, and then passes the uploads of the last weeks through the flash disks.
func (t *testbed) loadAgedData(ctx context.Context) error {
	scale, startTime := t.getScale(), time.Now()
	if err := t.system.loadColdData(ctx, t.generator, scale.getColdObjectCount()); err != nil {
		return fmt.Errorf("load cold data: %w", err)
	}
	fmt.Fprintf(t.options.progress, "%s has its cold data after %v\n", t.systemName, time.Since(startTime).Round(time.Second))
	t.evictor.Go(func() {
		evictFiles(t.deployment.running, func() []string { return t.disks.listDataFiles(t.disks.listAllDisks()...) })
	})
	if err := t.uploadDays(ctx, scale.imageDays-agedClipDays, false, 0); err != nil {
		return err
	}
	// A fast load makes too many volumes leave the flash disks. The last day is slower, and refills them.
	for _, stage := range []struct {
		dayCount  int
		stepDelay time.Duration
	}{{agedClipDays - 1, 0}, {1, refillStepDelay}} {
		if err := t.uploadDays(ctx, stage.dayCount, true, stage.stepDelay); err != nil {
			return err
		}
		if _, err := t.finishDeferredWrites(ctx); err != nil {
			return err
		}
	}
	if system, isHaystore := t.system.(*agedHaystore); isHaystore {
		return system.finishLoad(ctx)
	}
	return nil
}

// uploadDays sends the unmeasured uploads of dayCount days, and waits for stepDelay before each step. The days with
// clips also have their deletes, so that the first measured day purges as many needles as any later one.
func (t *testbed) uploadDays(ctx context.Context, dayCount int, hasClips bool, stepDelay time.Duration) error {
	uploadCount := t.getScale().getDailyUploadCount() / agingStepsPerDay
	readCount, preload := int(uploadCount*t.options.agingReadsPerUpload), t.generator.Preload
	deleteCount := int(uploadCount * bench.DefaultConfig().DeletesPerUpload)
	if !hasClips {
		uploadCount, preload = uploadCount*(1-clipFraction), t.generator.PreloadImages
	}
	if !hasClips || t.systemName == peerName { // SeaweedFS is not asked to erase
		deleteCount = 0
	}
	for range dayCount * agingStepsPerDay {
		wakeup.Sleep(ctx, stepDelay)
		t.setAging()
		err := errors.Join(t.waitForFlashSpace(ctx), preload(ctx, int(uploadCount)), t.generator.SendReads(ctx, readCount), t.generator.SendDeletes(ctx, deleteCount))
		if err != nil {
			return fmt.Errorf("load recent data: %w", err)
		}
	}
	return nil
}

func (t *testbed) setAging() {
	aging := t.profile.aging
	aging.DailyUploadCount = t.getScale().getDailyUploadCount()
	t.generator.SetAging(aging)
}

func (t *testbed) waitForFlashSpace(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, flashSpaceTimeout)
	defer cancel()
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, 50*time.Millisecond) {
		if usedShare, err := t.disks.getUsedFlashShare(); err != nil || usedShare <= maxAgingFlashShare {
			return err
		}
	}
	return nil
}

// dayRun is the raw outcome of a day, which begins with its peak. offPeak is nil if the day ended with the peak.
type dayRun struct {
	peak, offPeak           *bench.Result
	start, peakEnd, dayEnd  counters
	oldestUnerasedDeleteAge time.Duration
}

// getPeakReadRate returns the reads among rate requests per second and hard disk.
func (p profile) getPeakReadRate(rate float64) float64 {
	if p.isReadOnly {
		return rate
	}
	return max(rate-peakUploadRate*(1+bench.DefaultConfig().DeletesPerUpload), 0)
}

// runPhase sends reads and uploads at the given rates per second and hard disk, and deletes in proportion to uploads.
func (t *testbed) runPhase(ctx context.Context, readRate, uploadRate float64, duration time.Duration) (*bench.Result, error) {
	if t.profile.isReadOnly {
		uploadRate = readRate / bench.OnlyReads
	}
	t.generator.SetWindow(0, duration)
	t.generator.SetReadsPerUpload(readRate / uploadRate)
	requestRate := readRate + uploadRate*(1+bench.DefaultConfig().DeletesPerUpload)
	result, err := t.generator.Run(ctx, requestRate*float64(t.getLoadedDiskCount()))
	if err != nil {
		return nil, err
	}
	return result, t.checkAnswers(result)
}

func (t *testbed) runPeak(ctx context.Context, readRate float64) (run dayRun, err error) {
	scale := t.getScale()
	t.setAging()
	if err := errors.Join(t.disks.setAllStates(diskemulator.Healthy), t.prepareFault(ctx)); err != nil {
		return run, err
	}
	if !t.isWarm || t.profile.fault == isolatedSite {
		if _, err := t.runPhase(ctx, offPeakReadShare*readRate, offPeakUploadRate, scale.getPeakDuration()); err != nil {
			return run, err
		}
	}
	t.isWarm = false
	if _, err := t.runPhase(ctx, readRate, offPeakUploadRate, rampDuration); err != nil {
		return run, err
	}
	if run.start, err = t.readCounters(); err != nil {
		return run, err
	}
	if err := t.injectFault(); err != nil {
		return run, err
	}
	if run.peak, err = t.runPhase(ctx, readRate, peakUploadRate, scale.getPeakDuration()); err != nil {
		return run, err
	}
	run.peakEnd, err = t.readCounters()
	return run, err
}

// runOffPeak completes the day of run. Maintenance that the system does not start by itself runs only now.
func (t *testbed) runOffPeak(ctx context.Context, peakReadRate float64, run *dayRun) error {
	tasks, ctx := errgroup.WithContext(ctx)
	maintenanceContext, stopMaintenance := context.WithCancel(ctx)
	tasks.Go(func() error { return t.system.runMaintenance(maintenanceContext) })
	tasks.Go(func() (err error) {
		defer stopMaintenance()
		scale := t.getScale()
		if run.offPeak, err = t.runPhase(ctx, offPeakReadShare*peakReadRate, offPeakUploadRate, scale.day-scale.getPeakDuration()); err != nil {
			return err
		}
		if system, isHaystore := t.system.(*agedHaystore); isHaystore {
			if run.oldestUnerasedDeleteAge, err = system.getOldestUnerasedDeleteAge(); err != nil {
				return err
			}
		}
		run.dayEnd, err = t.readCounters()
		return err
	})
	t.isWarm = true
	return tasks.Wait()
}

// measureDay runs a day with rate requests per second and hard disk at its peak. A day with a fault ends with the
// peak, and so does a day of a search once it has missed a target.
func (t *testbed) measureDay(ctx context.Context, rate float64) (measured report, err error) {
	readRate := t.profile.getPeakReadRate(rate)
	run, err := t.runPeak(ctx, readRate)
	if err != nil {
		return measured, t.deployment.appendLog(err)
	}
	measured.addMinimum(rateName, rate, 0)
	measured.checkMinimum("--disk-fill", t.options.diskFill, 1)
	t.reportPeak(&measured, run)
	switch {
	case t.profile.fault != noFault, t.options.isSearch && len(measured.missedTargets) > 0:
	case t.options.isPeakOnly:
		measured.missedTargets = append(measured.missedTargets, "--peak-only leaves the backlog unchecked")
	default:
		if err := t.runOffPeak(ctx, readRate, &run); err != nil {
			return measured, t.deployment.appendLog(err)
		}
		t.reportLatencies(&measured, "off-peak ", run.offPeak)
		t.reportDailyWork(&measured, run)
	}
	t.printReport(&measured)
	return measured, nil
}

// searchDays returns the figures of the day with the highest rate that meets every target.
func (t *testbed) searchDays(ctx context.Context) ([]figure, error) {
	best := []figure{{rateName, 0, true}}
	_, err := bench.FindHighestRate(t.profile.rate, func(rate float64) (bool, error) {
		if t.profile.getPeakReadRate(rate) == 0 {
			return false, nil
		}
		measured, err := t.repeatRejectedStep(func() (report, error) { return t.measureDay(ctx, rate) })
		isPassed := err == nil && len(measured.missedTargets) == 0
		if isPassed {
			best = measured.figures
		}
		return isPassed, err
	})
	if errors.Is(err, bench.ErrNoRate) {
		err = nil
	}
	return best, err
}
