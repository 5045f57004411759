package sitesync

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
)

// predecessorTimeout is shorter than the sender's timeout for a push.
const predecessorTimeout = time.Second

// PushSequencer proposes concurrent pushes in the order of their delete records, because the feed of deletes reports any
// other order as a loss. Their commits still overlap.
type PushSequencer struct {
	term  context.Context
	mutex sync.Mutex
	chain *proposalChain
	// advanced is closed when a proposal is queued. It is nil if no push waits.
	advanced chan struct{}
	// missingSequence is that of the record whose absence caused the last refusal.
	missingSequence uint64
}

// proposalChain is the proposals since the last failed one. They share ctx, so the group drops the successors of any
// that it drops or refuses. With the context of its call, a push could expire in the queue and be overtaken.
type proposalChain struct {
	ctx    context.Context
	cancel context.CancelFunc
	// queuedSequence is the highest metadata.FeedPosition.Sequence in the proposals.
	queuedSequence uint64
}

// NewPushSequencer returns a sequencer for one term of leadership.
func NewPushSequencer(term context.Context) *PushSequencer { return &PushSequencer{term: term} }

// CommitPush calls commit once the sender's preceding delete record is queued, or at most appliedSequence.
// commit proposes with its own arguments, and may outlast ctx.
func (s *PushSequencer) CommitPush(ctx context.Context, push metadata.SyncBatch, appliedSequence uint64, commit func(context.Context, consensus.ProposalCallbacks) error) error {
	firstSequence, lastSequence := uint64(math.MaxUint64), uint64(0)
	for _, record := range push.SyncRecords.DeleteRecords {
		if record.Site == push.Sender.Incarnation.GetSite() && record.Position.Sequence != 0 {
			firstSequence, lastSequence = min(firstSequence, record.Position.Sequence), max(lastSequence, record.Position.Sequence)
		}
	}
	if lastSequence == 0 || push.Page != nil {
		return commit(ctx, consensus.ProposalCallbacks{})
	}
	chain, err := s.awaitPredecessor(ctx, firstSequence, appliedSequence, push.FollowsUnconfirmed)
	if err != nil {
		return err
	}
	if err = commit(chain.ctx, consensus.ProposalCallbacks{OnQueued: func() { s.recordProposal(chain, lastSequence) }, OnFailure: chain.cancel}); err != nil {
		chain.cancel()
	}
	return err
}

func (s *PushSequencer) recordProposal(chain *proposalChain, lastSequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chain.queuedSequence = max(chain.queuedSequence, lastSequence)
	if s.advanced != nil {
		close(s.advanced)
		s.advanced = nil
	}
}

// getChainLocked replaces a cancelled chain.
func (s *PushSequencer) getChainLocked() *proposalChain {
	if s.chain == nil || s.chain.ctx.Err() != nil {
		s.chain = &proposalChain{}
		s.chain.ctx, s.chain.cancel = context.WithCancel(s.term)
	}
	return s.chain
}

// awaitPredecessor refuses the push after predecessorTimeout, so that the sender repeats its unconfirmed entries. If the
// same record then times out again for its oldest push, the sender has lost it: the push proceeds, and the feed reports the gap.
func (s *PushSequencer) awaitPredecessor(ctx context.Context, firstSequence, appliedSequence uint64, followsUnconfirmed bool) (*proposalChain, error) {
	timeout := time.NewTimer(predecessorTimeout)
	defer timeout.Stop()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refusedSequence, hasTimedOut := s.missingSequence, false
	for ctx.Err() == nil {
		chain := s.getChainLocked()
		nextSequence := max(appliedSequence, chain.queuedSequence) + 1
		if firstSequence <= nextSequence || hasTimedOut && !followsUnconfirmed && nextSequence == refusedSequence {
			return chain, nil
		}
		if hasTimedOut {
			s.missingSequence = nextSequence
			return nil, errcode.Errorf(errcode.Conflict, "push starts at delete record %d, expected %d", firstSequence, nextSequence)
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
	return nil, context.Cause(ctx)
}
