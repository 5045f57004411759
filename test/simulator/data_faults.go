package main

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// The faults in this file destroy synced data of the stores. Each is skipped if it would leave the failure model.

// tryReplaceFiles gives target other files, unless a live needle would then be unrecoverable.
func (f *fault) tryReplaceFiles(target *disk, files *vfs.Memory) bool {
	defer f.watchForLosses(target)()
	f.listLiveObjects() // reads new manifests while they exist
	previous, scans := target.files, target.scans
	target.setFiles(files)
	if f.checkRecoverable() != nil {
		target.files, target.scans = previous, scans
		return false
	}
	return true
}

// watchForLosses returns a function that adds to lossyVolumes those volumes of target that have lost a needle meanwhile.
func (s *simulation) watchForLosses(target *disk) (compare func()) {
	s.damagedAt = time.Now()
	needleCounts := map[cluster.VolumeID]int{}
	for _, id := range target.listVolumes() {
		needleCounts[id] = s.countRecoverableNeedles(id)
	}
	return func() {
		for id, previousCount := range needleCounts {
			if count := s.countRecoverableNeedles(id); count < previousCount || count == 0 {
				s.lossyVolumes[id.String()] = true
			}
		}
	}
}

// pickByte prefers a file of the focus, of those that end in suffix. path is empty if there is none.
func (f *fault) pickByte(target *disk, suffix string) (path string, offset int64) {
	paths := slices.DeleteFunc(target.listFiles("/"), func(path string) bool {
		size, _ := target.files.GetSize(path)
		return size == 0 || !strings.HasSuffix(path, suffix)
	})
	preferredVolume := f.focus
	if drawChance(0.3) {
		preferredVolume = 0 // the disk's identity, its tombstones and the like
	}
	preferred := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { id, _ := findVolume(path); return id != preferredVolume })
	if len(preferred) > 0 {
		paths = preferred
	} else if len(paths) == 0 {
		return "", 0
	}
	path = pickElement(paths)
	content, err := vfs.ReadFile(target.files, path)
	f.requireNoError(err)
	// Zeros at the end are mostly padding.
	offset = rand.N(int64(max(len(strings.TrimRight(string(content), "\x00")), 1)))
	if drawChance(0.1) {
		offset %= 64 // the file's header
	}
	return path, offset
}

// damageFile tries damage on a snapshot first.
func (f *fault) damageFile(m *machine, suffix string, damage func(files vfs.FS, path string, offset int64) error) {
	target := m.pickDisk()
	path, offset := f.pickByte(target, suffix)
	if path == "" {
		return
	}
	files, trial := target.files, target.takeSnapshot(1)
	f.requireNoError(damage(trial, path, offset))
	if f.tryReplaceFiles(target, trial) {
		target.setFiles(files)
		f.requireNoError(damage(files, path, offset))
		id, _ := findVolume(path)
		f.lossyVolumes[id.String()] = true
		f.hasCorruption, target.corruptVolumes[id] = true, true
		m.recordDiskFault(target)
		f.recordChange("damages %s on %s at offset %d", path, m, offset)
	}
}

func editFile(edit func(file vfs.File, offset int64) error) func(vfs.FS, string, int64) error {
	return func(files vfs.FS, path string, offset int64) error {
		file, err := files.Open(path, vfs.ReadWrite)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := edit(file, offset); err != nil {
			return err
		}
		return file.Sync()
	}
}

func (f *fault) flipBit(m *machine, suffix string) {
	mask := byte(1) << rand.N(8)
	f.damageFile(m, suffix, editFile(func(file vfs.File, offset int64) error {
		var value [1]byte
		if _, err := file.ReadAt(value[:], offset); err != nil {
			return err
		}
		return file.WriteAt(offset, []byte{value[0] ^ mask})
	}))
}

// flipBits acts on running nodes, some of which it then restarts.
func flipBits(f *fault) {
	for _, m := range f.pickNodes(drawTargetCount()) {
		if f.flipBit(m, ""); drawChance(0.3) {
			m.restartProcess()
		}
	}
}

// hideSectors makes one sector of each target unreadable for a while.
func hideSectors(f *fault) {
	f.applyFault(f.pickNodes(drawTargetCount()), func(m *machine) func() {
		target, bad := m.pickFaultyDisk(), &badSector{}
		bad.path, bad.offset = f.pickByte(target, "")
		if target.badSectors = append(target.badSectors, bad); drawChance(0.5) {
			m.restartProcess()
		}
		return func() {
			target.badSectors = slices.DeleteFunc(target.badSectors, func(other *badSector) bool { return other == bad })
		}
	})
}

// leaveLastShard damages the focus on all its holders but one, which is usually absent during the recovery.
func leaveLastShard(f *fault) {
	focus, snapshots := f.focus, f.takeSnapshots()
	time.Sleep(rand.N(10 * time.Second))
	f.focus = focus
	holders := f.pickNodes(len(f.machines))
	if drawChance(0.7) {
		defer holders[0].keepStopped((*machine).cutPower)()
	}
	for _, m := range holders[1:] {
		release := m.keepStopped((*machine).cutPower)
		switch rand.N(5) {
		case 0:
			f.flipBit(m, volume.DataSuffix)
		case 1:
			f.damageFile(m, volume.DataSuffix, editFile(vfs.File.Truncate))
		case 2:
			f.replaceDisks(m, func(mounted *disk) *vfs.Memory { return snapshots[mounted] })
		default:
			f.replaceDisks(m, getEmptyFiles)
		}
		release()
	}
	f.waitForRepair()
}

func getEmptyFiles(*disk) *vfs.Memory { return vfs.NewMemory() }

// changeStoppedMachines cuts the power of each target, and calls change while it is off.
func (f *fault) changeStoppedMachines(targets []*machine, change func(*machine)) {
	f.applyFault(targets, func(m *machine) func() {
		defer change(m)
		return m.keepStopped((*machine).cutPower)
	})
}

func tearTail(f *fault) {
	f.changeStoppedMachines(f.pickNodes(drawTargetCount()), func(m *machine) { f.damageFile(m, volume.DataSuffix, editFile(vfs.File.Truncate)) })
}

func loseFile(f *fault) {
	f.changeStoppedMachines(f.pickNodes(drawTargetCount()), func(m *machine) {
		f.damageFile(m, pickElement([]string{volume.DataSuffix, volume.IndexSuffix}), func(files vfs.FS, path string, _ int64) error { return files.Remove(path) })
	})
}

// replaceDisks gives most of a stopped machine's disks the result of getFiles, unless that is nil.
func (f *fault) replaceDisks(m *machine, getFiles func(*disk) *vfs.Memory) {
	for _, name := range slices.Sorted(maps.Keys(m.disks)) {
		files := getFiles(m.disks[name])
		if files == nil || !drawChance(0.8) {
			continue
		}
		loss := f.newRegisterLoss(m)
		if !f.tryReplaceFiles(m.disks[name], files) {
			continue
		}
		f.recordChange("replaces /%s on %s", name, m)
		if name == dataMount {
			m.recordDataDirectoryFault()
			f.registerLosses = append(f.registerLosses, loss)
		}
	}
}

func loseDisks(f *fault) {
	f.changeStoppedMachines(f.pickNodes(drawTargetCount()), func(m *machine) {
		f.replaceDisks(m, getEmptyFiles)
	})
}

func (f *fault) takeSnapshots() map[*disk]*vfs.Memory {
	snapshots := map[*disk]*vfs.Memory{}
	for _, m := range f.listNodes(bothSites...) {
		for _, mounted := range m.disks {
			snapshots[mounted] = mounted.takeSnapshot(0.5)
		}
	}
	f.recordChange("takes snapshots")
	return snapshots
}

func rollBackDisks(f *fault) {
	snapshots := f.takeSnapshots()
	f.waitForRepair()
	f.changeStoppedMachines(f.pickNodes(drawTargetCount()), func(m *machine) {
		f.replaceDisks(m, func(mounted *disk) *vfs.Memory { return snapshots[mounted] })
	})
}

// detachDisks swaps disks for empty ones. Each returns later as a further disk of some node of its site.
func detachDisks(f *fault) {
	f.applyFault(f.pickNodes(pickElement([]int{1, 1, 2, 3})), func(m *machine) func() {
		name := pickElement(m.listStoreMounts())
		detached := m.disks[name]
		if detached.isClone {
			return func() {}
		}
		defer m.keepStopped((*machine).cutPower)()
		f.damagedAt = time.Now()
		m.disks[name], f.detachedDisks = newDisk(f.layout.syncTime), append(f.detachedDisks, detached)
		return func() {
			if drawChance(0.3) {
				m = pickElement(f.listNodes(m.site)[:f.layout.nodesPerSite])
			}
			f.detachedDisks = slices.DeleteFunc(f.detachedDisks, func(other *disk) bool { return other == detached })
			f.recordChange("returns /%s as /%s on %s", name, m.attachDisk(detached), m)
			m.restartProcess()
		}
	})
}

// cloneDisk starts a copy of a whole node under the same name, or adds a copy of one disk to another node. The operator
// later settles the clash as the runbook says.
func cloneDisk(f *fault) {
	source := f.pickNodes(1)[0]
	original, clone := source.disks[pickElement(source.listStoreMounts())], newDisk(f.layout.syncTime)
	clone.isClone, clone.corruptVolumes = true, maps.Clone(original.corruptVolumes)
	clone.setFiles(original.takeSnapshot(0.5))
	f.waitForRepair()
	holder, isSecondProcess := pickElement(f.listNodes(source.site)[:f.layout.nodesPerSite]), drawChance(0.5)
	if isSecondProcess {
		holder = f.addMachine(source.site, source.generation, source.name)
		holder.rack = source.rack
		f.declareRegisterLoss(source) // the copy may take the name, and has an empty data_dir
	}
	f.addTargets(holder)
	name := holder.attachDisk(clone)
	f.recordChange("mounts a clone as /%s at %s", name, holder.host.Address)
	holder.restartProcess()
	f.waitForRepair()
	f.waitForCondition("no needle depends on the clone", f.checkRecoverable)
	release := holder.keepStopped((*machine).killProcess)
	delete(holder.disks, name)
	f.damagedAt = time.Now()
	f.recordChange("discards the clone")
	if !isSecondProcess {
		release()
		return
	}
	f.machines = f.listMachines(func(m *machine) bool { return m != holder })
}
