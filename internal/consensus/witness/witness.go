// Package witness has the rule by which a restarted group verifies its history while the other site is unreachable.
//
// No disk shows whether it is current. A witness is a process that has followed a verified history, and has neither
// restarted nor been paused since. It would reveal a rollback.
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
)

// Tracker records whether this process is a witness of one group. Its Run method must be running.
type Tracker struct {
	clock.PauseCounter
	// recordedPauseCount is the count of pauses when the process last became a witness, or nil.
	recordedPauseCount atomic.Pointer[uint64]
}

// NewTracker returns the tracker of a process that is no witness yet.
func NewTracker(source clock.Clock) *Tracker {
	return &Tracker{PauseCounter: clock.PauseCounter{Clock: source, Threshold: protocol.MaxWitnessPause}}
}

// RecordEvidence makes the process a witness, unless it has been paused since CountPauses returned pauseCount.
func (t *Tracker) RecordEvidence(pauseCount uint64) { t.recordedPauseCount.Store(&pauseCount) }

// IsWitness reports whether the process has run without a pause since the evidence.
func (t *Tracker) IsWitness() bool {
	pauseCount := t.recordedPauseCount.Load()
	return pauseCount != nil && *pauseCount == t.CountPauses()
}
