package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

// returningDisksKind adds the load of namesKind too.
const returningDisksKind = "returning-disks"

// returnCurrentDisks runs all members of a site on old disks for a while, and then on the disks that they had before.
// Those hold unacknowledged writes of names, or the other site's directory is rebuilt in between.
func returnCurrentDisks(f *fault) {
	var written []string
	if slices.Contains(f.kinds, trimmingKind) {
		written = f.putProbes()
	}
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
			if f.deleteProbes(written); len(written) > 0 {
				time.Sleep(trimDuration)
			}
			time.Sleep(drawDuration(time.Second, 20*time.Second))
			f.overwriteProbeNames(site)
			if drawChance(0.5) {
				swapDisks(func() { f.rebuildDirectory(f.addTargets(f.listMembers(site.GetPeer())...)) })
			} else {
				f.recordChange("stops the members of site %s", site.GetPeer())
				startPeer := stopMachines(f.addTargets(f.listMembers(site.GetPeer())...))
				f.overwriteProbeNames(site)
				swapDisks(startPeer)
			}
			time.Sleep(drawDuration(15*time.Second, 30*time.Second))
			f.overwriteProbeNames(site)
			swapDisks(func() {})
		})
	})
}

// overwriteProbeNames writes names that the load does not use. If two histories replace one ID, the garbage queue has it twice.
func (f *fault) overwriteProbeNames(site cluster.Site) {
	var writes sync.WaitGroup
	for index := range 6 {
		writes.Go(func() {
			id := objectid.ID{Needle: cluster.NeedleKey{Volume: cluster.VolumeID(2 + rand.Uint32()), Sequence: 1}, Size: 1, MediaCode: 1}
			object := names.Object{Name: fmt.Sprint("probe-", index), IDs: []objectid.ID{id}}
			_ = f.names.Tables[site].PutObject(context.Background(), f.names.Bucket, object, names.Condition{}) // any outcome is valid
		})
	}
	writes.Wait()
}
