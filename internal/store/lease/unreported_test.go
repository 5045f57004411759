//go:build !race

package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func (p *persistentStore) runAndSave() {
	p.runFor(3*time.Minute, func() {
		for index := range p.disks {
			p.saveChanges(&p.disks[index])
		}
	})
	require.NoError(p.t, p.violation)
}

// setLogs gives both directories a tombstone in an unrelated volume, so that grants have a cursor, followed by needles.
func (p *persistentStore) setLogs(needles ...cluster.NeedleKey) {
	p.nextSequence = 100
	for site := range p.sites {
		p.sites[site].log = slices.Concat([]cluster.NeedleKey{{Volume: simulatedVolumeCount}}, needles)
	}
}

// takeReports empties both queues, as a client does whose other directory lacks the tombstones too.
func (p *persistentStore) takeReports() (needles []cluster.NeedleKey) {
	for _, queue := range []tombstoneQueue{p.machine.unreported, p.machine.inTransit} {
		page := queue.listPage()
		queue.removePage(page)
		require.Empty(p.t, queue)
		needles = append(needles, page...)
	}
	return needles
}

func TestStoreThatLeasedFromTheOtherSiteReportsToItsRebuiltDirectory(t *testing.T) {
	p, takenDown := newPersistentStore(t, 1), cluster.NeedleKey{Volume: 1, Sequence: 7}
	own := &p.sites[cluster.SiteA]
	p.setLogs()
	own.log = append(own.log, takenDown)
	p.runAndSave()
	p.setLogs()
	p.rebuildSite(own)
	p.setSiteSilent(cluster.SiteA, true)
	p.runAndSave()
	p.setSiteSilent(cluster.SiteA, false)
	p.runAndSave()
	require.Equal(t, []cluster.NeedleKey{takenDown}, p.machine.unreported.listPage())
}

func TestTombstonesOfAnEmptiedVolumeReachARestoredDirectory(t *testing.T) {
	first := cluster.NeedleKey{Volume: 0, Sequence: 0}
	for _, last := range []cluster.NeedleKey{{Volume: 0, Sequence: 1}, first.WithFlag(cluster.UploadFence), first.WithFlag(cluster.TakedownMark)} {
		t.Run(last.String(), func(t *testing.T) {
			p, expected := newPersistentStore(t, 1), []cluster.NeedleKey{first, last}
			disk := &p.disks[0]
			p.setLogs(expected...)
			disk.tracker.removeShard(first.Volume, p.now)
			disk.shards = disk.shards[1:]
			p.runAndSave()
			p.restartProcess()
			require.Len(t, disk.tracker.emptied, 1)

			p.setLogs()
			p.rebuildSite(&p.sites[cluster.SiteA])
			p.runAndSave()
			require.Equal(t, expected, p.takeReports())
			p.runAndSave()
			require.Len(t, disk.tracker.emptied, 1)
			require.NotContains(t, p.machine.volumes, first.Volume)
		})
	}
}
