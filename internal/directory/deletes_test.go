package directory

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

func TestDeleteQueueMergesRequestsButNeverSplitsOne(t *testing.T) {
	queue := newDeleteQueue(1)
	for _, needleCount := range []int{1, 2, 2 * maxMergedNeedles, 3, maxMergedNeedles - 3, 1} {
		_, err := queue.addRequest(make([]cluster.NeedleKey, needleCount))
		require.NoError(t, err)
	}
	for _, expectedCount := range []int{3, 2 * maxMergedNeedles, maxMergedNeedles, 1} {
		record, _ := queue.takeRecord(sparseInterval)
		require.Len(t, record.needles, expectedCount)
	}
	record, _ := queue.takeRecord(sparseInterval)
	require.Nil(t, record)

	var err error
	for count := 0; count <= maxQueuedRecords && err == nil; count++ {
		_, err = queue.addRequest(make([]cluster.NeedleKey, maxMergedNeedles/2+1))
	}
	require.Equal(t, rpc.CodeOverloaded, rpc.GetCode(err))
}

func TestOnlySmallRecordsOfOverlappingDeletesWait(t *testing.T) {
	queue := newDeleteQueue(1000)
	addRequest := func(needleCount int) {
		_, err := queue.addRequest(make([]cluster.NeedleKey, needleCount))
		require.NoError(t, err)
	}
	addRequest(1)
	record, _ := queue.takeRecord(0)
	require.NotNil(t, record, "a lone delete")

	addRequest(1)
	record, delay := queue.takeRecord(sparseInterval / 4)
	require.Nil(t, record)
	require.Equal(t, sparseInterval*3/4, delay)
	addRequest(1)
	record, _ = queue.takeRecord(sparseInterval)
	require.Len(t, record.needles, 2)

	addRequest(minEagerNeedles)
	record, _ = queue.takeRecord(0)
	require.NotNil(t, record, "a large record")
}

func TestManyCallsMarkTheirRecordAsBusy(t *testing.T) {
	queue := newDeleteQueue(1)
	queue.callLimiter = rate.NewLimiter(0, 2)
	for _, expected := range []bool{false, false, true} {
		record, err := queue.addRequest(make([]cluster.NeedleKey, 1))
		require.NoError(t, err)
		require.Equal(t, expected, record.isBusy)
	}
}
