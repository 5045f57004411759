package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

func TestNodeWithoutItsDirectoryStopsBeingAWitness(t *testing.T) {
	var now clock.Instant
	witness := historyWitness{pauses: clock.PauseCounter{Clock: clock.Clock{ReadInstant: func() clock.Instant { return now }}, Threshold: protocol.MaxWitnessPause}}
	mark := metadata.Cursor{Incarnation: 1, Version: 7}
	witness.recordMark(protocol.HeartbeatResponse{Mark: mark, Table: protocol.TableWitness{IsWitness: true}})
	for age := time.Second; age < 2*protocol.MaxWitnessAge; age += time.Second {
		now = now.Add(time.Second)
		var request protocol.HeartbeatRequest
		witness.fillHeartbeat(&request)
		require.Equal(t, age < protocol.MaxWitnessAge, request.IsWitness, "age %s", age)
		require.Equal(t, request.IsWitness, request.Table.IsWitness, "age %s", age)
		require.Equal(t, mark, request.Cursor, "an old mark still reveals a rollback")
	}
}
