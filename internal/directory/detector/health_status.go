package detector

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// HealthStatus is the state of a node or disk. A disk's health status covers only the disk's own faults, so a disk is
// usable if both it and its node are healthy, and due for repair if either is.
type HealthStatus struct {
	Health cluster.Health
	// RepairDue is set once the node or disk has been down for the repair grace.
	RepairDue bool
	// RepairDelay is the time until then, or zero if none is counting down.
	RepairDelay time.Duration
	// Evidence explains the latest change to an operator.
	Evidence string
	// Since is when Health last changed.
	Since time.Time
}

// faultKind orders faults by how certain their evidence is.
type faultKind uint8

const (
	faultNone faultKind = iota
	// faultSeenByPeers is slowness that only peers see. It vanishes with the load, so probation cannot test it.
	faultSeenByPeers
	// faultSlow is slowness that the store measures itself, with or without load.
	faultSlow
	// faultReported is a definite problem, which no overload explains.
	faultReported
	// faultLost makes the data unreachable. It is the only kind that leads to repair.
	faultLost
)

type fault struct {
	kind     faultKind
	evidence string
}

// probationTimes is indexed by the penalty. One restart costs little, and the second step already exceeds the
// healthy 10 seconds of a fault that recurs every 20 seconds.
var probationTimes = [...]time.Duration{
	0, 2 * time.Second, 15 * time.Second, 30 * time.Second, time.Minute, 2 * time.Minute, 4 * time.Minute, 10 * time.Minute,
}

const (
	// peerFaultPenalty replaces the penalty of 1 for an episode that had only faultSeenByPeers.
	peerFaultPenalty = 3
	// penaltyDecayTime of good health takes 1 off the penalty.
	penaltyDecayTime = 5 * time.Minute
)

// healthTracker moves one node or disk through the health states.
type healthTracker struct {
	HealthStatus
	penalty          int
	penaltyDecayedAt time.Time
	// episodeFault is the most certain fault since the last readmission, until it is added to the penalty.
	episodeFault faultKind
	// lostFor is how long faultLost has lasted since the last readmission, outside mass failures.
	lostFor time.Duration
}

// restoreTracker starts from a committed health. Penalties and repair timers are not committed, so they restart.
func restoreTracker(health cluster.Health, now time.Time) healthTracker {
	tracker := healthTracker{HealthStatus: HealthStatus{Health: health, Since: now}}
	if health != cluster.Healthy {
		tracker.Evidence = fmt.Sprintf("was %s when this leader took over", health)
		tracker.penalty = 1
	}
	if health == cluster.Probation {
		tracker.penalty = 2
	}
	return tracker
}

// evaluation is what one call of Evaluate shares among the trackers.
type evaluation struct {
	Config
	now           time.Time
	elapsed       time.Duration
	isMassFailure bool
	isBusy        bool
}

// advanceHealth takes the current fault, and reports whether Health or RepairDue changed.
func (t *healthTracker) advanceHealth(current fault, e *evaluation) bool {
	before := t.HealthStatus
	t.RepairDelay = 0
	if current.kind != faultLost {
		t.RepairDue = false
	}
	if current.kind == faultNone {
		t.advanceReadmission(e.now)
	} else {
		t.advanceEviction(current, e)
	}
	return t.Health != before.Health || t.RepairDue != before.RepairDue
}

func (t *healthTracker) advanceEviction(current fault, e *evaluation) {
	if (e.isMassFailure || e.isBusy) && t.Health == cluster.Healthy && current.kind < faultReported {
		return // the site is overloaded, and fewer stores would make it worse
	}
	if t.Health == cluster.Healthy || t.episodeFault != faultNone {
		t.episodeFault = max(t.episodeFault, current.kind)
	}
	if e.isMassFailure {
		t.episodeFault = faultNone // the network or the leader has probably failed, so the node's probation does not grow
	}
	health := cluster.Suspect
	if current.kind == faultLost && (t.Health == cluster.Suspect || t.Health == cluster.Down) {
		if !e.isMassFailure {
			t.lostFor += e.elapsed
			t.RepairDelay = max(e.DownAfter.Get()+e.RepairGrace.Get()-t.lostFor, 0)
			t.RepairDue = t.RepairDelay == 0
		}
		if t.Health == cluster.Down || !e.isMassFailure && t.lostFor >= e.DownAfter.Get() {
			health = cluster.Down
		}
	}
	t.setHealth(health, current.evidence, e.now)
}

func (t *healthTracker) advanceReadmission(now time.Time) {
	switch t.Health {
	case cluster.Suspect, cluster.Down:
		if t.episodeFault == faultSeenByPeers {
			t.penalty += peerFaultPenalty
		} else if t.episodeFault != faultNone {
			t.penalty++
		}
		t.penalty, t.episodeFault = min(t.penalty, len(probationTimes)-1), faultNone
		t.setHealth(cluster.Probation, fmt.Sprintf("recovered; readmission needs %s without a fault (before: %s)",
			t.getProbationTime(), t.Evidence), now)
	case cluster.Probation:
		if now.Sub(t.Since) >= t.getProbationTime() {
			t.setHealth(cluster.Healthy, fmt.Sprintf("readmitted after %s without a fault", t.getProbationTime()), now)
			t.penaltyDecayedAt, t.lostFor = now, 0
		}
	case cluster.Healthy:
		if t.penalty > 0 && now.Sub(t.penaltyDecayedAt) >= penaltyDecayTime {
			t.penalty, t.penaltyDecayedAt = t.penalty-1, now
		}
	}
}

func (t *healthTracker) getProbationTime() time.Duration { return probationTimes[max(t.penalty, 1)] }

func (t *healthTracker) setHealth(health cluster.Health, evidence string, now time.Time) {
	if t.Health != health {
		t.Health, t.Since = health, now
	}
	t.Evidence = evidence
}
