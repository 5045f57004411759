package deletion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

// countCalls offers a call every minCallInterval for three seconds. Each gets response after latency.
func countCalls(latency time.Duration, response protocol.DeleteNeedlesResponse) (callCount int) {
	var p pacer
	for now := time.Unix(0, 0); now.Unix() < 3; now = now.Add(minCallInterval) {
		if len(p.pending) > 0 && now.Sub(p.pending[0]) >= latency {
			p.recordAnswer(response, nil, now)
			p.endCall(p.pending[0])
		}
		if p.tryStartCall(now) {
			callCount++
		}
	}
	return callCount
}

func TestOnlyABusyOrSilentLeaderGetsFewerCalls(t *testing.T) {
	require.Equal(t, 600, countCalls(150*time.Millisecond, protocol.DeleteNeedlesResponse{}))
	require.Equal(t, 10, countCalls(minCallInterval, protocol.DeleteNeedlesResponse{CallInterval: 300 * time.Millisecond}))
	require.Less(t, countCalls(time.Hour, protocol.DeleteNeedlesResponse{}), 55)
}
