package compare

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/diskemulator"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// faultyNode is the index of the node that a fault hits. It is in site a.
	faultyNode = 3
	// idleDuration without a large write to a hard disk means that no conversion is pending.
	idleDuration = 4 * time.Second

	refillStepCount      = 16
	refillObjectsPerNode = 20
	refillInterval       = 750 * time.Millisecond
)

// storageSystem is what differs between the systems of the production benchmark. Nodes are indexed as in diskArray.
type storageSystem interface {
	getTarget() bench.Target
	getNodePID(node int) int
	// loadColdData has generator upload objectCount objects, erasure-codes them onto the hard disks and marks them cold.
	loadColdData(ctx context.Context, generator *bench.Generator, objectCount int) error
	// limitWriters directs uploads to the open volumes of nodeCount nodes.
	limitWriters(generator *bench.Generator, nodeCount int)
	// runMaintenance does, until ctx ends, the background work that the system does not start by itself.
	runMaintenance(ctx context.Context) error
	// finishMaintenance completes the conversions that runMaintenance has left.
	finishMaintenance(ctx context.Context) error
	// countScrubbedBytes returns a counter of the bytes verified on hard disks.
	countScrubbedBytes() (float64, error)
}

// testbed is one system on its emulated disks, with cold and recent data.
type testbed struct {
	options    *productionOptions
	profile    profile
	systemName string
	deployment *deployment
	disks      *diskArray
	system     storageSystem
	generator  *bench.Generator
	evictor    sync.WaitGroup
	// isWarm is set after the off-peak hours of a day, which the next peak can follow at once.
	isWarm bool
	// rejectedStepCount counts the current profile's steps with too long a dispatch lag.
	rejectedStepCount int
}

func (t *testbed) getNodesPerSite() int {
	if t.profile.fault == deadRackFlash {
		return max(t.options.nodesPerSite, rackCount+1)
	}
	return t.options.nodesPerSite
}

func (t *testbed) getNodeCount() int { return 2 * t.getNodesPerSite() }
func (t *testbed) getDiskCount() int { return t.getNodeCount() * t.profile.disksPerNode }

// getLoadedDiskCount returns the hard disks of the sites that take requests.
func (t *testbed) getLoadedDiskCount() int {
	if t.profile.hasDarkSite() {
		return t.getDiskCount() / 2
	}
	return t.getDiskCount()
}

func (t *testbed) getFlashSize() units.Bytes {
	switch {
	case !t.profile.hasFlash:
		return 0
	case t.systemName == peerName:
		return peerFlashDiskSize
	case t.profile.isAged():
		return units.Bytes(t.getScale().getFlashBytes())/units.Bytes(t.getNodeCount())/units.MiB*units.MiB + diskemulator.JournalSize
	}
	return flashDiskSize
}

func (t *testbed) start(ctx context.Context, seed uint64) (err error) {
	o, d := t.options, t.deployment
	binary, arguments := o.haystorePath, o.haystoreArguments
	if t.systemName == baselineName {
		binary, arguments = o.baselinePath, nil
	}
	if t.systemName != peerName && t.profile.hasFlash && !supportsFlash(ctx, binary) {
		fmt.Fprintf(o.progress, "%s has no flash tier, and runs on the hard disks alone\n", t.systemName)
		t.profile.hasFlash = false
	}
	if t.disks, err = startDiskArray(d, t.getNodeCount(), t.profile.disksPerNode, t.getFlashSize()); err != nil {
		return err
	}
	if err := t.disks.setAllStates(diskemulator.Untimed); err != nil {
		return err
	}
	if d.cgroup, err = createMemoryCgroup(nodeMemory * units.Bytes(t.getNodeCount())); err != nil {
		return err
	}
	workload := t.profile.buildWorkload(seed)
	if t.systemName == peerName {
		workload.Route = bench.RouteDirect
	}
	switch {
	case t.systemName == peerName:
		t.system, err = startSeaweedOnDisks(ctx, t)
	case t.profile.isAged():
		t.system, err = startAgedHaystore(ctx, t, binary, arguments)
	default:
		t.system, err = startHaystoreOnDisks(ctx, t, binary, arguments)
	}
	if err != nil {
		return err
	}
	workload.PreloadCount = 1
	if t.generator, err = bench.NewGenerator(ctx, workload, t.system.getTarget(), nil); err != nil {
		return err
	}
	if t.profile.isAged() {
		return t.loadAgedData(ctx)
	}
	if err := t.loadColdData(ctx); err != nil {
		return fmt.Errorf("load cold data: %w", err)
	}
	if err := t.loadRecentData(ctx); err != nil {
		return fmt.Errorf("load recent data: %w", err)
	}
	return t.generator.WarmCaches(ctx)
}

func (t *testbed) loadColdData(ctx context.Context) error {
	if t.profile.coldFraction == 0 {
		return nil
	}
	if err := t.system.loadColdData(ctx, t.generator, coldObjectsPerDisk*t.getDiskCount()*t.profile.coldDataFactor); err != nil {
		return err
	}
	coldFiles := t.disks.listDataFiles(t.disks.listHardDisks()...)
	t.evictor.Go(func() { evictFiles(t.deployment.running, func() []string { return coldFiles }) })
	return nil
}

func (t *testbed) stop() {
	if t.generator != nil {
		t.generator.Close()
	}
	if t.disks != nil {
		_ = t.disks.setAllStates(diskemulator.Untimed) // fails only if the emulator has ended
		t.deployment.stopProcesses()
		t.evictor.Wait()
		t.disks.stop()
	}
	t.deployment.stop()
}

// loadRecentData fills the flash disks, and leaves the open volumes at evenly spread lengths, so that they do not all
// fill at once.
func (t *testbed) loadRecentData(ctx context.Context) error {
	if !t.profile.isSteadyState {
		return t.generator.Preload(ctx, recentObjectsPerNode*t.getNodeCount()/3) // enough to fill the record caches
	}
	nodeCount := t.getNodeCount()
	for writerCount := 1; writerCount <= nodeCount; writerCount++ {
		t.system.limitWriters(t.generator, writerCount)
		if err := t.generator.Preload(ctx, 2*recentObjectsPerNode*writerCount/(nodeCount+1)); err != nil {
			return err
		}
	}
	// So fast a load makes too many volumes leave the flash disks. A slower one refills them.
	for step := 0; step < refillStepCount && t.profile.hasFlash; step++ {
		wakeup.Sleep(ctx, refillInterval)
		if err := t.generator.Preload(ctx, refillObjectsPerNode*nodeCount); err != nil {
			return err
		}
	}
	_, err := t.finishDeferredWrites(ctx)
	return err
}

// finishDeferredWrites waits for pending conversions, and returns the usage of the hard disks after them.
func (t *testbed) finishDeferredWrites(ctx context.Context) (usage diskemulator.Usage, err error) {
	if err := t.system.finishMaintenance(ctx); err != nil {
		return nil, err
	}
	for lastWriteTime := time.Now(); time.Since(lastWriteTime) < idleDuration && ctx.Err() == nil; wakeup.Sleep(ctx, idleDuration/10) {
		previous := usage[diskemulator.LargeWrite]
		if usage, err = t.disks.sumUsage(t.disks.listHardDisks()); err != nil {
			return nil, err
		}
		if usage[diskemulator.LargeWrite] != previous {
			lastWriteTime = time.Now()
		}
	}
	return usage, ctx.Err()
}

// counters are read at both ends of the measured time.
type counters struct {
	hard, flash                   diskemulator.Usage
	scrubbedBytes, usedFlashShare float64
	// hardDiskImageCount is the stores' count of the images that clients have read from hard disks.
	purgeCount, hardDiskImageCount float64
}

func (t *testbed) readCounters() (counters, error) {
	hard, hardErr := t.disks.sumUsage(t.disks.listHardDisks())
	flash, flashErr := t.disks.sumUsage(t.disks.flashNames)
	if !t.profile.isSteadyState {
		return counters{hard: hard, flash: flash}, errors.Join(hardErr, flashErr)
	}
	scrubbedBytes, scrubErr := t.system.countScrubbedBytes()
	usedFlashShare, spaceErr := t.disks.getUsedFlashShare()
	current := counters{hard: hard, flash: flash, scrubbedBytes: scrubbedBytes, usedFlashShare: usedFlashShare}
	if system, isAged := t.system.(*agedHaystore); isAged {
		current.purgeCount, current.hardDiskImageCount = system.countPurges(), system.countHardDiskImageReads()
	}
	return current, errors.Join(hardErr, flashErr, scrubErr, spaceErr)
}

// measureRate runs the profile at rate requests per second and hard disk.
func (t *testbed) measureRate(ctx context.Context, rate float64, warmup, duration time.Duration) (report, error) {
	run, err := t.runLoad(ctx, rate, warmup, duration)
	if err != nil {
		return report{}, t.deployment.appendLog(err)
	}
	if t.profile.isSteadyState {
		usage, err := t.finishDeferredWrites(ctx)
		if err != nil {
			return report{}, err
		}
		run.deferredBytes = usage[diskemulator.LargeWrite].ByteCount - run.end.hard[diskemulator.LargeWrite].ByteCount
	}
	measured := t.buildReport(run)
	if t.profile.fault >= fullFlash {
		if _, err := t.generator.ReadBack(ctx); err != nil {
			measured.missedTargets = append(measured.missedTargets, "read back: "+err.Error())
		}
	}
	t.printReport(&measured)
	return measured, t.checkAnswers(run.result)
}

// printReport adds the count of missed targets to the figures, and prints them.
func (t *testbed) printReport(measured *report) {
	measured.figures = append(measured.figures, figure{name: "missed targets", value: float64(len(measured.missedTargets))})
	fmt.Fprintf(t.options.progress, "%s %s: %v\n  missed: %s\n", t.profile.name, t.systemName, measured.figures, strings.Join(measured.missedTargets, "; "))
}

// checkAnswers prints examples of failures, and returns an error for a wrong answer of haystore.
func (t *testbed) checkAnswers(result *bench.Result) error {
	for _, example := range result.Errors {
		fmt.Fprintln(t.options.progress, "  example of a failure:", example)
	}
	err := result.CheckAnswers()
	if err != nil && t.systemName == peerName {
		fmt.Fprintln(t.options.progress, "  counted as failures:", err)
		return nil
	}
	return err
}

// runLoad times the disks, sends the load and injects the profile's fault.
func (t *testbed) runLoad(ctx context.Context, rate float64, warmup, duration time.Duration) (run loadRun, err error) {
	if err := t.disks.setAllStates(diskemulator.Healthy); err != nil {
		return run, err
	}
	if err := t.prepareFault(ctx); err != nil {
		return run, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	maintenanceContext, stopMaintenance := context.WithCancel(ctx)
	defer stopMaintenance()
	tasks.Go(func() error { return t.system.runMaintenance(maintenanceContext) })
	tasks.Go(func() (err error) {
		startTime := time.Now().Add(warmup)
		wakeup.Sleep(ctx, time.Until(startTime))
		if run.start, err = t.readCounters(); err != nil {
			return err
		}
		if err := t.injectFault(); err != nil {
			return err
		}
		wakeup.Sleep(ctx, time.Until(startTime.Add(duration)))
		if t.profile.fault == pausedNode {
			_ = syscall.Kill(t.system.getNodePID(faultyNode), syscall.SIGCONT)
		}
		run.end, err = t.readCounters()
		return err
	})
	if t.profile.fault == coldCDN || t.profile.fault == export {
		cold, coldRate := t.generator.NewExport(overloadRetryCount), coldCDNFactor*t.profile.coldFraction*rate*float64(t.getLoadedDiskCount())
		if t.profile.fault == coldCDN {
			cold, rate = t.generator.SplitColdReads(overloadRetryCount), rate*(1-t.profile.coldFraction)
		}
		tasks.Go(func() error {
			summary, err := measureLoad(ctx, cold, coldRate, warmup, duration)
			fmt.Fprintf(t.options.progress, "  cold reads: %.0f of %.0f a second succeeded\n", summary.Goodput, coldRate)
			return err
		})
	}
	tasks.Go(func() (err error) {
		defer stopMaintenance()
		t.generator.SetWindow(warmup, duration)
		run.result, err = t.generator.Run(ctx, rate*float64(t.getLoadedDiskCount()))
		return errors.Join(err, t.disks.SetState(diskemulator.Untimed, t.disks.listHardDisks()...))
	})
	err = tasks.Wait()
	return run, err
}

// prepareFault keeps requests from the gateways that the fault hits, as a load balancer would. A site goes dark before
// the warmup, so that the repair has begun when the measurement does.
func (t *testbed) prepareFault(ctx context.Context) error {
	sites := t.system.getTarget().GetSites()
	switch t.profile.fault {
	case pausedNode:
		t.generator.ExcludeGateways([]string{sites[0][faultyNode]})
	case isolatedSite:
		t.generator.ExcludeGateways(sites[1])
		return t.system.(*agedHaystore).runDevCommand(ctx, "link", "cut")
	case darkSite:
		t.generator.ExcludeGateways(append([]string{sites[0][faultyNode]}, sites[1]...))
		return errors.Join(t.system.(*haystoreSystem).runDevCommand(ctx, "link", "cut"), syscall.Kill(t.system.getNodePID(faultyNode), syscall.SIGKILL))
	}
	return nil
}

// injectFault acts at the start of the measured time, which thus includes the fault's detection.
func (t *testbed) injectFault() error {
	switch fault := t.profile.fault; {
	case fault == pausedNode:
		return syscall.Kill(t.system.getNodePID(faultyNode), syscall.SIGSTOP)
	case fault == slowDisk:
		return t.disks.SetState(diskemulator.Slow, t.disks.hardNames[faultyNode][0])
	case !t.profile.hasFlash:
	case fault == fullFlash:
		return t.disks.fillDisk(t.disks.flashNames[faultyNode])
	case fault == stalledFlash:
		return t.disks.SetState(diskemulator.Stalled, t.disks.flashNames[faultyNode])
	case fault == deadFlash:
		return t.disks.SetState(diskemulator.Dead, t.disks.flashNames[faultyNode])
	case fault == deadRackFlash:
		var names []string
		for node := 0; node < t.getNodesPerSite(); node += rackCount {
			names = append(names, t.disks.flashNames[node])
		}
		return t.disks.SetState(diskemulator.Dead, names...)
	}
	return nil
}
