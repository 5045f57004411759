package main

import (
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/simulator/network"
)

// runExclusively calls inject in a healthy cluster, and lets no other fault begin until the cluster is healthy again.
func (f *fault) runExclusively(inject func()) {
	if f.activeCount > 1 || f.hasCorruption {
		return
	}
	f.isExclusive = true
	defer func() { f.isExclusive = false }()
	awaitHealth := func() bool {
		return waitUntil(2*time.Minute, time.Second, func() bool { return f.statusRequestedAt.Sub(f.changedAt) > settlingTime && f.checkHealth() == nil })
	}
	if !awaitHealth() {
		return
	}
	inject()
	f.recordChange("waits for the repair")
	awaitHealth()
}

// rollBackDirectories rolls back all ten members. The stores are then the only witnesses, so no other fault overlaps.
func rollBackDirectories(f *fault) {
	f.runExclusively(f.rollBackAllMembers)
}

func (f *fault) rollBackAllMembers() {
	f.damageDirectory(func() {
		members, snapshots := f.addTargets(f.listMachines(func(m *machine) bool { return !m.isNode() })...), map[*machine]*database{}
		for _, m := range members {
			snapshots[m] = m.database.cloneFiles(false)
		}
		f.recordChange("seals, so that new volumes open: error %v", f.runOperation(pickElement(bothSites), admin.OperationRequest{Kind: protocol.OperationSeal}))
		time.Sleep(drawDuration(time.Second, 30*time.Second))
		// The cut ends the deletes, so that the stores have every acknowledged one.
		defer f.cutTraffic(func(first, second *network.Host) bool { return first.Site < second.Site })()
		defer f.beginPartition()()
		time.Sleep(protocol.LeaseDuration / 2)
		f.recordChange("rolls back %v", members)
		for _, m := range members {
			defer m.keepStopped((*machine).cutPower)()
			m.database = snapshots[m]
		}
	})
}
