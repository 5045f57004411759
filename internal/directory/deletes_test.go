package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

func TestDeleteQueueMergesRequestsButNeverSplitsOne(t *testing.T) {
	queue := newDeleteQueues(1).ordinary
	for _, needleCount := range []int{1, 2, 2 * maxMergedNeedles, 3, maxMergedNeedles - 3, 1} {
		_, err := queue.addRequest(protocol.DeleteNeedlesRequest{Needles: make([]cluster.NeedleKey, needleCount)})
		require.NoError(t, err)
	}
	for _, expectedCount := range []int{3, 2 * maxMergedNeedles, maxMergedNeedles, 1} {
		record, _ := queue.takeRecord()
		require.Len(t, record.needles, expectedCount)
	}
	record, _ := queue.takeRecord()
	require.Nil(t, record)

	var err error
	for count := 0; count <= maxQueuedRecords && err == nil; count++ {
		_, err = queue.addRequest(protocol.DeleteNeedlesRequest{Needles: make([]cluster.NeedleKey, maxMergedNeedles/2+1)})
	}
	require.Equal(t, errcode.Overloaded, errcode.GetCode(err))
}

func TestBatchTrafficLeavesPartOfTheRateLimitToOtherDeletes(t *testing.T) {
	queues := newDeleteQueues(1)
	request := protocol.DeleteNeedlesRequest{Needles: make([]cluster.NeedleKey, ordinaryRateReserve)}
	var err error
	for err == nil {
		_, err = queues.lowPriority.addRequest(request)
	}
	require.Equal(t, errcode.Overloaded, errcode.GetCode(err))
	_, err = queues.ordinary.addRequest(request)
	require.NoError(t, err)
}

func TestGatewaysArePacedOnlyWhileTheirCallsAreTooMany(t *testing.T) {
	queue, now := newDeleteQueues(1), time.Unix(0, 0)
	sendCalls := func(callsPerSecond time.Duration) (interval time.Duration) {
		for range 2 * callsPerSecond {
			now = now.Add(time.Second / callsPerSecond)
			interval = queue.recordCall(now, 1000)
		}
		return interval
	}
	require.Zero(t, sendCalls(2000))
	require.Equal(t, 250*time.Millisecond, sendCalls(maxCallRate))
	require.Zero(t, sendCalls(2000))
}
