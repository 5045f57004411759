package directory_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// reusedKeyChecksum is that of an attempt which only the store of its writer, a-0, has.
const reusedKeyChecksum = 1

// absentChecksum is that of an attempt which no store has.
const absentChecksum = 2

func (n *fakeNode) checkAttempts(_ context.Context, request protocol.CheckAttemptsRequest) (outcomes []protocol.AttemptOutcome, _ error) {
	for _, attempt := range request.Attempts {
		if outcomes = append(outcomes, protocol.AttemptDiscarded); attempt.HeaderChecksum == reusedKeyChecksum && n != n.nodes[0] {
			outcomes[len(outcomes)-1] = protocol.AttemptKept
		} else if attempt.HeaderChecksum == absentChecksum && request.MayLag {
			outcomes[len(outcomes)-1] = protocol.AttemptAbsent
		}
	}
	return outcomes, nil
}

func newLosingAttempt(earlier, successor cluster.Volume, sequence cluster.Sequence, checksum uint32) protocol.LosingAttempt {
	key := cluster.NeedleKey{Volume: earlier.ID, Sequence: sequence}
	return protocol.LosingAttempt{Attempt: needle.Attempt{Key: key, HeaderChecksum: checksum}, SuccessorVolume: successor.ID}
}

func (s *testSite) listDeletedAttempts(id cluster.VolumeID) []uint32 {
	return mustCall(s, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: id, Needles: metadata.NewNeedleSet(roaring.BitmapOf(0, 1, 2))}).Deleted.ToBitmap().ToArray()
}

func TestReportedAttemptIsLinkedAndDiscardedUnlessItMayBeAcknowledged(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, peer := startUpgradedCluster(t, 1)
		earlier, successor := site.nodes[0].openVolume(3, 3, 3, 3), site.nodes[0].openVolume(3, 3, 3, 3)
		mustCall(site, protocol.ReportDurableCounts, []metadata.DurableCount{{Volume: earlier.ID, Salt: earlier.Salt, NeedleCount: 1}})
		require.Empty(t, mustCall(site, protocol.ListConcurrentVolumes, successor.ID).Volumes)
		for range 2 {
			outcomes := mustCall(site, protocol.DiscardAttempts, []protocol.LosingAttempt{
				newLosingAttempt(earlier, successor, 0, 0), newLosingAttempt(earlier, successor, 1, reusedKeyChecksum), newLosingAttempt(earlier, successor, 2, 0),
			})
			require.Equal(t, []protocol.AttemptOutcome{protocol.AttemptKept, protocol.AttemptKept, protocol.AttemptDiscarded}, outcomes)
		}
		waittest.WaitUntil(t, "the other site has a tombstone", func() bool { return len(peer.listDeletedAttempts(earlier.ID)) > 0 })
		for _, asked := range []*testSite{site, peer} {
			require.Equal(t, []uint32{2}, asked.listDeletedAttempts(earlier.ID))
			require.Equal(t, []cluster.VolumeID{earlier.ID}, mustCall(asked, protocol.ListConcurrentVolumes, successor.ID).Volumes)
		}
	})
}

// rollbackErrorCounter is a log's destination. It counts the lines that report a rollback of a writer's memory.
type rollbackErrorCounter struct{ atomic.Int32 }

func (c *rollbackErrorCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("resumed from a snapshot")) {
		c.Add(1)
	}
	return len(line), nil
}

func TestCountThatOvertakesATombstoneIsNotLoggedAsARollback(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, peer := startUpgradedCluster(t, 1)
		earlier, successor := site.nodes[0].openVolume(3, 3, 3, 3), site.nodes[0].openVolume(3, 3, 3, 3)
		counts := []metadata.DurableCount{{Volume: earlier.ID, Salt: earlier.Salt, NeedleCount: 1}}
		attempts := []protocol.LosingAttempt{newLosingAttempt(earlier, successor, 0, 0)}
		for _, asked := range []*testSite{peer, site} {
			mustCall(asked, protocol.ReportDurableCounts, counts)
			require.Equal(t, []protocol.AttemptOutcome{protocol.AttemptKept}, mustCall(asked, protocol.DiscardAttempts, attempts))
		}
		require.Zero(t, peer.rollbackErrors.Load())
		require.EqualValues(t, 1, site.rollbackErrors.Load())
	})
}

func TestWritersOwnStoreVerifiesNoAttempt(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].openVolume(3, 3, 3, 3)
		site.nodes[1].stop()
		outcomes := mustCall(site, protocol.DiscardAttempts, []protocol.LosingAttempt{newLosingAttempt(volume, volume, 1, reusedKeyChecksum)})
		require.Equal(t, []protocol.AttemptOutcome{protocol.AttemptUnverified}, outcomes)
		require.Empty(t, site.listDeletedAttempts(volume.ID))
		_, err := callSite(site, protocol.DiscardAttempts, []protocol.LosingAttempt{newLosingAttempt(volume, volume, cluster.SequenceLimit, 0)})
		require.Equal(t, errcode.Invalid, errcode.GetCode(err))
	})
}

func TestTornTailIsNeededWhileItMayHaveALiveNeedle(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		open, sealed := site.nodes[0].openVolume(3, 3, 3, 3).ID, site.nodes[0].writeVolume().ID
		site.deleteRange(sealed, 99, 100)
		for first, isUnneeded := range map[cluster.NeedleKey]bool{
			{Volume: open, Sequence: 3}: false, {Volume: sealed + 1}: false,
			{Volume: sealed, Sequence: 98}: false, {Volume: sealed, Sequence: 99}: true, {Volume: sealed, Sequence: 100}: true,
		} {
			require.Equal(t, isUnneeded, mustCall(site, protocol.CheckTornTail, first), first)
		}
	})
}
