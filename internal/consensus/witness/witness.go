// Package witness has the rule by which a restarted group verifies its history while the other site is unreachable.
//
// No disk shows whether it is current. A witness is a process that has recently followed a verified history, and has
// neither restarted nor been paused since. It would reveal a rollback.
package witness

import (
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	// MarkTimeout is how long a member waits for the other site's marks before it turns to a witness. The running
	// nodes send theirs with several heartbeats meanwhile.
	MarkTimeout = 5 * time.Second
	// ConfirmationDelay lets the other members end their waits for marks, before one asks for an operator.
	ConfirmationDelay = 3 * time.Second
	renewalInterval   = 5 * time.Second
)

// Tracker records whether this process is a witness of one group. Its Run method must be running.
type Tracker struct {
	clock.PauseCounter
	// latest is nil until the process becomes a witness.
	latest atomic.Pointer[evidence]
}

type evidence struct {
	pauseCount uint64
	recordedAt clock.Instant
}

// NewTracker returns the tracker of a process that is no witness yet.
func NewTracker(source clock.Clock) *Tracker {
	return &Tracker{PauseCounter: clock.PauseCounter{Clock: source, Threshold: protocol.MaxWitnessPause}}
}

// RecordEvidence makes the process a witness, unless it has been paused since CountPauses returned pauseCount.
func (t *Tracker) RecordEvidence(pauseCount uint64) {
	t.latest.Store(&evidence{pauseCount, t.Clock.Now()})
}

// IsWitness reports whether the process has run without a pause since the evidence, which lasts for protocol.MaxWitnessAge.
func (t *Tracker) IsWitness() bool { return t.hasEvidence(protocol.MaxWitnessAge) }

// NeedsEvidence reports whether a verified member should pass a read barrier, to become or remain a witness.
func (t *Tracker) NeedsEvidence() bool { return !t.hasEvidence(renewalInterval) }

func (t *Tracker) hasEvidence(maxAge time.Duration) bool {
	latest := t.latest.Load()
	return latest != nil && latest.pauseCount == t.CountPauses() && t.Clock.Now().Sub(latest.recordedAt) < maxAge
}
