package quota

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedRequestTakesNothing(t *testing.T) {
	quota := Quota{Limit: 10}
	require.True(t, quota.TryAcquire(6))
	require.False(t, quota.TryAcquire(5))
	require.False(t, quota.TryAcquireWithin(2, 7))
	require.True(t, quota.TryAcquire(4))
	quota.Release(6)
	require.EqualValues(t, 4, quota.GetUsed())
}
