package objects

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/clock"
)

func TestSuspensionIsNoClockStep(t *testing.T) {
	var suspended time.Duration
	expiry := ExpiryClock{local: clock.Clock{
		ReadWallTime: func() time.Time { return time.Now().Add(suspended) },
		ReadInstant:  func() clock.Instant { return clock.Clock{}.Now().Add(suspended) },
	}}
	expiry.RecordSiteTime(time.Now().UnixMilli(), time.Now().UnixMilli())
	suspended = time.Hour
	expiry.RecordSiteTime(expiry.local.GetWallTime().UnixMilli(), 0)
	_, err := expiry.GetTime()
	require.NoError(t, err)
}
