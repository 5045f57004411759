package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestNodeIsCutOffOnlyAfterAnUnbrokenRunOfFailedProbes(t *testing.T) {
	f, now := newEmptyFleet(), time.Now()
	var results []bool
	for _, isCutOff := range []bool{true, true, false, true, true, true} {
		now = now.Add(absenceTimeout / 2)
		f.recordHeartbeat(protocol.HeartbeatRequest{IsCutOff: isCutOff}, now)
		results = append(results, f.heartbeats[""].isCutOff(now))
	}
	require.Equal(t, []bool{false, false, false, false, false, true}, results)
	require.False(t, f.heartbeats[""].isCutOff(now.Add(absenceTimeout)))
}
