//go:build !race

package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// simulatedDisk does what the store does with a tracker.
type simulatedDisk struct {
	memory  *vfs.Memory
	file    *tombstonefile.File
	tracker *tracker
	shards  []cluster.VolumeID
}

// persistentStore adds disks to a simulation, whose own acquisitions stand for the shards on other disks.
type persistentStore struct {
	*simulation
	t     *testing.T
	disks [2]simulatedDisk
	// earlier has states of the disks to which either can be rolled back.
	earlier []*vfs.Memory
	// alterFrame is a seeded bug, or nil.
	alterFrame func(*tombstonefile.Frame)
}

func newPersistentStore(t *testing.T, seed uint64) *persistentStore {
	p := &persistentStore{simulation: newSimulation(seed, nil), t: t}
	p.disks = [2]simulatedDisk{{memory: vfs.NewMemory(), shards: []cluster.VolumeID{0, 1, 2, 3}}, {memory: vfs.NewMemory(), shards: []cluster.VolumeID{3, 4, 5}}}
	p.restartProcess()
	return p
}

func (p *persistentStore) restartProcess() {
	previous := p.machine
	p.machine, p.acquired, p.handles = newMachine(cluster.SiteA, previous.failover.memberCounts, p.random), nil, nil
	p.machine.pageSize, p.machine.costlyVolumeCount = previous.pageSize, previous.costlyVolumeCount
	for index := range p.disks {
		disk := &p.disks[index]
		var contents tombstonefile.Contents
		disk.file, contents, _ = tombstonefile.Open(disk.memory, "/", "c")
		disk.tracker = p.machine.addTracker(contents, p.now)
		for _, id := range disk.shards {
			p.mountShard(disk, id)
		}
		if p.random.IntN(2) == 0 { // the next disk is slow to mount
			p.runStep()
		}
	}
}

func (p *persistentStore) mountShard(disk *simulatedDisk, id cluster.VolumeID) {
	disk.tracker.addShard(id, p.now)
	if volume := p.machine.volumes[id]; !slices.Contains(p.handles, volume) {
		p.handles = append(p.handles, volume)
	}
}

func (p *persistentStore) saveChanges(disk *simulatedDisk) {
	frame, isDue := disk.tracker.takeChanges()
	write := disk.file.Append
	if !isDue && p.random.IntN(2) == 0 {
		return
	} else if disk.file.NeedsRewrite() || p.random.IntN(10) == 0 {
		frame, write = disk.tracker.prepareSnapshot()(), disk.file.Rewrite
	}
	if p.alterFrame != nil {
		p.alterFrame(&frame)
	}
	require.NoError(p.t, write(frame))
}

func (p *persistentStore) applyDiskEvent() {
	disk := &p.disks[p.random.IntN(len(p.disks))]
	switch event := p.random.IntN(100); {
	case event < 70:
		p.saveChanges(disk)
	case event < 78:
		disk.shards = append(disk.shards, cluster.VolumeID(p.random.IntN(simulatedVolumeCount)))
		p.mountShard(disk, disk.shards[len(disk.shards)-1])
	case event < 86 && len(disk.shards) > 0:
		disk.tracker.removeShard(disk.shards[0], p.now)
		disk.shards = disk.shards[1:]
	case event < 90:
		p.earlier = append(p.earlier, disk.memory.CloneAfterPowerLoss(0, 1))
	case event < 93 && len(p.earlier) > 0:
		disk.memory = p.earlier[p.random.IntN(len(p.earlier))].CloneAfterPowerLoss(0, 1)
		p.restartProcess()
	default:
		disk.memory = disk.memory.CloneAfterPowerLoss(p.random.Uint64(), 0.8)
		p.restartProcess()
	}
}

func (p *persistentStore) runDiskFaults() error {
	p.hasFaults = true
	p.runFor(10*time.Minute, p.applyDiskEvent)
	p.hasFaults = false
	p.setSiteSilent(cluster.SiteA, false)
	p.setSiteSilent(cluster.SiteB, false)
	return p.violation
}

func TestSavedCursorsKeepP3AcrossCrashesAndReplacedFiles(t *testing.T) {
	for seed := range uint64(500) {
		require.NoError(t, newPersistentStore(t, seed).runDiskFaults(), "seed %d", seed)
	}
}

func TestSimulationDetectsSeededBugsInFrames(t *testing.T) {
	bugs := map[string]func(*tombstonefile.Frame){
		"removal is not saved": func(frame *tombstonefile.Frame) {
			frame.Entries = slices.DeleteFunc(frame.Entries, func(entry tombstonefile.Entry) bool { return entry.State >= tombstonefile.Removed })
		},
		"cursor covers new volumes": func(frame *tombstonefile.Frame) {
			for index := range frame.Entries {
				frame.Entries[index].State = max(frame.Entries[index].State, tombstonefile.Complete)
			}
		},
	}
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3000) {
				p := newPersistentStore(t, seed)
				p.alterFrame = bug
				if err := p.runDiskFaults(); err != nil {
					require.ErrorIs(t, err, errStaleRead)
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatal("no schedule exposed the bug")
		})
	}
}

func TestRestoredDirectoryLearnsWhatOnlyTheDisksHave(t *testing.T) {
	reportedCount := 0
	for seed := range uint64(150) {
		p := newPersistentStore(t, seed)
		require.NoError(t, p.runDiskFaults(), "seed %d", seed)
		var expected []cluster.NeedleKey
		for index := range p.disks {
			disk := &p.disks[index]
			p.saveChanges(disk)
			for _, id := range disk.shards {
				for _, sequence := range p.machine.volumes[id].tombstones.getBitmap().ToArray() {
					expected = append(expected, cluster.NeedleKey{Volume: id, Sequence: cluster.Sequence(sequence)})
				}
			}
		}
		backup := slices.Concat(p.sites[0].log[:len(p.sites[0].log)/2], []cluster.NeedleKey{{Volume: simulatedVolumeCount}})
		p.acknowledged = [simulatedVolumeCount][]acknowledgedDelete{}
		for site := range p.sites {
			p.sites[site].log = slices.Clone(backup)
			p.rebuildSite(&p.sites[site])
		}
		for range 3 { // the first processes end before they have reported anything
			p.restartProcess()
			p.runFor(time.Minute, func() { p.saveChanges(&p.disks[p.random.IntN(len(p.disks))]) })
		}
		require.Empty(t, p.machine.unreported, "a restarted store asks the other site before it reports")
		reported := p.takeReports()
		require.Subset(t, slices.Concat(backup, reported), expected, "seed %d", seed)
		reportedCount += len(reported)
	}
	require.Greater(t, reportedCount, 150)
}
