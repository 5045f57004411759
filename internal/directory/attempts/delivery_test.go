package attempts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestDiscardSettlesWithoutAStoreThatConfirmsIt(t *testing.T) {
	var d Discarder
	now, reported, stored := time.Now(), protocol.LosingAttempt{SuccessorVolume: 2}, &state.Volume{Shards: []state.Shard{{}}}
	require.True(t, d.isSettledWithoutStore(&state.Volume{}, reported, now))
	require.False(t, d.isSettledWithoutStore(stored, reported, now))
	require.False(t, d.isSettledWithoutStore(stored, reported, now.Add(deliveryTimeout-time.Second)))
	require.True(t, d.isSettledWithoutStore(stored, reported, now.Add(deliveryTimeout)))
	require.False(t, d.isSettledWithoutStore(&state.Volume{}, protocol.LosingAttempt{}, now), "a writer has its own retention")
}
