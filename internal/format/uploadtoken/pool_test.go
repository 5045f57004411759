package uploadtoken

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachSlotKeepsItsOwnTokenUntilThatIsOldOrMisrouted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		first, second := pool.TakeSlot(), pool.TakeSlot()
		require.NotEqual(t, first.Affinity, second.Affinity)
		require.Empty(t, first.FormatFirstAttempt())
		pool.RecordResponse(first, "A")
		time.Sleep(time.Second)
		pool.RecordResponse(second, "B")
		for _, expected := range [][2]string{{first.Affinity, "token=A, first=1000"}, {second.Affinity, "token=B, first=0"}} {
			slot := pool.TakeSlot()
			require.Equal(t, expected, [2]string{slot.Affinity, slot.FormatFirstAttempt()})
			pool.ReturnSlot(slot)
		}
		time.Sleep(maxTokenAge - time.Second)
		slot := pool.TakeSlot()
		require.Equal(t, second.Affinity, slot.Affinity)
		pool.RecordResponse(pool.TakeSlot(), "C")
		pool.RecordResponse(slot, "")
		require.Empty(t, pool.TakeSlot().FormatFirstAttempt())
	})
}

func TestOnlyABalancerThatIgnoresTheAffinityIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		sendFirstAttempts := func(count int, responseToken string) {
			for range count {
				pool.DropSlots()
				pool.RecordResponse(pool.TakeSlot(), "A")
				slot := pool.TakeSlot()
				require.NotEmpty(t, slot.FormatFirstAttempt())
				pool.RecordResponse(slot, responseToken)
			}
		}
		for range 2 {
			sendFirstAttempts(maxMisroutedCount-1, "")
			for _, suspension := range []time.Duration{minSuspension, 2 * minSuspension} {
				sendFirstAttempts(1, "")
				time.Sleep(suspension - time.Nanosecond)
				require.Zero(t, pool.TakeSlot())
				time.Sleep(time.Nanosecond)
			}
			sendFirstAttempts(1, "A")
		}
	})
}
