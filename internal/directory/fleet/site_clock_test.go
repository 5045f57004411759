package fleet

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestSiteTimeNeedsAMajorityOfAtLeastTwoMachines(t *testing.T) {
	const correct, ahead, behind = 1_000_000, 9_000_000, 1
	for _, test := range []struct {
		readings []int64
		expected int64
	}{
		{[]int64{ahead}, 0},
		{[]int64{correct, ahead}, 0},
		{[]int64{correct, correct}, correct},
		{[]int64{ahead, correct, correct}, correct},
		{[]int64{behind, correct, correct, correct}, correct},
		{[]int64{behind, correct, ahead}, 0},
	} {
		var clock SiteClock
		now := time.Now()
		for index, reading := range test.readings {
			clock.RecordHeartbeat(protocol.HeartbeatRequest{Node: cluster.Node{Machine: strconv.Itoa(index)}, UnixMilli: reading}, now)
		}
		require.Equal(t, test.expected, clock.GetUnixMilli(now), test.readings)
		require.Zero(t, clock.GetUnixMilli(now.Add(2*clockSampleLifetime)))
	}
}
