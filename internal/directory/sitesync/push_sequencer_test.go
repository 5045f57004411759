package sitesync

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/consensustest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func newPush(sequence uint64) (push metadata.SyncBatch) {
	push.SyncRecords.DeleteRecords = []metadata.DeleteRecord{{Site: push.Sender.Incarnation.GetSite(), Position: metadata.FeedPosition{Sequence: sequence}}}
	return push
}

func acceptCommit(_ context.Context, callbacks consensus.ProposalCallbacks) error {
	callbacks.OnQueued()
	return nil
}

func TestPushWithoutPredecessorIsRefusedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sequencer := NewPushSequencer(t.Context())
		// commitRecord calls finishCommit once the record is queued.
		commitRecord := func(sequence uint64, finishCommit func() error) error {
			return sequencer.CommitPush(t.Context(), newPush(sequence), 0, func(_ context.Context, callbacks consensus.ProposalCallbacks) error {
				callbacks.OnQueued()
				return finishCommit()
			})
		}
		returnNil := func() error { return nil }

		require.ErrorIs(t, commitRecord(1, func() error { return io.EOF }), io.EOF)
		require.ErrorContains(t, commitRecord(2, returnNil), "expected 1")
		// Record 2 does not wait for the end of the commit of record 1.
		require.NoError(t, commitRecord(1, func() error { return commitRecord(2, returnNil) }))
		require.ErrorContains(t, commitRecord(4, returnNil), "expected 3")
		require.NoError(t, commitRecord(4, returnNil))
		require.NoError(t, commitRecord(5, func() error { return commitRecord(6, returnNil) }))
	})
}

func TestPushNeverOvertakesAnUnconfirmedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sequencer, push := NewPushSequencer(t.Context()), newPush(2)
		push.FollowsUnconfirmed = true
		for range 3 {
			require.ErrorContains(t, sequencer.CommitPush(t.Context(), push, 0, acceptCommit), "expected 1")
		}
	})
}

// blockingMachine sends the first byte of each command to applied, which blocks the Raft loop.
type blockingMachine struct{ applied chan byte }

func (m blockingMachine) Apply(_ *pebble.Batch, _ uint64, command []byte) (any, error) {
	m.applied <- command[0]
	return command[0], nil
}

func (blockingMachine) HandleCommit(uint64) {}

func (blockingMachine) Restore(pebble.Reader, uint64) error { return nil }

func TestPushThatExpiresInTheQueueIsNotOvertaken(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		machine := blockingMachine{applied: make(chan byte)}
		group := consensustest.StartCluster(t, 1, consensustest.NewConfig(), func() blockingMachine { return machine }).AwaitLeader().Group
		sequencer := NewPushSequencer(t.Context())
		var pushes sync.WaitGroup
		startPush := func(call context.Context, sequence byte) {
			pushes.Go(func() {
				assert.NoError(t, sequencer.CommitPush(call, newPush(uint64(sequence)), 0, func(ctx context.Context, callbacks consensus.ProposalCallbacks) error {
					_, err := group.ProposeWithCallbacks(ctx, []byte{sequence}, callbacks)
					return err
				}))
			})
			synctest.Wait()
		}
		expiringCall, cancel := context.WithCancel(t.Context())
		startPush(t.Context(), 1)
		startPush(expiringCall, 2)
		startPush(t.Context(), 3)
		cancel()
		go func() {
			pushes.Wait()
			close(machine.applied)
		}()
		var applied []byte
		for sequence := range machine.applied {
			applied = append(applied, sequence)
		}
		require.Equal(t, []byte{1, 2, 3}, applied)
	})
}

func TestRefusedPushCancelsItsSuccessorBeforeItsCommitReturns(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		members := consensustest.StartCluster(t, 2, consensustest.NewConfig(), func() blockingMachine { return blockingMachine{} })
		follower := members.Members[0]
		if follower == members.AwaitLeader() {
			follower = members.Members[1]
		}
		sequencer := NewPushSequencer(t.Context())
		require.NoError(t, sequencer.CommitPush(t.Context(), newPush(1), 0, func(firstCtx context.Context, first consensus.ProposalCallbacks) error {
			first.OnQueued()
			return sequencer.CommitPush(t.Context(), newPush(2), 0, func(secondCtx context.Context, _ consensus.ProposalCallbacks) error {
				_, err := follower.Group.ProposeWithCallbacks(context.WithoutCancel(firstCtx), []byte{1}, first)
				require.ErrorIs(t, err, errcode.ErrNotLeader)
				require.Error(t, secondCtx.Err())
				return nil
			})
		}))
	})
}
