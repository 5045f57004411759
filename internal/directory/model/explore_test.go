package model_test

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/audit"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// The kinds of violation.
const (
	unsafeRemoval = "removed an acknowledged needle that lacks full redundancy"
	falseSafety   = "both audits pass although an acknowledged needle lacks full redundancy"
	stuckRepair   = "healing ends although an obtainable needle lacks full redundancy"
	stuckPurge    = "healing ends although a deleted needle or a surplus shard remains"
	livelock      = "healing does not end"
)

const maxDepth = 200

// explorer searches depth first. It identifies a state by a 64-bit hash, so in 10^8 states the chance that a collision
// hides one is 1 in 3,700.
type explorer struct {
	rules ruleSet
	seed  maphash.Seed
	// isOnPath has an entry for each visited state.
	isOnPath map[uint64]bool
	// worlds has the result of each step of path.
	path   []step
	worlds [maxDepth + 1]world
}

// exploreWorld returns the number of states, and the first violation with its steps.
func exploreWorld(start *world, rules ruleSet) (stateCount int, err error) {
	e := explorer{rules: rules, seed: maphash.MakeSeed(), isOnPath: map[uint64]bool{}}
	err = e.visitWorld(start)
	return len(e.isOnPath), err
}

func (e *explorer) isSought(violation string) bool {
	return violation != "" && strings.HasPrefix(violation, e.rules.soughtViolation)
}

func (e *explorer) newViolation(violation string, w *world) error {
	return fmt.Errorf("%s\nsteps: %q\n%s", violation, e.path, w)
}

func (e *explorer) visitWorld(w *world) error {
	hash := maphash.Comparable(e.seed, *w)
	// Faults and returns cannot repeat, so a cycle consists of the system's own steps.
	isOnPath, isVisited := e.isOnPath[hash]
	switch {
	case isOnPath || len(e.path) > maxDepth:
		return e.newViolation(livelock, w)
	case isVisited:
		return nil
	case e.isSought(falseSafety) && w.isFalselySafe(e.rules):
		return e.newViolation(falseSafety, w)
	}
	e.isOnPath[hash] = true
	defer func() { e.isOnPath[hash] = false }()

	hasChanged, err := e.takeSteps(w, w.listSystemSteps(e.rules), 0, w.hasFixedOrder)
	if err != nil {
		return err
	}
	if !hasChanged {
		if violation := w.checkHealed(e.rules); e.isSought(violation) {
			return e.newViolation(violation, w)
		}
	}
	if _, err = e.takeSteps(w, w.listReturns(), 0, false); err == nil && w.faultBudget > 0 {
		_, err = e.takeSteps(w, w.listFaults(), 1, false)
	}
	return err
}

func (e *explorer) takeSteps(w *world, steps []step, faultCount int, takesOnlyFirst bool) (hasChanged bool, err error) {
	next := &e.worlds[len(e.path)]
	for _, taken := range steps {
		if hasChanged && takesOnlyFirst {
			break
		}
		*next = *w
		e.path = append(e.path, taken)
		if violation := taken.apply(next); e.isSought(violation) {
			return true, e.newViolation(violation, w)
		}
		if *next != *w {
			hasChanged, next.faultBudget = true, w.faultBudget-faultCount
			if err := e.visitWorld(next); err != nil {
				return true, err
			}
		}
		e.path = e.path[:len(e.path)-1]
	}
	return hasChanged, nil
}

// passesAudit counts the shards whose stores answer, and report what the record says.
func (s *site) passesAudit(rules ruleSet) bool {
	return rules.assessVolume(s.loadRecord(), func(stored state.Shard) audit.Evidence {
		m := s.findMachine(stored.Disk)
		if m == nil || m.isStopped || m.needsInventory || m.needsReport {
			return audit.Evidence{Problem: "is unconfirmed"}
		}
		if m.hasRestarted {
			return audit.Evidence{Machine: m.getName(), Process: restartedProcess}
		}
		return audit.Evidence{Machine: m.getName(), Process: writeReplicaProcess}
	}) == nil
}

// isFalselySafe makes two exceptions. If all write replicas that had every needle are lost, rolled back or given up
// while no length is exact, nothing shows that their last needles were acknowledged. And only the seal reveals a replica that was shortened
// under its process.
func (w *world) isFalselySafe(rules ruleSet) bool {
	siteA, siteB := &w.sites[0], &w.sites[1]
	isShortened := func(m machine) bool { return m.isShortened }
	if slices.ContainsFunc(siteA.listMachines(), isShortened) && !siteA.syncRecord.Sealed || slices.ContainsFunc(siteB.listMachines(), isShortened) && !siteB.syncRecord.Sealed {
		return false
	}
	endangered := w.listLiveNeedles() &^ (siteA.listRedundant(false) & siteB.listRedundant(false))
	hasEveryNeedle := func(m machine) bool { return !m.hasForgotten && !m.isLagging }
	if !slices.ContainsFunc(siteA.machines[:w.replicaCounts[0]], hasEveryNeedle) && !slices.ContainsFunc(siteB.machines[:w.replicaCounts[1]], hasEveryNeedle) &&
		(!siteA.syncRecord.IsExact || !siteB.syncRecord.IsExact) {
		endangered &= getOldImage(&siteA.machines[0]).written
	}
	return endangered != 0 && siteA.passesAudit(rules) && siteB.passesAudit(rules)
}

// checkHealed judges a state in which the system has nothing left to do.
func (w *world) checkHealed(rules ruleSet) (violation string) {
	for id := range cluster.Site(2) {
		s := &w.sites[id]
		if slices.Max(w.replicaCounts[:]) > cluster.ReplicasPerSite && !s.syncRecord.Sealed && w.mayStayOpen(id) {
			continue
		}
		if len(slices.DeleteFunc(slices.Clone(s.listMachines()), func(m machine) bool { return !m.isWritable() })) < cluster.ReplicasPerSite {
			continue
		}
		if listObtainable(w.listReachableFiles(id))&w.listLiveNeedles()&^s.listRedundant(true) != 0 {
			return fmt.Sprintf("%s in site %s", stuckRepair, id)
		}
		if w.hasUnneededBytes(id) && !w.reportsBlocker(id, rules) {
			return fmt.Sprintf("%s in site %s", stuckPurge, id)
		}
	}
	return ""
}

// mayStayOpen reports whether a site has no reason to fence, or reaches too few write replicas to end the acknowledgements.
func (w *world) mayStayOpen(from cluster.Site) bool {
	hasFailed := func(m machine) bool { return m.isLost || m.hasRestarted }
	if w.isCut && from != cluster.SiteA && !slices.ContainsFunc(w.sites[from].machines[:w.replicaCounts[from]], hasFailed) {
		return true
	}
	for id, s := range w.sites {
		answerCount, givenUpCount := 0, 0
		for _, m := range s.machines[:w.replicaCounts[id]] {
			if m.disk > idStride || m.isRemoved {
				givenUpCount++
			} else if !m.isStopped {
				answerCount++
			}
		}
		if (!w.isCut || cluster.Site(id) == from) && answerCount > 0 && answerCount+givenUpCount > w.replicaCounts[id]-cluster.ReplicasPerSite {
			return false
		}
	}
	return true
}

func (w *world) hasUnneededBytes(id cluster.Site) bool {
	var files []file
	for _, m := range w.sites[id].listMachines() {
		if m.isWritable() {
			files = append(files, m.listFiles()...)
		}
	}
	return slices.ContainsFunc(files, func(f file) bool {
		return f.written&w.deleted != 0 || len(files) > cluster.NarrowFragments || f.stripe == nil && len(files) > cluster.ReplicasPerSite
	})
}

// reportsBlocker reports whether a shard is kept for a needle that cannot be read, which the audit shows.
func (w *world) reportsBlocker(id cluster.Site, rules ruleSet) bool {
	input, scratch := w.newPlannerInput(id), w.sites[id]
	decision := planner.Decide(input)
	isUnread := func(f file) bool { return f.isUnreadable || f.stripe != nil && !decision.Missing.IsZero() }
	return slices.ContainsFunc(scratch.listAllFiles(), isUnread) && decision.Removal != nil && scratch.proveRemoval(input, decision, rules).Blocker != ""
}
