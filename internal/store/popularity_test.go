package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

func TestOnlyRepeatedRangesAreHot(t *testing.T) {
	var counts popularity
	for index := range 100_000 {
		require.False(t, counts.recordRead(protocol.ReadRequest{Needle: cluster.NeedleKey{Sequence: cluster.Sequence(index / 64)}, Offset: index % 64, Length: 1}, 0))
	}
	viral := protocol.ReadRequest{Needle: cluster.NeedleKey{Volume: 1}, Length: 1}
	for count := 1; count < 100; count++ {
		require.Equal(t, count >= hotReadCount, counts.recordRead(viral, 0))
	}
	require.True(t, counts.recordRead(viral, clock.Instant(popularityWindow)))
	require.False(t, counts.recordRead(viral, clock.Instant(3*popularityWindow)))
}

func TestCacheAdmissionFollowsDiskTimePerByte(t *testing.T) {
	require.GreaterOrEqual(t, getAdmissionProbability(150_000), 1.0)
	require.InDelta(t, 1.0/8, getAdmissionProbability(4_000_000), 0.05)
}

func TestHotNeedleIsRefusedOnlyOnRequest(t *testing.T) {
	store := &Store{clock: clock.Clock{ReadInstant: func() clock.Instant { return 0 }}}
	for count := 1; count <= hotReadCount; count++ {
		_, err := store.RecordRemoteRead(protocol.ReadRequest{Length: 1, RefuseIfHot: true})
		require.Equal(t, count == hotReadCount, errors.Is(err, errcode.ErrHot))
	}
	isHot, err := store.RecordRemoteRead(protocol.ReadRequest{Length: 1})
	require.NoError(t, err)
	require.True(t, isHot)
}
