package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/iosched"
	"github.com/mipic/haystore/internal/rpc"
)

func TestOnlyPacedRewritesPauseBetweenPulls(t *testing.T) {
	paced := iosched.Pace{RequestBytes: 2 * pacedWindowBytes, Interval: 100 * time.Millisecond}
	require.Equal(t, 25*time.Millisecond, computePullPause(paced, rpc.PriorityRewrite, pacedWindowBytes))
	require.Zero(t, computePullPause(paced, rpc.PriorityRepair, pacedWindowBytes))
	require.Zero(t, computePullPause(iosched.Pace{IsIdle: true, RequestBytes: iosched.MaxRequestBytes}, rpc.PriorityRewrite, windowBytes))
}
