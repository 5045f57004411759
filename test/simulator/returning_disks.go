package main

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// returningDisksKind adds the load of namesKind too.
const returningDisksKind = "returning-disks"

// returnCurrentDisks runs all members of a site on old disks for a while, and then on the disks that they had before.
// Those hold unacknowledged writes of names, or the other site's directory is rebuilt in between.
func returnCurrentDisks(f *fault) {
	f.runExclusively(func() {
		f.damageDirectory(func() {
			site := pickElement(bothSites)
			members, databases := f.addTargets(f.listMembers(site)...), map[*machine]*database{}
			for _, m := range members {
				databases[m] = m.database.cloneFiles(false)
			}
			swapDisks := func(whileStopped func()) {
				f.recordChange("swaps the disks of %v", members)
				defer stopMachines(members)()
				for _, m := range members {
					m.database, databases[m] = databases[m], m.database
				}
				whileStopped()
			}
			time.Sleep(drawDuration(time.Second, 20*time.Second))
			if drawChance(0.5) {
				swapDisks(func() { f.rebuildDirectory(f.addTargets(f.listMembers(site.GetPeer())...)) })
			} else {
				swapDisks(f.abandonNameWrites(site))
			}
			time.Sleep(drawDuration(15*time.Second, 30*time.Second))
			swapDisks(func() {})
		})
	})
}

// abandonNameWrites stops the other site's members until start is called, and leaves writes in the outbox of site.
func (f *fault) abandonNameWrites(site cluster.Site) (start func()) {
	f.recordChange("stops the members of site %s", site.GetPeer())
	start = stopMachines(f.addTargets(f.listMembers(site.GetPeer())...))
	for range 6 {
		go func() { _ = f.names.WriteName(context.Background(), site) }() // the history has the outcome
	}
	time.Sleep(time.Second)
	return start
}
