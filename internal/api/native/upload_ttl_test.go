package native

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
)

func TestUploadThatOutlastsItsTTLIsRefused(t *testing.T) {
	f := newIdempotencyFixture(t)
	var elapsedSeconds atomic.Int64
	startedAt := time.Now().Truncate(time.Second)
	f.restartWithOptions(func(options *gateway.Options) {
		options.Clock.ReadWallTime = func() time.Time { return startedAt.Add(time.Duration(elapsedSeconds.Load()) * time.Second) }
	})
	advanceClock := func() {
		elapsedSeconds.Add(3)
		f.confirmClock()
	}
	const request = "POST /v1/objects?ttl=2 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%sContent-Length: 1\r\n\r\nx"

	f.fakeWriter.pause.setClosed(true)
	client := f.dialGateway().sendText(request, writeToken, "")
	f.waitForAppendCount(1)
	advanceClock()
	f.fakeWriter.pause.setClosed(false)
	client.readResponse().requireError(t, http.StatusBadRequest, "invalid_ttl")

	advanceClockOnce := sync.OnceFunc(advanceClock)
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		if len(request.Value) > 0 {
			advanceClockOnce()
		}
		return serve()
	})
	client = f.dialGateway().sendText(request, writeToken, headerIdempotencyKey+": "+localKey+"\r\n")
	client.readResponse().requireError(t, http.StatusBadRequest, "invalid_ttl")
	f.waitForTombstones(0, 1)
}
