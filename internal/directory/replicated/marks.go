package replicated

import (
	"context"
	"fmt"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// verification says up to which possible branch of the Raft history the member has checked the marks.
type verification struct {
	isDone     bool
	branchTerm uint64
	// hasRaftBarrier is set if the member was not stuck, so that it had applied every committed command.
	hasRaftBarrier bool
	// isProvisional is set if isDone holds only until the import is complete.
	isProvisional bool
	// awaitsConfirmation is set instead of isDone if nobody vouches for the history.
	awaitsConfirmation bool
	// superseded is closed by the next one.
	superseded chan struct{}
}

// CheckCursor returns an error if the directory has lost a version that holder has seen.
func (s *State) CheckCursor(ctx context.Context, cursor metadata.Cursor, holder string) error {
	return s.checkMarks(ctx, func(meta state.Meta, isAfterBarrier bool) (*protocol.Rollback, error) {
		return s.findLostVersion(meta, cursor, holder, isAfterBarrier)
	})
}

// CheckPeerMarks returns an error if the other site's identity shows that this directory was rolled back or replaced.
func (s *State) CheckPeerMarks(ctx context.Context, peer metadata.PeerIdentity) error {
	return s.checkMarks(ctx, func(meta state.Meta, isAfterBarrier bool) (found *protocol.Rollback, err error) {
		if _, refusal := meta.CheckPeer(peer); refusal != nil {
			return nil, nil //nolint:nilerr // the marks of an outdated peer are no evidence of a rollback
		}
		found = meta.CompareIncarnations(peer)
		for _, version := range []uint64{peer.Marks.Imported, peer.Marks.Confirmed} {
			if found == nil && err == nil {
				found, err = s.findLostVersion(meta, metadata.Cursor{Incarnation: peer.Peer, Version: version}, "the other site", isAfterBarrier)
			}
		}
		return found, err
	})
}

// CheckBranchMarks returns an error if the directory has lost a command that a diverged member has applied.
func (s *State) CheckBranchMarks(ctx context.Context, branch metadata.PeerIdentity, holder string) error {
	return s.checkMarks(ctx, func(meta state.Meta, isAfterBarrier bool) (*protocol.Rollback, error) {
		if !meta.HasKey(branch.Incarnation) {
			return &protocol.Rollback{Incarnation: meta.Incarnation, Evidence: fmt.Sprintf("%s has the later incarnation %#x", holder, branch.Incarnation)}, nil
		}
		return s.findLostVersion(meta, metadata.Cursor{Incarnation: branch.Incarnation, Version: branch.Version}, holder, isAfterBarrier)
	})
}

// checkMarks records what find still reports after a read barrier, before which the member may only be lagging.
func (s *State) checkMarks(ctx context.Context, find func(meta state.Meta, isAfterBarrier bool) (*protocol.Rollback, error)) error {
	found, err := find(s.GetMeta(), false)
	if found != nil && err == nil {
		if err = s.Group.AwaitReadBarrier(ctx); err == nil {
			found, err = find(s.GetMeta(), true)
		}
	}
	if err != nil {
		return fmt.Errorf("check marks: %w", err)
	}
	if found == nil {
		return s.CheckHistory()
	}
	if s.Group.GetStatus().StuckIndex != 0 && !found.IsReplaced {
		s.stuckRollback.Store(found)
	} else {
		s.rollback.Store(found)
	}
	s.HistorySignal.Notify()
	return newRollbackError(found)
}

func (s *State) findLostVersion(meta state.Meta, mark metadata.Cursor, holder string, mayCallMembers bool) (_ *protocol.Rollback, err error) {
	if mark.Incarnation != meta.Incarnation {
		return nil, nil
	}
	isLost := mark.Version > meta.Version && !s.isUnappliedVersion(mark, mayCallMembers)
	if 0 < mark.Version && mark.Version < meta.EpochStart {
		err = s.View(func(view state.View) error {
			isLost, err = view.IsVersionSkipped(mark.Version)
			return err
		})
	}
	if !isLost || err != nil {
		return nil, err
	}
	return &protocol.Rollback{Incarnation: meta.Incarnation, Evidence: fmt.Sprintf("%s has seen version %d, which is not in this history", holder, mark.Version)}, nil
}

// GetRollback returns this member's finding about the current incarnation, or nil.
func (s *State) GetRollback() *protocol.Rollback {
	for _, found := range [...]*protocol.Rollback{s.rollback.Load(), s.stuckRollback.Load()} {
		if found != nil && found.Incarnation == s.GetMeta().Incarnation {
			return found
		}
	}
	return nil
}

// CheckHistory returns an error if the member knows that the current incarnation was rolled back or replaced.
func (s *State) CheckHistory() error {
	if s.GetMeta().IsReplaced {
		return state.ErrReplaced
	}
	if found := s.GetRollback(); found != nil {
		return newRollbackError(found)
	}
	return s.CheckGeneration()
}

func newRollbackError(found *protocol.Rollback) error {
	return errcode.Errorf(errcode.Unavailable, "directory %#x is out of date: %s", found.Incarnation, found.Evidence)
}

// IsVerified reports whether the member has checked the marks since its start and the last possible branch.
func (s *State) IsVerified() bool {
	latest := s.verification.Load()
	return latest.isDone && latest.branchTerm == s.Group.GetStatus().BranchTerm && (!latest.isProvisional || !s.GetMeta().IsImported())
}

// CanAttestHistory reports whether the member's verification is evidence for others.
func (s *State) CanAttestHistory() bool {
	latest := s.verification.Load()
	return latest.isDone && !latest.isProvisional && latest.branchTerm == s.Group.GetStatus().BranchTerm
}

// SetProvisionallyVerified is SetVerified until the import is complete. The member grants nothing before that.
func (s *State) SetProvisionallyVerified(branchTerm uint64) {
	close(s.verification.Swap(&verification{isDone: true, isProvisional: true, branchTerm: branchTerm, superseded: make(chan struct{})}).superseded)
}

// SetVerified takes the BranchTerm from before the check of the marks.
func (s *State) SetVerified(branchTerm uint64) {
	next := &verification{isDone: true, branchTerm: branchTerm, hasRaftBarrier: s.Group.GetStatus().StuckIndex == 0, superseded: make(chan struct{})}
	close(s.verification.Swap(next).superseded)
}

// RequireConfirmation records that neither the other site nor a witness has answered. It holds until SetVerified.
func (s *State) RequireConfirmation() {
	close(s.verification.Swap(&verification{awaitsConfirmation: true, superseded: make(chan struct{})}).superseded)
}

// AwaitsConfirmation reports whether RequireConfirmation holds.
func (s *State) AwaitsConfirmation() bool { return s.verification.Load().awaitsConfirmation }

// AwaitVerification waits until IsVerified holds.
func (s *State) AwaitVerification(ctx context.Context) error {
	for latest := s.verification.Load(); !s.IsVerified(); latest = s.verification.Load() {
		s.HistorySignal.Notify()
		select {
		case <-latest.superseded:
		case <-ctx.Done():
			return fmt.Errorf("member is checking whether the directory was rolled back: %w", context.Cause(ctx))
		}
	}
	return nil
}
