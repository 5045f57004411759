package native

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestUploadGetsNoExpiryFromTheTimeOfOneSite(t *testing.T) {
	f := newIdempotencyFixture(t)
	options := f.Options
	options.Registerer, options.Clock.ReadWallTime = nil, func() time.Time { return time.Now().Add(-time.Hour) }
	f.stopGateway()
	f.startGateway(options)
	waittest.WaitUntil(t, "the gateway knows its site", f.Routes.IsReady)
	f.Objects.ExpiryClock.RecordSiteTime(options.Clock.GetWallTime().UnixMilli(), 0)
	f.sendWithToken(http.MethodPost, objectsPath+"?ttl=7200", strings.NewReader("1")).requireError(t, http.StatusServiceUnavailable, "clock_unconfirmed")
	f.confirmClock()
	require.Equal(t, http.StatusCreated, f.sendWithToken(http.MethodPost, objectsPath+"?ttl=7200", strings.NewReader("1")).status)
}

func TestHeartbeatWarnsOfAContradictedClock(t *testing.T) {
	f := newIdempotencyFixture(t)
	var confirmed, contradicted protocol.HeartbeatRequest
	f.ReportClock(&confirmed)
	require.Empty(t, confirmed.Warnings)
	siteUnixMilli := time.Now().Add(time.Hour).UnixMilli()
	f.Objects.ExpiryClock.RecordSiteTime(siteUnixMilli, siteUnixMilli)
	f.ReportClock(&contradicted)
	require.Len(t, contradicted.Warnings, 1)
	require.Contains(t, contradicted.Warnings[0].Text, "clock")
}
