package pair

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// GuardInterval separates the steps of a Guard.
	GuardInterval = time.Second
	// MarkTimeout is how long a member waits for the other site's marks before it turns to a witness. The running
	// nodes send theirs with several heartbeats meanwhile.
	MarkTimeout = 5 * time.Second
	// ConfirmationDelay lets the other members end their waits for marks, before one asks for an operator.
	ConfirmationDelay = 3 * time.Second
)

// History is what one member knows of its group's history. A Guard calls it from one goroutine, and repeats a failed step.
type History interface {
	// IsReplaced reports whether another group has taken this one's role for good.
	IsReplaced(context.Context) bool
	// CanRestoreLoss reports whether the application would find and restore the entries that a bare quorum has lost.
	CanRestoreLoss(context.Context) bool
	// ResolveDivergence lets a leaderless member save and discard its state, if the group has abandoned its history.
	ResolveDivergence(context.Context, consensus.Status) error
	// NeedsCheck reports whether CheckMarks is due. It holds at least while the history is unverified.
	NeedsCheck() bool
	CheckMarks(context.Context) error
	// CanAttest reports whether the member's verification is evidence for others.
	CanAttest() bool
}

// Guard lets a member recover, has its history verified, and keeps it a witness.
type Guard struct {
	Group   *consensus.Group
	History History
	Witness *Witness
	// BarrierTimeout bounds the read barrier that renews the evidence of Witness.
	BarrierTimeout time.Duration
	// Signal, unless nil, starts the next step early.
	Signal wakeup.Signal
	Logger *slog.Logger
}

// Run returns when ctx ends, or the group is replaced.
func (g Guard) Run(ctx context.Context) (isReplaced bool) {
	ctx, cancel := context.WithCancel(ctx)
	var pauseChecks sync.WaitGroup
	defer pauseChecks.Wait()
	defer cancel()
	pauseChecks.Go(func() { g.Witness.Run(ctx) })
	for ; ctx.Err() == nil; g.Signal.Wait(ctx, GuardInterval) {
		var err error
		switch status := g.Group.GetStatus(); {
		case g.History.IsReplaced(ctx):
			return true
		case status.Leader == "" && status.StuckIndex == 0:
			err = g.assistRecovery(ctx)
		case g.History.NeedsCheck():
			err = g.History.CheckMarks(ctx)
		case !g.Witness.hasEvidence(renewalInterval):
			err = g.renewEvidence(ctx)
		}
		if err != nil {
			g.Logger.Debug("check for a rollback is incomplete", "error", err)
		}
	}
	return false
}

// assistRecovery runs the steps that can let a leaderless member find or elect a leader.
func (g Guard) assistRecovery(ctx context.Context) error {
	if g.History.CanRestoreLoss(ctx) {
		if err := g.Group.PermitQuorumRecovery(ctx); err != nil {
			return err
		}
	}
	if status := g.Group.GetStatus(); status.Leader == "" {
		return g.History.ResolveDivergence(ctx, status)
	}
	return nil
}

func (g Guard) renewEvidence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, g.BarrierTimeout)
	defer cancel()
	pauseCount := g.Witness.CountPauses()
	err := g.Group.AwaitReadBarrier(ctx)
	if err == nil && g.History.CanAttest() {
		g.Witness.RecordEvidence(pauseCount)
	}
	return err
}
