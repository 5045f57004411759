package pair

import (
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const renewalInterval = 5 * time.Second

// Witness records whether this process can verify a restarted group while the other site is unreachable. No disk shows
// whether it is current. A witness has recently followed a verified history, and has neither restarted nor been paused
// since, so it would reveal a rollback.
type Witness struct {
	clock.PauseCounter
	// latest is nil until the process becomes a witness.
	latest atomic.Pointer[evidence]
}

type evidence struct {
	pauseCount uint64
	recordedAt clock.Instant
}

// NewWitness returns the record of a process that is no witness yet.
func NewWitness(source clock.Clock) *Witness {
	return &Witness{PauseCounter: clock.PauseCounter{Clock: source, Threshold: protocol.MaxWitnessPause}}
}

// RecordEvidence makes the process a witness, unless it has been paused since CountPauses returned pauseCount.
func (w *Witness) RecordEvidence(pauseCount uint64) {
	w.latest.Store(&evidence{pauseCount, w.Clock.Now()})
}

// IsWitness reports whether the process has run without a pause since the evidence, which lasts for protocol.MaxWitnessAge.
func (w *Witness) IsWitness() bool { return w.hasEvidence(protocol.MaxWitnessAge) }

func (w *Witness) hasEvidence(maxAge time.Duration) bool {
	latest := w.latest.Load()
	return latest != nil && latest.pauseCount == w.CountPauses() && w.Clock.Now().Sub(latest.recordedAt) < maxAge
}
