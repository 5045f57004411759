package main

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/simulator/network"
)

// The faults in this file destroy nothing that has been synced.

func stopMachine(stop func(*machine)) machineFault {
	return func(m *machine) func() { return m.keepStopped(stop) }
}

// stepClocks moves the wall clock and later moves it back. It may also advance the lease clock, as a suspension does.
func stepClocks(m *machine) func() {
	step := drawDuration(time.Second, maxClockStep) * pickElement([]time.Duration{-1, 1})
	m.simulation.logf("clock of %s steps by %s", m, step)
	m.stepWallClock(step)
	if drawChance(0.3) {
		m.suspendedTime += rand.N(2 * time.Minute)
	}
	return func() { m.stepWallClock(-step) }
}

func (f *fault) addSiteTargets(site cluster.Site) []*machine {
	return f.addTargets(pickElements(f.listMachines(func(m *machine) bool { return m.site == site }), len(f.machines))...)
}

func darkenSite(f *fault) {
	targets := f.addSiteTargets(pickElement(bothSites))
	endPartition := f.beginPartition()
	f.applyFault(targets, func(m *machine) func() {
		release := m.keepStopped((*machine).cutPower)
		return func() { endPartition(); release() }
	})
}

func addTemporarily[Number int | float64 | time.Duration](total *Number, amount Number) (subtract func()) {
	*total += amount
	return func() { *total -= amount }
}

// pickDisk takes a node's data_dir less often than its other disks.
func (m *machine) pickDisk() *disk {
	return m.disks[pickElement(slices.Concat(m.listStoreMounts(), m.listStoreMounts(), slices.Sorted(maps.Keys(m.disks))))]
}

// pickFaultyDisk is pickDisk for a fault that cannot be skipped.
func (m *machine) pickFaultyDisk() *disk {
	picked := m.pickDisk()
	m.recordDiskFault(picked)
	return picked
}

func (m *machine) recordDiskFault(target *disk) {
	if target == m.disks[dataMount] {
		m.recordDataDirectoryFault()
	}
}

func slowDisk(m *machine) func() {
	return addTemporarily(&m.pickFaultyDisk().extraDelay, drawDuration(20*time.Millisecond, 3*time.Second))
}

func hangDisk(m *machine) func() { return addTemporarily(&m.pickFaultyDisk().hangCount, 1) }

func fillDisk(m *machine) func() {
	filled := m.pickFaultyDisk()
	subtract := addTemporarily(&filled.fullCount, 1)
	filled.updateCapacity()
	return func() { subtract(); filled.updateCapacity() }
}

// makeDiskReadOnly and failDisk end with a restart, as the repair of a file system does.
func makeDiskReadOnly(m *machine) func() {
	subtract := addTemporarily(&m.pickFaultyDisk().readOnlyCount, 1)
	return func() { subtract(); m.restartProcess() }
}

func failDisk(m *machine) func() {
	subtract := addTemporarily(&m.pickFaultyDisk().failureCount, 1)
	return func() { subtract(); m.restartProcess() }
}

// beginPartition declares to the checker that the sites cannot reach each other. If the cluster was healthy and has
// no other fault, it also declares that no read may fail. Only the first call of end counts.
func (f *fault) beginPartition() (end func()) {
	start, faultCount, hasEnded := time.Now(), f.faultCount, false
	return func() {
		if hasEnded {
			return
		}
		hasEnded = true
		// A request that was sent to a stopped machine can wait for its whole timeout.
		impaired := f.listMachines(func(m *machine) bool { return m.faultCount > 0 || start.Sub(m.faultEndedAt) < 30*time.Second })
		interval := history.Event{Kind: history.Partition, Start: start.Add(f.network.LinkDelay), End: time.Now(), ExemptURLs: mapMachines(impaired, (*machine).getURL)}
		f.client.Recorder.Record(interval)
		if interval.Kind = history.Availability; f.wasHealthy && f.faultCount == faultCount {
			f.client.Recorder.Record(interval)
		}
	}
}

// cutTraffic drops the packets from the first group to the second, those in the other direction, or both.
func (f *fault) cutTraffic(isAcross func(first, second *network.Host) bool) (heal func()) {
	direction := pickElement([]string{"both", "both", "outbound", "inbound"})
	f.recordChange("cuts the direction: %s", direction)
	return f.network.AddCut(func(sender, receiver *network.Host) bool {
		return direction != "inbound" && isAcross(sender, receiver) || direction != "outbound" && isAcross(receiver, sender)
	})
}

func cutLink(f *fault) {
	defer f.cutTraffic(func(first, second *network.Host) bool { return first.Site < second.Site })()
	defer f.beginPartition()()
	f.waitForRepair()
}

func hasHost(machines []*machine, host *network.Host) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.host == host })
}

// partitionMachines separates some machines from all others, or from a random half of them.
func partitionMachines(f *fault) {
	inside, outside := f.pickMachines(), pickElements(f.machines, len(f.machines)/pickElement([]int{1, 1, 2}))
	defer f.cutTraffic(func(first, second *network.Host) bool {
		return hasHost(inside, first) && !hasHost(inside, second) && hasHost(outside, second)
	})()
	f.waitForRepair()
}

// cutFromDirectories leaves nodes reachable while their leases may expire.
func cutFromDirectories(f *fault) {
	nodes := f.pickNodes(drawTargetCount())
	members := f.listMembers(nodes[0].site)
	if drawChance(0.7) {
		members = append(members, f.listMembers(nodes[0].site.GetPeer())...)
	}
	defer f.cutTraffic(func(first, second *network.Host) bool { return hasHost(nodes, first) && hasHost(members, second) })()
	f.waitForRepair()
}

func slowLink(f *fault) {
	delay := drawDuration(30*time.Millisecond, 500*time.Millisecond)
	f.recordChange("adds %s each way", delay)
	defer addTemporarily(&f.network.LinkDelay, delay)()
	f.waitForRepair()
}

func slowNetwork(m *machine) func() {
	return addTemporarily(&m.host.ExtraDelay, drawDuration(10*time.Millisecond, 3*time.Second))
}

func corruptNetwork(m *machine) func() { return addTemporarily(&m.host.CorruptionRate, 0.02) }

func resetConnections(m *machine) func() {
	m.host.ResetConnections()
	return m.host.ResetConnections
}
