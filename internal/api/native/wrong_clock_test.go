package native

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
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

func TestGatewayWithAWrongClockStoresTheSiteTime(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.restartWithClockOffset(24 * time.Hour)
	uploadUnix, err := f.Objects.ReadUploadTime(t.Context(), f.uploadObject(1).id)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), time.Unix(uploadUnix, 0), time.Hour)
}

func TestDownloadEndsAtTheSegmentAfterItsExpiry(t *testing.T) {
	f := newIdempotencyFixture(t)
	var offset atomic.Int64
	f.restartWithOptions(func(options *gateway.Options) {
		options.Clock.ReadWallTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})
	content := make([]byte, 12<<20)
	stored := f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath+"?ttl=600", bytes.NewReader(content)), content)
	download, err := f.Objects.OpenObject(t.Context(), stored.id, objects.Range{End: stored.id.Size})
	require.NoError(t, err)
	defer download.Close()
	offset.Store(int64(time.Hour))
	f.confirmClock()
	for readBytes := 0; err == nil; {
		var pieces [][]byte
		pieces, err = download.ReadPieces()
		readBytes += len(bytes.Join(pieces, nil))
		require.Less(t, readBytes, len(content))
	}
	require.ErrorIs(t, err, errcode.ErrDeleted)
}
