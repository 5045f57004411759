package sitesync

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// predecessorTimeout is shorter than the sender's timeout for a push.
const predecessorTimeout = time.Second

// PushSequencer proposes concurrent pushes in the order of their delete records, because the feed of deletes reports any
// other order as a loss. Their commits still overlap. The zero value is ready for one term of leadership.
type PushSequencer struct {
	mutex sync.Mutex
	// queuedSequence is the highest metadata.FeedPosition.Sequence in a proposal since the last failed one.
	queuedSequence uint64
	// advanced is closed when queuedSequence is set. It is nil if no push waits.
	advanced chan struct{}
	// missingSequence is that of the record whose absence caused the last refusal.
	missingSequence uint64
}

// CommitPush calls commit once the sender's preceding delete record is queued, or at most appliedSequence.
// commit calls onQueued once the position of its proposal in the log is fixed.
func (s *PushSequencer) CommitPush(ctx context.Context, push metadata.SyncBatch, appliedSequence uint64, commit func(onQueued func()) error) error {
	firstSequence, lastSequence := uint64(math.MaxUint64), uint64(0)
	for _, record := range push.SyncRecords.DeleteRecords {
		if record.Site == push.Sender.Incarnation.GetSite() && record.Position.Sequence != 0 {
			firstSequence, lastSequence = min(firstSequence, record.Position.Sequence), max(lastSequence, record.Position.Sequence)
		}
	}
	if lastSequence == 0 || push.Page != nil {
		return commit(func() {})
	}
	if err := s.awaitPredecessor(ctx, firstSequence, appliedSequence, push.FollowsUnconfirmed); err != nil {
		return err
	}
	err := commit(func() { s.recordProposal(lastSequence, ctx.Err()) })
	s.recordProposal(lastSequence, err)
	return err
}

func (s *PushSequencer) recordProposal(lastSequence uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedSequence = max(s.queuedSequence, lastSequence); err != nil {
		s.queuedSequence = 0
	}
	if s.advanced != nil {
		close(s.advanced)
		s.advanced = nil
	}
}

// awaitPredecessor refuses the push after predecessorTimeout, so that the sender repeats its unconfirmed entries. If the
// same record then times out again for its oldest push, the sender has lost it: the push proceeds, and the feed reports the gap.
func (s *PushSequencer) awaitPredecessor(ctx context.Context, firstSequence, appliedSequence uint64, followsUnconfirmed bool) error {
	timeout := time.NewTimer(predecessorTimeout)
	defer timeout.Stop()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refusedSequence, hasTimedOut := s.missingSequence, false
	for ctx.Err() == nil {
		nextSequence := max(appliedSequence, s.queuedSequence) + 1
		if firstSequence <= nextSequence || hasTimedOut && !followsUnconfirmed && nextSequence == refusedSequence {
			return nil
		}
		if hasTimedOut {
			s.missingSequence = nextSequence
			return errcode.Errorf(errcode.Conflict, "push starts at delete record %d, expected %d", firstSequence, nextSequence)
		}
		if s.advanced == nil {
			s.advanced = make(chan struct{})
		}
		advanced := s.advanced
		s.mutex.Unlock()
		select {
		case <-advanced:
		case <-timeout.C:
			hasTimedOut = true
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	return context.Cause(ctx)
}
