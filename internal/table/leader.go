package table

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

const commitRetryDelay = 100 * time.Millisecond

// leader holds all that lasts for one epoch. An epoch ends with the Raft term, a split, or the discovery of a rollback.
type leader struct {
	*member
	epoch  uint64
	bounds protocol.RangeBounds
	// branchTerm is constant within a Raft term.
	branchTerm uint64
	lifetime   context.Context
	endEpoch   context.CancelCauseFunc
	sender     *pair.Sender
	locks      *lockTable
	evidence   witnessEvidence
	garbage    garbageQueue
	timers     timerQueue
	writeMarks *writeMarks
	// reservations precede locks in a gateway's write. A delegation holds its key there, so that the import can lock it.
	reservations *lockTable
	imports      importProgress
	awaited      awaitedWrites
	waiters      responseWaiters
	// isCaughtUp is set once this epoch has all entries of the peer's outbox that an earlier one may have confirmed.
	isCaughtUp atomic.Bool
	// isPeerFull and isPeerReserveFull are from the other site's last response.
	isPeerFull, isPeerReserveFull atomic.Bool
	// unrecordedTenants has the names of the tenants whose writes this leader has planned without a change.
	unrecordedTenants sync.Map
	// peerMajorityAnsweredAt is when a majority of the peer's members last answered a round of pings, or nil.
	peerMajorityAnsweredAt atomic.Pointer[time.Time]
	// peerAnsweredAt is when the peer's leader last answered, or the start of the epoch.
	peerAnsweredAt atomic.Pointer[time.Time]
	// epochChangedAt is when this epoch began, or when it last accepted one of the peer.
	epochChangedAt atomic.Pointer[time.Time]
	// otherPeerSeenAt is when a group that replaces the peer first called, or nil.
	otherPeerSeenAt atomic.Pointer[time.Time]
	// firstOrderAt is when the directory first passed on marks, or nil. nodeContact is a time.Duration for runVerification.
	firstOrderAt atomic.Pointer[time.Time]
	nodeContact  atomic.Int64
	// peerConfirmedVersion is the last protocol.TablePush.ConfirmedVersion.
	peerConfirmedVersion atomic.Uint64
	// backupScannedAt is when a backup last read a page, or nil.
	backupScannedAt atomic.Pointer[time.Time]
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

// leadEpoch takes and returns why the previous epoch has ended. It commits a rollback or a split with its first command.
func (m *member) leadEpoch(term context.Context, previousCause error) error {
	l := &leader{member: m, epoch: drawNonzeroID(), branchTerm: m.group.GetStatus().BranchTerm, locks: newLockTable(), reservations: newLockTable(), writeMarks: newWriteMarks()}
	l.garbage.limiter = rate.NewLimiter(maxGarbageIDsPerSecond, maxGarbageIDsPerSecond)
	l.timers.limiter = rate.NewLimiter(maxTimersPerSecond, maxTimersPerSecond)
	l.peerAnsweredAt.Store(new(time.Now()))
	l.epochChangedAt.Store(new(time.Now()))
	l.lifetime, l.endEpoch = context.WithCancelCause(term)
	defer l.endEpoch(nil)
	begin := state.BeginEpoch{
		Ranges: protocol.AllHashRanges, Bounds: protocol.RangeBounds{FirstKey: m.firstKey, End: m.getOrder().End},
		MinVersion: m.getWallVersion(), IsRolledBack: errors.Is(previousCause, errRolledBack), Split: m.proposeSplit(previousCause),
	}
	begin.OpensVersionGap = m.GetClusterVersion() >= cluster.Version6 && l.branchTerm != 0 && !m.machine.GetMeta().IsVerified(l.branchTerm)
	meta, err := l.commitCommand(state.Command{BeginEpoch: &begin})
	if err != nil {
		wakeup.Sleep(term, commitRetryDelay)
		return previousCause
	}
	if l.bounds = meta.Bounds; begin.Split != nil {
		m.announceSplit(l.lifetime)
	}
	l.inheritVerification()
	l.sender = pair.NewSender(l, m.options.Logger)
	m.leader.Store(l)
	defer m.leader.Store(nil)
	m.splitPause.end()
	m.forkPause.end()
	var loops sync.WaitGroup
	loops.Go(func() { l.sender.Run(l.lifetime) })
	loops.Go(l.runPeerPings)
	loops.Go(l.runMerge)
	loops.Go(l.runOutageLog)
	loops.Go(l.runVerification)
	loops.Go(l.runMaintenance)
	loops.Go(l.runGarbageQueue)
	loops.Go(l.runChangePublisher)
	loops.Go(l.runOverduePublisher)
	loops.Go(l.runVersionSweep)
	loops.Go(l.runComparison)
	loops.Go(l.runRecount)
	loops.Go(l.runTombstoneTrimming)
	loops.Go(l.runAutomaticSplits)
	loops.Wait()
	return context.Cause(l.lifetime)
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
