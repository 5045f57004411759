package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// faultKinds maps each name to a function that injects the fault, waits and ends it.
var faultKinds = map[string]func(*fault){
	"kill":       applyToMachines(stopMachine((*machine).killProcess)),
	"terminate":  applyToMachines(stopMachine((*machine).terminateProcess)),
	"power-loss": applyToMachines(stopMachine((*machine).cutPower)),
	"pause":      applyToMachines((*machine).pauseProcess),
	"clock-step": applyToMachines(stepClocks),
	"dark-site":  darkenSite,

	wideStripesKind:     hitRacks,
	expiryClockStepKind: stepClocksTogether,

	"slow-disk":        applyToMachines(slowDisk),
	"hung-disk":        applyToMachines(hangDisk),
	"full-disk":        applyToNodes(fillDisk),
	"read-only-disk":   applyToNodes(makeDiskReadOnly),
	"bad-sector":       hideSectors,
	laggingReplicaKind: crashWhileReplicasLag,
	"io-errors":        applyToNodes(failDisk),

	"cut-link":           cutLink,
	"slow-link":          slowLink,
	"partition":          partitionMachines,
	"cut-from-directory": cutFromDirectories,
	"cut-pair":           cutPair,
	"cut-leaders":        cutLeaders,
	"cut-leader-nodes":   cutLeaderFromNodes,
	"slow-network":       applyToMachines(slowNetwork),
	"corrupt-network":    applyToMachines(corruptNetwork),
	"reset-connections":  applyToMachines(resetConnections),

	"bit-flip":      flipBits,
	"torn-tail":     tearTail,
	"last-copy":     leaveLastShard,
	"lost-file":     loseFile,
	"unlinked-file": unlinkFile,
	"readded-disk":  readdShortDisk,
	"lost-disk":     loseDisks,
	"rollback-disk": rollBackDisks,
	"late-return":   detachDisks,
	"clone":         cloneDisk,
	"lost-site":     loseSite,

	"lost-member":          loseMember,
	"rollback-members":     rollBackMembers,
	"rollback-directories": rollBackDirectories,
	isolatedRestartKind:    restartIsolatedSite,
	"lost-directory":       loseDirectory,
	substitutionKind:       substituteSite,
	namesKind:              rollBackNames,
	migrationKind:          rollBackNames,
	lifecycleKind:          startLifecycleProbe,
	s3PutsKind:             interruptPuts,
	tableServersKind:       hitTableServers,
	splitsKind:             splitRange,
	trimmingKind:           rollBackTrimmedNames,
	rangeRollbackKind:      rollBackAllRanges,
	restoreKind:            restoreBackup,
	returningDisksKind:     returnCurrentDisks,

	flashCacheKind:   fillFlashCaches,
	"remove-node":    removeNode,
	"drain":          drainNode,
	"operation":      startOperation,
	"large-upload":   uploadLargeObject,
	"batch-delete":   deleteBatch,
	"takedown":       takeDownObject,
	"recover":        recoverObject,
	eraseKind:        eraseObjects,
	"erasure-status": checkErasureStatus,
}

// parseKinds returns all kinds for an empty list.
func parseKinds(list string) ([]string, error) {
	all := slices.Sorted(maps.Keys(faultKinds))
	switch list {
	case "":
		return all, nil
	case "none":
		return nil, nil
	}
	kinds := strings.Split(list, ",")
	for _, kind := range kinds {
		if faultKinds[kind] == nil {
			return nil, fmt.Errorf("-kinds has %q, expected some of %q", kind, all)
		}
	}
	return kinds, nil
}

// injector is the part of a simulation that schedules the faults.
type injector struct {
	kinds []string
	// faultPhase ends when all faults are to be healed.
	faultPhase              context.Context
	faultCount, activeCount int
	// partialCutCount of the network's cuts are partial partitions.
	partialCutCount int
	// changedAt is when a fault last did something.
	changedAt time.Time
	// damagedAt is when one last destroyed or detached data.
	damagedAt time.Time
	// focus is the volume whose holders get most faults, so that they compound.
	focus cluster.VolumeID
	// trap, if set, sees each operation on a node's disk, and returns true to delay it until the next fault has begun.
	trap func(*machine, vfs.Operation) bool

	hasCorruption bool
	// lossyVolumes have had a file damaged, or have lost all four write replicas or the last shard of some needle.
	lossyVolumes map[string]bool
	// isDirectoryDamaged is set from a member's loss of data until its directory has recovered.
	isDirectoryDamaged   bool
	directoryDamageCount int
	// isExclusive is set while a fault that is only tolerated alone is in progress.
	isExclusive bool
	// copiedIDs have had their content stored a second time on purpose.
	copiedIDs                    map[string]bool
	largeUploadCount, splitCount int
	registerLosses               []registerLoss
	endedFaults                  []*fault
}

// fault is one fault in progress.
type fault struct {
	*simulation
	name string
	// trapped, if set, is about to run the disk operation that this fault waited for.
	trapped *machine
	targets []*machine
	// wasHealthy is set if the cluster had recovered from all earlier faults.
	wasHealthy bool
	// endedAt is zero while the fault is in progress.
	startedAt, endedAt time.Time
}

func drawKinds(list string) []string {
	kinds, _ := parseKinds(list) // validated at the start
	if list != "" {
		return kinds
	}
	kinds = slices.DeleteFunc(kinds, func(kind string) bool {
		return kind == laggingReplicaKind || kind == isolatedRestartKind || kind == expiryClockStepKind || kind == namesKind || kind == migrationKind || kind == returningDisksKind || kind == eraseKind || kind == flashCacheKind || kind == substitutionKind ||
			kind == tableServersKind || kind == splitsKind || kind == trimmingKind || kind == rangeRollbackKind || kind == restoreKind || kind == s3PutsKind || kind == lifecycleKind || kind == wideStripesKind
	})
	// A few kinds meet each other far more often than they would among all.
	return pickElements(kinds, pickElement([]int{3, 5, 8, 15, len(kinds)}))
}

// injectFaults returns when the last fault has ended.
func (s *simulation) injectFaults() {
	maxActiveCount, maxGap := 2+rand.N(5), drawDuration(10*time.Second, 2*time.Minute)
	s.logf("up to %d faults at once, of the kinds %v", maxActiveCount, s.kinds)
	var cancel context.CancelFunc
	s.faultPhase, cancel = context.WithTimeout(context.Background(), s.options.duration)
	defer cancel()
	for ; s.faultPhase.Err() == nil; wakeup.Sleep(s.faultPhase, drawDuration(20*time.Millisecond, maxGap)) {
		if s.activeCount >= maxActiveCount || s.isExclusive || len(s.kinds) == 0 {
			continue
		}
		s.updateFocus()
		kind, started := pickElement(s.kinds), &fault{simulation: s}
		if drawChance(0.4) {
			started.trapped = s.awaitDiskOperation()
		}
		started.wasHealthy = s.activeCount == 0 && !s.hasCorruption && time.Since(s.changedAt) > 10*time.Second && s.checkHealth() == nil
		s.faultCount++
		s.activeCount++
		started.name = fmt.Sprintf("fault %d (%s)", s.faultCount, kind)
		go started.run(faultKinds[kind])
	}
	if !waitUntil(convergenceTimeout+time.Minute, time.Second, func() bool { return s.activeCount == 0 }) {
		s.failf("%d faults never ended", s.activeCount)
	}
}

func (s *simulation) updateFocus() {
	if needles := s.listLiveNeedles(); len(needles) > 0 && (needles[s.focus] == nil || drawChance(0.15)) {
		s.focus = pickElement(slices.Sorted(maps.Keys(needles)))
	}
}

// trapConditions select a step of an append, of a job's output, of its commit, or of a removal.
var trapConditions = []func(vfs.Operation) bool{
	func(o vfs.Operation) bool {
		return o.Kind == vfs.OpSync && strings.HasSuffix(o.Path, volume.DataSuffix)
	},
	func(o vfs.Operation) bool {
		return o.Kind != vfs.OpTryRead && strings.HasSuffix(o.Path, vfs.PartialSuffix) && drawChance(0.2)
	},
	func(o vfs.Operation) bool { return o.Kind == vfs.OpRename },
	func(o vfs.Operation) bool {
		return o.Kind == vfs.OpRemove && !strings.HasSuffix(o.Path, vfs.PartialSuffix)
	},
}

// awaitDiskOperation returns a node that is about to take a critical step, and makes the step's volume the focus. It
// returns nil if none does soon.
func (s *simulation) awaitDiskOperation() (trapped *machine) {
	isCritical, triggered := pickElement(trapConditions), wakeup.NewSignal()
	s.trap = func(m *machine, operation vfs.Operation) bool {
		id, isShard := findVolume(operation.Path)
		if !isShard || !isCritical(operation) {
			return false
		}
		trapped, s.focus, s.trap = m, id, nil
		triggered.Notify()
		return true
	}
	triggered.Wait(s.faultPhase, 10*time.Second)
	s.trap = nil
	return trapped
}

func (s *simulation) observeOperation(m *machine, operation vfs.Operation) {
	if (operation.Kind == vfs.OpRename || operation.Kind == vfs.OpRemove) && strings.Contains(operation.Path, volume.DataSuffix) {
		s.logf("%s: %s %s", m, operation.Kind, operation.Path)
	}
	if s.trap != nil && s.trap(m, operation) {
		time.Sleep(time.Microsecond)
	}
}

func (f *fault) run(inject func(*fault)) {
	f.startedAt = time.Now()
	inject(f)
	f.recordChange("has ended")
	f.endedAt, f.endedFaults = time.Now(), append(f.endedFaults, f)
	for _, m := range f.targets {
		m.faultCount, m.faultEndedAt = m.faultCount-1, time.Now()
	}
	f.activeCount--
}

func (f *fault) recordChange(format string, arguments ...any) {
	f.changedAt = time.Now()
	f.logf("%s %s", f.name, fmt.Sprintf(format, arguments...))
}

// addTargets exempts the gateways of targets from the time limits of P4.
func (f *fault) addTargets(targets ...*machine) []*machine {
	for _, m := range targets {
		m.faultCount++
	}
	f.targets = append(f.targets, targets...)
	f.recordChange("hits %v", targets)
	return targets
}

// waitForRepair lasts from a short interruption to more than repair_grace.
func (f *fault) waitForRepair() {
	wakeup.Sleep(f.faultPhase, drawDuration(200*time.Millisecond, pickElement([]time.Duration{20 * time.Second, 2 * time.Minute, 30 * time.Minute})))
	f.changedAt = time.Now()
}

// pickNodes prefers the trapped node and the holders of the focus.
func (f *fault) pickNodes(count int) []*machine {
	shards := f.listShards(f.focus)
	candidates := f.listMachines(func(m *machine) bool {
		return slices.ContainsFunc(shards, func(h shard) bool { return h.machine == m })
	})
	if len(candidates) == 0 || drawChance(0.2) {
		candidates = f.listNodes(bothSites...)
	}
	picked := pickElements(candidates, count)
	if f.trapped != nil && !slices.Contains(picked, f.trapped) && drawChance(0.7) {
		picked[0] = f.trapped
	}
	return f.addTargets(picked...)
}

// pickMembers takes members of one site, and prefers the leader.
func (f *fault) pickMembers(count int) []*machine {
	site := pickElement(bothSites)
	members := pickElements(f.listMembers(site), membersPerSite)
	if index := slices.IndexFunc(members, func(m *machine) bool { return m.name == f.status.Sites[site].Directory.Leader }); index > 0 && drawChance(0.6) {
		members[0], members[index] = members[index], members[0]
	}
	return f.addTargets(members[:count]...)
}

func drawTargetCount() int { return pickElement([]int{1, 1, 1, 2, 2, 3, 4, 5}) }

func (f *fault) pickMachines() []*machine {
	if drawChance(0.35) {
		return f.pickMembers(drawTargetCount())
	}
	return f.pickNodes(drawTargetCount())
}

// machineFault begins a fault on one machine, and returns the function that ends it.
type machineFault func(*machine) (repair func())

// applyFault repairs the targets one by one.
func (f *fault) applyFault(targets []*machine, inject machineFault) {
	var repairs []func()
	for _, m := range targets {
		repairs = append(repairs, inject(m))
		f.changedAt = time.Now()
	}
	for index, repair := range repairs {
		if index == 0 || drawChance(1/float64(len(repairs))) {
			f.waitForRepair()
		}
		f.recordChange("leaves %s", targets[index])
		repair()
	}
}

func applyToMachines(inject machineFault) func(*fault) {
	return func(f *fault) { f.applyFault(f.pickMachines(), inject) }
}

func applyToNodes(inject machineFault) func(*fault) {
	return func(f *fault) { f.applyFault(f.pickNodes(drawTargetCount()), inject) }
}
