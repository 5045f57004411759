package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/uploadtoken"
)

func TestRetryStatesTheLongestPauseOfTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := &upload{settings: putSettings{idempotencyKey: "key"}, tokens: tokenTracker{token: uploadToken{"T", time.Now()}, key: "key", pauses: startPauseDetector()}}
		time.Sleep(time.Minute)
		require.Equal(t, "token=T, first=0, retry=60000, pause=1000", u.formatAttempt(gateway{}))
		u.tokens.pauses.stop() // its timer does not run, as in a pause
		time.Sleep(uploadtoken.MaxLag + time.Millisecond)
		for range 2 {
			require.Equal(t, "token=T, first=0, retry=65001, pause=5001", u.formatAttempt(gateway{}))
		}
	})
}
