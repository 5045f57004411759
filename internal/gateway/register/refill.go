package register

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// A holder that has restarted may have an old log, so a majority that includes it may lack a change that only the third
// holder has. Until that one has refilled it, an operation is complete only with that one's answer.

const (
	// refillSourceTimeout replaces lastHolderTimeout for such an answer, until maxRefillDuration after the restart. A
	// source that has not refilled the holder by then is presumably down.
	refillSourceTimeout = time.Second
	maxRefillDuration   = 5 * time.Minute
	// maxStartupRefillDelay bounds how long a dead source or directory delays a node's readiness.
	maxStartupRefillDelay = 8 * time.Second
)

// ErrRefillPending means that a register's latest change may be only on a holder that did not answer.
var ErrRefillPending = errors.New("one of the register's holders has restarted, and another that has yet to refill it did not answer")

// RecordStartRevision takes that of protocol.RegisterReport. It ends protocol.RegisterState.IsRejoining once the layout
// records the restart of each member that predates the process.
func (t *Table) RecordStartRevision(startRevision uint64) {
	layout := t.GetLayout()
	isUnrecorded := func(member metadata.RegisterMember) bool {
		return member.LogID == t.logID.Load() && member.FirstEpoch <= startRevision && member.UnverifiedEpoch == 0
	}
	if startRevision == 0 || layout.GetRevision() >= startRevision && !slices.ContainsFunc(layout.Members, isUnrecorded) {
		t.isRejoining.Store(false)
	}
}

// AwaitsRefill reports whether the node has just restarted, and the loss of another would still make registers unavailable.
func (t *Table) AwaitsRefill() bool {
	if t.GetLayout() == nil || time.Since(t.startedAt) >= maxStartupRefillDelay {
		return false
	}
	// The layout drops an earlier member of the node once the others have transferred their values.
	return t.isRejoining.Load() || slices.ContainsFunc(t.GetLayout().Members, func(member metadata.RegisterMember) bool {
		return member.LogID == t.logID.Load() && member.UnverifiedEpoch != 0
	})
}

// unverifiedRestart is a restart before which the answers to a phase may lack a change. It is zero if they are complete.
type unverifiedRestart struct {
	// recordedUnix comes from the layout, and reportedAt from a holder that is rejoining.
	recordedUnix int64
	reportedAt   time.Time
}

func (u unverifiedRestart) getReportedUnix(now time.Time) int64 {
	if u.reportedAt.IsZero() {
		return 0
	}
	return now.Add(protocol.ClockTolerance - time.Since(u.reportedAt)).Unix()
}

func haveAllAnswered(holders []protocol.RegisterHolder, answers []answer) bool {
	return !slices.ContainsFunc(holders, func(holder protocol.RegisterHolder) bool {
		return !slices.ContainsFunc(answers, func(a answer) bool { return a.holder == holder })
	})
}

func findUnverifiedRestart(holders protocol.RegisterHolders, answers []answer) (found unverifiedRestart) {
	if !haveAllAnswered(holders.RefillSources, answers) {
		found.recordedUnix = holders.RestartUnix
	}
	for _, a := range answers {
		isUnverified := a.IsRejoining && slices.ContainsFunc(holders.Quorums, func(quorum protocol.RegisterQuorum) bool {
			return slices.Contains(quorum.Holders, a.holder) && !haveAllAnswered(quorum.Holders, answers)
		})
		if isUnverified && time.Since(found.reportedAt) > a.Uptime {
			found.reportedAt = time.Now().Add(-a.Uptime)
		}
	}
	return found
}

// getRefillTimeout returns how long a phase waits for the answers that verify a restart, or zero if it lacks none.
func getRefillTimeout(holders protocol.RegisterHolders, answers []answer) time.Duration {
	if findUnverifiedRestart(holders, answers) == (unverifiedRestart{}) {
		return 0
	} else if slices.ContainsFunc(answers, func(a answer) bool { return a.Uptime < maxRefillDuration }) {
		return refillSourceTimeout
	}
	return lastHolderTimeout
}

// refreshAfterRestart reports whether a phase whose answers leave r.restart unverified has used outdated holders.
func (r *Register) refreshAfterRestart(ctx context.Context, answers, failures []answer) bool {
	// The refill may have ended since the holders were located.
	if r.restart.recordedUnix != 0 && r.refreshHolders(ctx, answers[0].holder) {
		return true
	}
	// A holder refuses an epoch as soon as it sees the next one in a request, but fetches that layout only afterwards.
	index := slices.IndexFunc(failures, func(failure answer) bool { return errcode.GetCode(failure.err) == errcode.Conflict })
	if index < 0 || getRefillTimeout(r.Holders, answers) != refillSourceTimeout {
		return false
	}
	for ctx.Err() == nil && time.Since(r.preparedAt) < refillSourceTimeout {
		if wakeup.Sleep(ctx, lastHolderTimeout); r.refreshHolders(ctx, failures[index].holder) {
			return true
		}
	}
	return false
}
