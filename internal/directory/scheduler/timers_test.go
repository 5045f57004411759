package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerFromAStoredTimeRunsOnTheMonotonicClock(t *testing.T) {
	s, e := &Scheduler{}, &entry{heapIndex: -1}
	storedTime := time.Unix(time.Now().Unix()+60, 0)
	s.scheduleEntry(e, storedTime)
	require.True(t, e.dueAt.Equal(storedTime))
	require.Contains(t, e.dueAt.String(), "m=+", "the time has no monotonic reading")
}
