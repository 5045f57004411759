package main

import (
	"slices"
	"time"
)

// expiryClockStepKind runs only if -kinds names it, because other kinds can restart every process, after which
// new expiries follow the stepped clocks.
const expiryClockStepKind = "expiry-clock-step"

// minExpiryClockStep exceeds the steps that the site's time follows.
const minExpiryClockStep = 30 * time.Second

func hasExpiryClockSteps(kinds []string) bool { return slices.Contains(kinds, expiryClockStepKind) }

// stepClocksTogether moves the wall clocks of a site or of both by the same amount, and restarts a few machines meanwhile.
func stepClocksTogether(f *fault) {
	if slices.ContainsFunc(f.machines, func(m *machine) bool { return m.wallClockOffset != 0 }) {
		return // two steps could add up to less than minExpiryClockStep
	}
	site := pickElement(bothSites)
	targets := pickElement([][]*machine{f.listNodes(site), slices.Concat(f.listNodes(site), f.listMembers(site)), f.listNodes(bothSites...), f.machines})
	step := drawDuration(minExpiryClockStep, maxClockStep) * pickElement([]time.Duration{-1, 1, 1})
	for _, m := range f.addTargets(targets...) {
		m.stepWallClock(step)
		defer m.stepWallClock(-step)
	}
	f.recordChange("steps their clocks by %s", step)
	if f.waitForRepair(); drawChance(0.5) {
		f.applyFault(slices.Concat(f.pickNodes(drawTargetCount()), f.pickMembers(pickElement([]int{1, 2, 4}))), stopMachine((*machine).killProcess))
		f.waitForRepair()
	}
}
