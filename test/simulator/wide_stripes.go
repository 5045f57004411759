package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
)

// wideStripesKind gives each site enough racks for wide stripes, two of which have a third machine.
const wideStripesKind = "wide-stripes"

func (s *simulation) applyWideStripesLayout() {
	if slices.Contains(s.kinds, wideStripesKind) {
		s.layout.nodesPerSite, s.layout.rackCount, s.layout.volumeSize = 16, 7, 64*units.KiB
		s.layout.convertAfter, s.layout.wideStripesAfter = drawDuration(2*time.Second, 10*time.Second), drawDuration(5*time.Second, 30*time.Second)
	}
}

func (s *simulation) listRackNodes(site cluster.Site, racks ...string) []*machine {
	return s.listMachines(func(m *machine) bool { return m.isNode() && m.site == site && slices.Contains(racks, m.rack) })
}

// hitRacks stops a rack while the other site is dark, or drains two racks, which leaves too few for a wide stripe.
func hitRacks(f *fault) {
	picked := f.pickNodes(1)[0]
	if drawChance(0.5) {
		if f.activeCount > 1 || f.hasCorruption || drawChance(0.5) {
			stopRackAndOtherSite(f, picked, f.waitForRepair)
		} else {
			f.runExclusively(func() { stopRackAndOtherSite(f, picked, f.requireReads) })
		}
		return
	}
	nodes := f.listRackNodes(picked.site, picked.rack, pickElement(f.listNodes(picked.site)).rack)
	for _, m := range nodes {
		f.recordChange("drains %s: error %v", m, f.admin.SetDraining(f.faultPhase, m.site, admin.Selection{Name: m.name}, true, false))
	}
	f.waitForRepair()
	for _, m := range nodes {
		f.cancelDrain(m.site, m.name)
	}
}

func stopRackAndOtherSite(f *fault, picked *machine, runDuringOutage func()) {
	targets := slices.Concat(f.addTargets(f.listRackNodes(picked.site, picked.rack)...), f.addSiteTargets(picked.site.GetPeer()))
	defer f.beginPartition()()
	for _, m := range targets {
		defer m.keepStopped((*machine).cutPower)()
	}
	runDuringOutage()
}

// requireReads reads from every volume. No other fault may be active.
func (f *fault) requireReads() {
	time.Sleep(settlingTime)
	gateways := f.listMachines(func(m *machine) bool { return m.isNode() && m.isWritable() })
	for _, f.focus = range slices.Sorted(maps.Keys(f.listLiveNeedles())) {
		f.probeRead(pickElement(gateways), func() bool { return true })
	}
	f.changedAt = time.Now()
}

// checkWideStripes requires every stripe with a live needle to be wide, and to survive the loss of any rack.
func (s *simulation) checkWideStripes() error {
	for _, id := range slices.Sorted(maps.Keys(s.listLiveNeedles())) {
		for _, h := range s.listShards(id) {
			if s.layout.wideStripesAfter == 0 || h.Form == cluster.Replica || h.machine == nil || h.MissingCount > 0 || h.ExpiresUnix != 0 {
				continue
			}
			rack := s.listRackNodes(h.machine.site, h.machine.rack)
			inRack := filterShards(s.listShards(id), func(other shard) bool { return slices.Contains(rack, other.machine) })
			if h.Stripe.GetWidth() != cluster.WideWidth || len(inRack) > cluster.ParityFragments {
				return fmt.Errorf("volume %s has a stripe of width %d, and in one rack %v", id, h.Stripe.GetWidth(), inRack)
			}
		}
	}
	return nil
}
