package table

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const commitRetryDelay = 100 * time.Millisecond

// leader holds all that lasts for one epoch. An epoch ends with the Raft term, or when a rollback is found.
type leader struct {
	*member
	epoch uint64
	// branchTerm is constant within a Raft term.
	branchTerm uint64
	lifetime   context.Context
	endEpoch   context.CancelCauseFunc
	sender     *pair.Sender
	peer       *rpc.DirectoryClient
	locks      *lockTable
	evidence   witnessEvidence
	garbage    garbageQueue
	writeMarks *writeMarks
	// isCaughtUp is set once this epoch has all entries of the peer's outbox that an earlier one may have confirmed.
	isCaughtUp atomic.Bool
	// isPeerFull is from the other site's last response.
	isPeerFull atomic.Bool
	// peerMajorityAnsweredAt is when a majority of the peer's members last answered a round of pings, or nil.
	peerMajorityAnsweredAt atomic.Pointer[time.Time]
	// hasAwaitedNodes is set once the running nodes have had the time to present their marks.
	hasAwaitedNodes atomic.Bool
	// awaitsConfirmation is set while the group needs the other site or an operator.
	awaitsConfirmation atomic.Bool
}

func drawNonzeroID() uint64 { return rand.Uint64() | 1 }

// getWallVersion returns the state.BeginEpoch.MinVersion of an epoch that begins now.
func (m *member) getWallVersion() uint64 {
	return uint64(max(m.options.Clock.GetWallTime().UnixMicro(), 0))
}

// leadEpoch returns whether a rollback has been found and is not committed yet, which the next call has to do.
func (m *member) leadEpoch(term context.Context, isRolledBack bool) bool {
	l := &leader{
		member: m, epoch: drawNonzeroID(), branchTerm: m.group.GetStatus().BranchTerm,
		peer: m.newGroupClient(m.options.PeerMembers), locks: newLockTable(), writeMarks: newWriteMarks(),
	}
	l.garbage.limiter = rate.NewLimiter(maxGarbageIDsPerSecond, maxGarbageIDsPerSecond)
	l.lifetime, l.endEpoch = context.WithCancelCause(term)
	defer l.endEpoch(nil)
	begin := state.BeginEpoch{Ranges: m.options.Ranges, MinVersion: m.getWallVersion(), IsRolledBack: isRolledBack}
	if _, err := l.commitCommand(state.Command{BeginEpoch: &begin}); err != nil {
		wakeup.Sleep(term, commitRetryDelay)
		return isRolledBack
	}
	l.sender = pair.NewSender(l, m.options.Logger)
	m.leader.Store(l)
	defer m.leader.Store(nil)
	var loops sync.WaitGroup
	loops.Go(func() { l.sender.Run(l.lifetime) })
	loops.Go(l.runPeerPings)
	loops.Go(l.runMerge)
	loops.Go(l.runVerification)
	loops.Go(l.runMaintenance)
	loops.Go(l.runGarbageQueue)
	loops.Go(l.runChangePublisher)
	loops.Go(l.runOverduePublisher)
	loops.Go(l.runVersionSweep)
	loops.Go(l.runComparison)
	loops.Wait()
	return errors.Is(context.Cause(l.lifetime), errRolledBack)
}

// commitCommand returns only once the outcome is known or the epoch has ended, so the caller's locks cover the command.
func (l *leader) commitCommand(command state.Command) (state.Meta, error) {
	command.Epoch, command.RequiredVersion = l.epoch, l.getUncommittedRequirement()
	return l.proposeCommand(l.lifetime, command)
}

// confirmLeadership returns nil if the member still led at some time after the call began.
func (l *leader) confirmLeadership(ctx context.Context) error {
	if err := l.group.AwaitReadBarrier(ctx); err != nil {
		return err
	}
	return context.Cause(l.lifetime)
}
