package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

func TestPauseIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := newPauseMonitor(clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Now().UnixNano()) }})
		isReportedAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			var request protocol.HeartbeatRequest
			monitor.fillHeartbeat(&request)
			return request.WasPaused
		}
		require.False(t, isReportedAfter(0))
		require.True(t, isReportedAfter(time.Second), "no check has run")
		go monitor.Run(t.Context())
		require.False(t, isReportedAfter(time.Second))
	})
}
