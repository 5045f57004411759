package recovery

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// injectFunc starts a fault and returns the function that ends it, or nil if the failure model or another fault of
// the round rules it out.
type injectFunc func(*faultInjector) (repair func())

// targetFunc is an injectFunc for one given process.
type targetFunc func(*faultInjector, clusterfile.Process) (repair func())

type faultKind struct {
	name   string
	inject injectFunc
}

var faultKinds = []faultKind{
	{"kill-node", applyToNode(killProcess)},
	{"kill-members", applyToMembers(killProcess)},
	{"power-loss", applyToNode(losePower)},
	{"pause-node", applyToNode(pauseProcess)},
	{"pause-members", applyToMembers(pauseProcess)},
	{"slow-node", applyToNode(slowProcess)},
	{"slow-members", applyToMembers(slowProcess)},
	{"slow-disk", applyToNode(slowDisk)},
	{"disk-full", applyToNode(fillDisk)},
	{"io-errors", applyToNode(failDisk)},
	{"interrupt-job", applyToNode(interruptJob)},
	{"node-clock-jump", applyToNode(stepClocks)},
	{"member-clock-jump", applyToMembers(stepClocks)},
	{"isolate-node", applyToNode(isolateProcess)},
	{"isolate-members", applyToMembers(isolateProcess)},
	{"cut-from-directory", applyToNode(cutFromDirectory)},
	{"cut-link", func(f *faultInjector) func() { return cutLink(f, [2]bool{true, true}) }},
	{"cut-link-one-way", func(f *faultInjector) func() {
		isFromA := f.random.IntN(2) == 0
		return cutLink(f, [2]bool{isFromA, !isFromA})
	}},
	{"slow-link", slowLink},
	{"site-loss", loseSite},
	{"wipe-store", damageStore(wipeData)},
	{"wipe-member", damageMember(wipeData)},
	{"rollback-store", damageStore(rollBackData)},
	{"rollback-member", damageMember(rollBackData)},
	{"clone-store", damageStore(cloneStore)},
	{"bit-flips", damageStore(flipBits)},
}

func applyToTargets(f *faultInjector, inject targetFunc, count int, candidates []clusterfile.Process) func() {
	var repairs []func()
	for _, target := range f.reserveTargets(count, candidates) {
		if repair := inject(f, target); repair != nil {
			repairs = append(repairs, repair)
		}
	}
	if repairs == nil {
		return nil
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
	}
}

func applyToNode(inject targetFunc) injectFunc {
	return func(f *faultInjector) func() { return applyToTargets(f, inject, 1, f.ListNodes()) }
}

// applyToMembers takes one to three members of a site, so that it often hits the leader and sometimes the majority.
func applyToMembers(inject targetFunc) injectFunc {
	return func(f *faultInjector) func() {
		return applyToTargets(f, inject, 1+f.random.IntN(3), f.Sites[f.random.IntN(2)].Directory)
	}
}

func damageStore(inject targetFunc) injectFunc {
	return func(f *faultInjector) func() {
		if f.damagedStoreCount == f.maxDamagedStores {
			return nil
		}
		f.damagedStoreCount++
		return applyToTargets(f, inject, 1, f.ListNodes())
	}
}

func damageMember(inject targetFunc) injectFunc {
	return func(f *faultInjector) func() {
		site := f.random.IntN(2)
		if f.damagedMemberCounts[site] == maxDamagedMembersPerSite {
			return nil
		}
		f.damagedMemberCounts[site]++
		return applyToTargets(f, inject, 1, f.Sites[site].Directory)
	}
}

func killProcess(f *faultInjector, target clusterfile.Process) func() {
	f.KillProcesses(target)
	return func() { f.restartAndProbe(target) }
}

func losePower(f *faultInjector, target clusterfile.Process) func() {
	f.CutPower(target)
	return func() { f.restartAndProbe(target) }
}

func pauseProcess(f *faultInjector, target clusterfile.Process) func() {
	require.NoError(f.T, f.SignalProcess(target.Name, syscall.SIGSTOP))
	endPause := f.BeginFault(history.Pause, target)
	return func() {
		defer endPause()
		if f.isSoak { // the reads wait in the sockets, and are served the moment the gateway resumes
			f.startProbe(target, func() bool { return true })
			time.Sleep(300 * time.Millisecond)
		}
		require.NoError(f.T, f.SignalProcess(target.Name, syscall.SIGCONT))
	}
}

// slowProcess lets the target run for a tenth of the time.
func slowProcess(f *faultInjector, target clusterfile.Process) func() {
	ctx, cancel := context.WithCancel(f.T.Context())
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for ctx.Err() == nil {
			// A failure means that the process has ended, which the cluster reports by itself.
			_ = f.SignalProcess(target.Name, syscall.SIGSTOP)
			time.Sleep(180 * time.Millisecond)
			_ = f.SignalProcess(target.Name, syscall.SIGCONT)
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() { cancel(); throttle.Wait() }
}

func slowDisk(f *faultInjector, target clusterfile.Process) func() {
	f.UpdatePlan(target, func(plan *faults.Plan) { plan.DiskDelay = f.pickDuration(50*time.Millisecond, time.Second) })
	return func() { f.UpdatePlan(target, func(plan *faults.Plan) { plan.DiskDelay = 0 }) }
}

func fillDisk(f *faultInjector, target clusterfile.Process) func() {
	f.UpdatePlan(target, func(plan *faults.Plan) { plan.IsDiskFull = true })
	return func() { f.UpdatePlan(target, func(plan *faults.Plan) { plan.IsDiskFull = false }) }
}

// failDisk ends with a restart, because a store does not trust a failed disk again until it mounts it anew.
func failDisk(f *faultInjector, target clusterfile.Process) func() {
	f.MayExit.Store(target.Name, true) // a node that is still starting may find no usable disk
	f.UpdatePlan(target, func(plan *faults.Plan) { plan.DiskErrorRate = []float64{0.05, 0.5, 1}[f.random.IntN(3)] })
	return func() {
		f.KillProcesses(target)
		f.UpdatePlan(target, func(plan *faults.Plan) { plan.DiskErrorRate = 0 })
		f.restartAndProbe(target)
	}
}

// interruptJob hits the target at a random disk operation of the next shards that it builds.
func interruptJob(f *faultInjector, target clusterfile.Process) func() {
	action := []faults.TrapAction{faults.TrapPowerLoss, faults.TrapPause, faults.TrapDiskFull}[f.random.IntN(3)]
	f.MayExit.Store(target.Name, true)
	endDataLoss := f.BeginFault(history.DataLoss, target)
	f.UpdatePlan(target, func(plan *faults.Plan) { plan.Trap, plan.TrapStep = action, 1+f.random.Int64N(12) })
	return func() {
		f.UpdatePlan(target, func(plan *faults.Plan) { plan.Trap = "" })
		if action == faults.TrapPowerLoss {
			f.KillProcesses(target)
			endDataLoss()
			f.restartAndProbe(target)
			return
		}
		time.Sleep(4 * faults.PollInterval) // an operation in progress may still trigger the trap
		require.NoError(f.T, f.SignalProcess(target.Name, syscall.SIGCONT))
		f.MayExit.Delete(target.Name)
	}
}

// stepClocks moves the wall clock by up to 40 days and back, and the lease clock ahead as a suspension does.
func stepClocks(f *faultInjector, target clusterfile.Process) func() {
	const maxOffset = 40 * 24 * time.Hour
	endStep := f.BeginFault(history.ClockStep, target)
	f.UpdatePlan(target, func(plan *faults.Plan) {
		plan.WallClockOffset = f.pickDuration(-maxOffset, maxOffset)
		plan.SuspendedTime += f.pickDuration(0, 2*time.Minute)
	})
	return func() {
		f.UpdatePlan(target, func(plan *faults.Plan) { plan.WallClockOffset = 0 })
		endStep()
	}
}

// isolateProcess drops what the target sends, what it receives, or both.
func isolateProcess(f *faultInjector, target clusterfile.Process) func() {
	const dropSent, dropReceived = 1, 2
	directions := 1 + f.random.IntN(3)
	for _, peer := range f.ListProcesses() {
		if peer != target && directions&dropSent != 0 {
			f.BlockTraffic(target, peer)
		}
		if peer != target && directions&dropReceived != 0 {
			f.BlockTraffic(peer, target)
		}
	}
	return f.UnblockTraffic
}

func (f *faultInjector) findSite(node clusterfile.Process) clusterfile.Site {
	return f.Sites[slices.IndexFunc(f.Sites, func(site clusterfile.Site) bool { return slices.Contains(site.Nodes, node) })]
}

func cutFromDirectory(f *faultInjector, target clusterfile.Process) func() {
	f.SeparateProcess(target, f.findSite(target).Directory...)
	return f.UnblockTraffic
}

// reserveLink reports whether the link was free.
func (f *faultInjector) reserveLink() bool {
	wasReserved := f.isLinkReserved
	f.isLinkReserved = true
	return !wasReserved
}

func cutLink(f *faultInjector, cutFrom [2]bool) func() {
	if !f.reserveLink() {
		return nil
	}
	f.SetLinkCut(cutFrom)
	endPartition := f.BeginInterval(history.Partition)
	return func() {
		endPartition(f.targets...)
		f.SetLinkCut([2]bool{})
	}
}

func slowLink(f *faultInjector) func() {
	if !f.reserveLink() {
		return nil
	}
	var original link.Conditions
	f.UpdateLink(func(conditions *link.Conditions) {
		original = *conditions
		*conditions = link.Conditions{RoundTrip: f.pickDuration(80*time.Millisecond, time.Second), Jitter: 100 * time.Millisecond, Bandwidth: 20e6}
	})
	return func() { f.UpdateLink(func(conditions *link.Conditions) { *conditions = original }) }
}

// loseSite cuts the link, and the power of all machines of one site.
func loseSite(f *faultInjector) func() {
	site := cluster.Site(f.random.IntN(2))
	processes := f.ListSiteProcesses(site)
	if f.isLinkReserved || f.reserveTargets(len(processes), processes) == nil {
		return nil
	}
	healLink := cutLink(f, [2]bool{true, true})
	f.CutPower(f.Sites[site].Nodes...)
	f.KillProcesses(processes...)
	return func() {
		healLink()
		f.restartAndProbe(processes...)
	}
}

func wipeData(f *faultInjector, target clusterfile.Process) func() {
	f.DestroyProcesses(target)
	return func() { f.restartAndProbe(target) }
}

// rollBackData returns the target's disk, at the end of the round, to its state at the start.
func rollBackData(f *faultInjector, target clusterfile.Process) func() {
	snapshot := target.DataDirectory + ".snapshot"
	f.CopyData(target, snapshot)
	return func() {
		start := wipeData(f, target)
		require.NoError(f.T, os.Rename(snapshot, target.DataDirectory))
		start()
	}
}

// cloneStore runs the target on a copy of another node's disk, and then gives it an empty one.
func cloneStore(f *faultInjector, target clusterfile.Process) func() {
	sources := f.reserveTargets(1, f.findSite(target).Nodes)
	if sources == nil {
		return nil
	}
	f.DestroyProcesses(target)
	f.CopyData(sources[0], target.DataDirectory)
	f.MayExit.Store(target.Name, true) // refusing the clone is correct
	require.NoError(f.T, f.StartProcess(target.Name))
	return func() { wipeData(f, target)() }
}

// flipBits corrupts about a third of the target's data and index files while it runs.
func flipBits(f *faultInjector, target clusterfile.Process) func() {
	random := f.forkRandom()
	paths, _ := harness.ListFiles(target) // a store that is still starting has none
	for _, path := range paths {
		if (strings.HasSuffix(path, volume.DataSuffix) || strings.HasSuffix(path, volume.IndexSuffix)) && random.IntN(3) == 0 {
			f.flipBit(path, random, random.Int64N)
		}
	}
	return func() {}
}

// flipBit ignores a file that is empty or has been removed.
func (f *faultInjector) flipBit(path string, random *rand.Rand, pickOffset func(size int64) int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	require.NoError(f.T, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(f.T, err)
	if info.Size() == 0 {
		return
	}
	offset, value := pickOffset(info.Size()), make([]byte, 1)
	if _, err = file.ReadAt(value, offset); err == nil {
		_, err = file.WriteAt([]byte{value[0] ^ 1<<random.IntN(8)}, offset)
	}
	require.NoError(f.T, err)
}

func TestManualListsEveryFault(t *testing.T) {
	page := string(harness.ReadFileContent(t, "../../docs/develop/testing.md"))
	requireListed := func(name string) {
		if !strings.Contains(page, "`"+name+"`") {
			t.Errorf("docs/develop/testing.md does not list the fault %s", name)
		}
	}
	for _, kind := range soakProfile.kinds {
		requireListed(kind.name)
	}
	for _, fault := range exclusiveFaults {
		requireListed(fault.name)
	}
}
