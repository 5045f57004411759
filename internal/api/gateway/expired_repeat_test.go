package gateway

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The register of a failed upload that is not yet revoked equals that of an acknowledged one.
func TestRepeatGetsNoExpiredID(t *testing.T) {
	f := newSlotFixture(t)
	var elapsedSeconds atomic.Int64
	startedAt := time.Now().Truncate(time.Second)
	f.restartWithOptions(func(options *Options) {
		options.Clock.ReadWallTime = func() time.Time { return startedAt.Add(time.Duration(elapsedSeconds.Load()) * time.Second) }
	})
	const request = "POST /v1/objects?ttl=20 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Length: 1\r\n\r\nx"
	for range 2 {
		require.Equal(t, http.StatusCreated, f.dialGateway().sendText(request, writeToken, localKey).readResponse().status)
		elapsedSeconds.Add(10)
		f.confirmClock()
	}
	f.dialGateway().sendText(request, writeToken, localKey).readResponse().requireError(t, http.StatusBadRequest, "invalid_ttl")
	f.waitForTombstones(1, 2)
}
