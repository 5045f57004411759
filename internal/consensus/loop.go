package consensus

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	maxQueuedTasks     = 64
	maxQueuedProposals = 4096
	// maxBatchBytes is the size beyond which no more proposals join one write.
	maxBatchBytes = 4 << 20
	// handoverTicks bounds how long a leader that is stopping waits for its successor.
	handoverTicks = 3
	// stallTicks is how long the loop may block, as it does on a hung disk, before the member stops acting as leader or
	// follower. The others have begun an election by then.
	stallTicks = electionTicks + campaignJitterTicks
)

// Run takes part in the group until ctx ends, then transfers leadership and returns nil. The transfer is most
// reliable if the RPC server outlives Run. Run returns ErrRefused, ErrRemoved or a storage error early.
func (g *Group) Run(ctx context.Context) error {
	defer g.stop()
	defer g.publishStop()
	if err := g.runLoop(ctx, func() bool { return false }); err != nil {
		return err
	}
	g.isStopping = true
	if !g.core.transferLeadership() {
		return nil
	}
	handover, cancel := context.WithTimeout(g.lifetime, handoverTicks*g.getTickInterval())
	defer cancel()
	// The member's vote may be needed, so it stays until it has heard from the successor.
	return g.runLoop(handover, func() bool {
		leader := g.GetStatus().Leader
		return leader != "" && leader != g.core.self.Name
	})
}

func (g *Group) getTickInterval() time.Duration {
	return g.config.ElectionTimeout.Get() / electionTicks
}

// runLoop drives the core. All inputs that are waiting share one flush, and so one sync.
func (g *Group) runLoop(ctx context.Context, isFinished func() bool) error {
	// The random phase keeps members that start together from campaigning together.
	interval := g.getTickInterval()
	tickAt := time.Now().Add(rand.N(interval))
	timer := time.NewTimer(0)
	defer timer.Stop()
	watchdog := time.AfterFunc(stallTicks*interval, func() {
		if len(g.GetStatus().Members) > 1 { // otherwise nobody can take over
			g.publishStop()
		}
	})
	defer watchdog.Stop()
	for {
		g.handOverAfterReadFailure()
		if err := g.flushCore(); err != nil {
			return err
		}
		if g.core.hastenFirstElection() {
			continue
		}
		watchdog.Reset(stallTicks * interval)
		g.publishState()
		if g.startRead() {
			continue
		}
		if isFinished() {
			return nil
		}
		deferrable := time.Duration(g.core.countDeferrableTicks()) * interval
		wakeAt := tickAt.Add(deferrable)
		if dueAt := g.updateDeferral(); !dueAt.IsZero() && dueAt.Before(wakeAt) {
			wakeAt = dueAt
		}
		timer.Reset(time.Until(wakeAt))
		task, proposals := func() error { return nil }, g.proposals
		if g.core.isReconfiguring {
			proposals = nil // they wait for one commit, since the core would refuse them
		}
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case task = <-g.tasks:
		case first := <-proposals:
			g.proposeBatch(first)
		case <-g.readRequested:
		}
		// The ticks of a pause are dropped, because the messages from that time have not been read yet.
		now := time.Now()
		if now.Sub(tickAt) >= deferrable+interval {
			tickAt = now.Add(-deferrable)
		}
		var err error
		for ; err == nil && !tickAt.After(now); tickAt = tickAt.Add(interval) {
			err = g.core.advanceTime()
		}
		if err == nil {
			err = task()
		}
		for count := len(g.tasks); count > 0 && err == nil; count-- {
			err = (<-g.tasks)()
		}
		if err != nil {
			return err
		}
	}
}

// submitTask queues task for Run's goroutine. An error from the task stops the member.
func (g *Group) submitTask(ctx context.Context, task func() error) error {
	select {
	case g.tasks <- task:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-g.lifetime.Done():
		return errStopped
	}
}

type queuedProposal struct {
	ctx context.Context
	proposal
}

// proposeBatch proposes next and those that wait behind it.
func (g *Group) proposeBatch(next queuedProposal) {
	var batch []proposal
	for byteCount, remaining := 0, len(g.proposals); ; remaining-- {
		// This goroutine cancels a term's contexts, so none is live in a later term.
		if next.ctx.Err() == nil {
			batch = append(batch, next.proposal)
			byteCount += len(next.command)
		}
		if remaining == 0 || byteCount >= maxBatchBytes {
			break
		}
		next = <-g.proposals
	}
	if len(batch) > 0 {
		g.core.proposeCommands(batch)
	}
}

// startRead reports whether it started a round for the waiting read barriers.
func (g *Group) startRead() bool {
	if g.core.read != nil || g.nextRead.Load() == nil {
		return false
	}
	round := g.nextRead.Swap(nil)
	g.core.startRead(func() { g.completedRead = *round })
	return true
}

func (g *Group) publishState() {
	g.publishMutex.Lock()
	defer g.publishMutex.Unlock()
	g.quorumProgress.setIndex(g.core.getQuorumAppliedIndex())
	status := g.core.getStatus()
	term := g.core.leaderTerm
	if g.isStopping {
		status.IsLeader, term = false, 0
	}
	g.status.Store(&status)
	g.setLeaderTerm(term)
	g.appliedProgress.setIndex(status.AppliedIndex)
	if g.completedRead != nil {
		close(g.completedRead)
		g.completedRead = nil
	}
	if len(g.transfers) > 0 && !g.core.isRaftLeader() {
		for _, cancel := range g.transfers {
			cancel()
		}
	}
}

func (g *Group) publishStop() {
	g.publishMutex.Lock()
	defer g.publishMutex.Unlock()
	status := g.GetStatus()
	status.IsLeader, status.Leader, status.IsStalled = false, "", true
	g.status.Store(&status)
	g.setLeaderTerm(0)
}

func (g *Group) setLeaderTerm(term uint64) {
	if g.leadership.Load().term != term {
		g.leadership.Swap(newLeadership(term)).end()
	}
}

type outcome struct {
	result any
	err    error
}

// outcomeChannel has room for one outcome.
type outcomeChannel chan outcome

func (c outcomeChannel) sendOutcome(result any, err error) { c <- outcome{result, err} }

func (g *Group) awaitOutcome(ctx context.Context, reply outcomeChannel) (any, error) {
	select {
	case received := <-reply:
		return received.result, received.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-g.lifetime.Done():
		return nil, errStopped
	}
}

func (g *Group) awaitClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-g.lifetime.Done():
		return errStopped
	}
}
