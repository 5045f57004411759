package node

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShutdownTimeoutCountsFromTheEndOfTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runFor := func(duration time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			return runWithShutdownTimeout(ctx, time.Minute, func() error {
				time.Sleep(duration)
				return io.EOF
			})
		}
		require.ErrorIs(t, runFor(time.Second), io.EOF)
		require.ErrorIs(t, runFor(time.Hour+time.Second), io.EOF)
		require.ErrorContains(t, runFor(2*time.Hour), "shutdown did not finish within 1m0s")
		time.Sleep(time.Hour) // the abandoned call has to end within the test
	})
}
