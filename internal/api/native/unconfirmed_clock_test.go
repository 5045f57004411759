package native

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestSignedURLsAreRetryableUntilTheGatewayHasTheSiteTime(t *testing.T) {
	f := newIdempotencyFixture(t)
	stored, uploadPath := f.uploadObject(10), f.signLocalPath()
	expiredPath := f.signReadPath(stored, time.Now().Add(-time.Minute))
	options := f.Options
	options.Registerer, options.Clock.ReadWallTime = nil, func() time.Time { return time.Now().Add(-time.Hour) }
	f.stopGateway()
	f.startGateway(options)
	waittest.WaitUntil(t, "the gateway knows its site", f.Routes.IsReady)
	for _, received := range []response{
		f.sendRequest(http.MethodGet, expiredPath, nil),
		f.sendRequest(http.MethodPost, uploadPath, nil),
		f.sendWithToken(http.MethodPost, stored.path+"/signed-url", nil),
	} {
		received.requireError(t, http.StatusServiceUnavailable, "clock_unconfirmed")
	}
	f.requireContent(stored)
	startedAt := time.Now()
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/readyz", nil).status)
	require.GreaterOrEqual(t, time.Since(startedAt), 2*time.Second, "readiness must wait for the first heartbeat")
}

func TestObjectWithdrawnUnderAWrongClockIsDeleted(t *testing.T) {
	f := newIdempotencyFixture(t)
	var offset atomic.Int64
	f.restartWithOptions(func(options *gateway.Options) {
		options.Clock.ReadWallTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})
	offset.Store(int64(48 * time.Hour))
	f.setRegisterFault(newLostAcceptFault())
	f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), headerIdempotencyKey, localKey).requireError(t, http.StatusServiceUnavailable, "unavailable")
	offset.Store(0)
	f.setRegisterFault(nil)
	f.waitUntilSettled()
	require.True(t, f.isAppendDeleted(0))
}
