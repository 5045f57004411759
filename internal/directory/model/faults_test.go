package model_test

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

func (s *site) restartMachine(m *machine) {
	m.isStopped, m.isLost, m.isRemoved, m.hasRestarted, m.needsInventory, m.needsReport, m.syncedCount = false, false, false, true, true, false, 0
	for index := range m.listFiles() {
		m.files[index].isOpen = false
	}
	for _, target := range s.job.targets {
		s.job.isOrphaned = s.job.isOrphaned || target.Disk == m.disk
	}
}

func (s *site) replaceFiles(m *machine, files ...file) {
	clear(m.files[:])
	m.fileCount, m.hasForgotten = uint8(copy(m.files[:], files)), true
	s.restartMachine(m)
}

func (s *site) replaceDisk(m *machine) {
	s.replaceFiles(m)
	m.disk, m.isContested, m.needsInventory = m.disk+idStride, false, false
}

// getOldImage returns the write replica of a machine when it had one needle.
func getOldImage(m *machine) file {
	return file{id: cluster.ShardID(m.disk % idStride), isWriteReplica: true, length: 1, written: newPrefixMask(1)}
}

func (w *world) rebuildDirectory(id cluster.Site) {
	s := &w.sites[id]
	s.editRecord(func(volume *state.Volume) {
		*volume = state.Volume{VolumeSyncRecord: w.sites[id.GetPeer()].syncRecord, SealedUnix: nowUnix}
	})
	s.history = planner.History{}
	for index, m := range s.listMachines() {
		s.machines[index].needsInventory = m.fileCount > 0
	}
}

// listFaults returns the steps that use up the fault budget.
func (w *world) listFaults() (steps stepList) {
	steps.addSiteStep("cut off", cluster.SiteA, func(w *world, _ *site) { w.isCut = true })
	steps.addSiteStep("delete next needle through", cluster.SiteA, func(w *world, _ *site) {
		w.deleted = (w.deleted<<1 | 1) & newPrefixMask(w.acknowledgedCount)
	})
	for id := range cluster.Site(2) {
		steps.addSiteStep("change leader", id, func(_ *world, s *site) { s.history, s.job.isOrphaned = planner.History{}, s.job.targetCount > 0 })
		if !w.isCut {
			steps.addSiteStep("lose directory", id, func(w *world, _ *site) { w.rebuildDirectory(id) })
			steps.addSiteStep("roll back directory", id, func(w *world, s *site) {
				w.rebuildDirectory(id)
				s.shards, s.shardCount = newWorldWithReplicas(s.machineCount, w.replicaCounts).sites[id].shards, w.replicaCounts[id]
				for index := range w.replicaCounts[id] {
					s.machines[index].needsInventory = true
				}
			})
			steps.addSiteStep("lose site", id, func(w *world, s *site) {
				for index := range s.listMachines() {
					s.replaceDisk(&s.machines[index])
				}
				w.rebuildDirectory(id)
			})
		}
		for index, m := range w.sites[id].listMachines() {
			if m.fileCount > 0 {
				w.addMachineFaults(&steps, id, index)
			}
		}
	}
	return steps
}

func (w *world) addMachineFaults(steps *stepList, id cluster.Site, index int) {
	addFault := func(name string, apply func(*site, *machine)) {
		steps.addMachineStep(name, id, index, func(_ *world, s *site, m *machine) { apply(s, m) })
	}
	current, spareIndex := &w.sites[id].machines[index], w.sites[id].machineCount-1
	addFault("crash", func(_ *site, m *machine) { m.isStopped = true })
	addFault("lose disk", (*site).replaceDisk)
	if current.isLost {
		addFault("remove node", func(_ *site, m *machine) { m.isRemoved, m.hasForgotten = true, true })
	}
	if index >= w.replicaCounts[id] || current.disk > idStride {
		addFault("roll back", func(s *site, m *machine) { s.replaceFiles(m) })
	} else {
		addFault("roll back", func(s *site, m *machine) { s.replaceFiles(m, getOldImage(m)) })
		if w.sites[id].machines[spareIndex].fileCount == 0 {
			addFault("clone", func(s *site, m *machine) {
				clone := &s.machines[spareIndex]
				s.replaceFiles(clone, getOldImage(m))
				m.isContested, clone.isContested = true, true
			})
		}
	}
	for _, f := range current.listFiles() {
		addFault("fail to open a file on", func(s *site, m *machine) {
			m.findFile(f.id).isUnreadable = true
			s.restartMachine(m)
		})
		for _, flipped := range listFlips(f) {
			addFault("flip a bit on", func(_ *site, m *machine) { m.findFile(f.id).corrupt |= flipped })
		}
	}
}

func listFlips(f file) (flips []needleMask) {
	if f.fragment >= cluster.NarrowWidth {
		return []needleMask{f.written}
	}
	for needles := f.listIndexed(); needles != 0; needles &= needles - 1 {
		flips = append(flips, needles&-needles)
	}
	return flips
}

// listReturns returns the steps that end a fault. They may come at any later time, or never.
func (w *world) listReturns() (steps stepList) {
	if w.isCut {
		steps.addSiteStep("reconnect", cluster.SiteA, func(w *world, _ *site) { w.isCut = false })
	}
	for id := range cluster.Site(2) {
		for index, m := range w.sites[id].listMachines() {
			if m.isStopped {
				steps.addMachineStep("start", id, index, func(_ *world, s *site, m *machine) { s.restartMachine(m) })
			}
			for _, f := range m.listFiles() {
				if f.isUnreadable && !m.isStopped {
					steps.addMachineStep("reopen a file on", id, index, func(_ *world, _ *site, m *machine) {
						m.findFile(f.id).isUnreadable, m.needsReport = false, true
					})
				}
			}
		}
	}
	return steps
}
