package table_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
)

func TestGarbageIsCollectedInTheOrderOfItsWritesWhateverTheClock(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		const delay = 20 * time.Second
		var clockOffset atomic.Int64
		f.Clock.ReadWallTime = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
		base := f.restartWithGarbageDelay(delay)
		f.writeInSiteA(base, newBinding("key", newPartID(1)))
		clockOffset.Store(int64(60 * 24 * time.Hour))
		f.writeInSiteA(base, newBinding("key", newPartID(2)))
		clockOffset.Store(0)
		time.Sleep(2 * delay)
		f.writeInSiteA(base, newBinding("key", newPartID(3)))
		require.Equal(t, []objectid.ID{newPartID(1)}, f.collectGarbage(nil))
	})
}
