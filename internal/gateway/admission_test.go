package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/protocol"
)

func TestNodeIsBusyOnlyWhileRequestsKeepWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{Options: Options{Scheduler: admission.New(admission.Options{WaitUntilIdle: func() { time.Sleep(time.Millisecond) }})}}
		admitRequest := func() { _, _ = s.Scheduler.Admit(admission.ImageReads, 1<<30, time.Second) }
		delayRequests := func(periodCount int) {
			for range periodCount {
				time.Sleep(admission.LoadPeriod)
				admitRequest()
			}
		}
		reportLoad := func() (heartbeat protocol.HeartbeatRequest) {
			s.reportLoad(&heartbeat)
			return heartbeat
		}
		delayRequests(2)
		require.Equal(t, protocol.HeartbeatRequest{}, reportLoad(), "after a pause")
		delayRequests(10)
		require.Equal(t, protocol.HeartbeatRequest{IsBusy: true}, reportLoad())
		delayRequests(10)
		go admitRequest()
		synctest.Wait()
		require.Equal(t, protocol.HeartbeatRequest{IsBusy: true, IsOverloaded: true}, reportLoad())
		require.Equal(t, protocol.HeartbeatRequest{}, reportLoad())
		time.Sleep(time.Second)
	})
}
