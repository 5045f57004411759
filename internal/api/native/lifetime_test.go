package native

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (f *fixture) signReadPath(stored object, expires time.Time) string {
	key, err := f.Routes.FindKey(stored.id.Needle.Volume)
	require.NoError(f.t, err)
	return signedurl.SignRead(key.URLSecret[:], stored.id.String(), expires.Unix())
}

func TestReadURLBeyondTheMaximumLifetimeIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{configure: requireSignedURLs})
	stored, limit := f.uploadObject(10), time.Now().Add(signedurl.MaxLifetime)
	f.requireContent(object{path: f.signReadPath(stored, limit.Add(time.Minute)), content: stored.content})
	for _, expires := range []time.Time{limit.Add(2 * time.Hour), time.Unix(time.Now().UnixMilli(), 0)} {
		f.sendRequest(http.MethodGet, f.signReadPath(stored, expires), nil).requireError(t, http.StatusForbidden, "invalid_signature")
	}
}

func TestMaxAgeIsComputedAfterTheRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{1}})
	stored, options := f.uploadObject(10), f.Options
	var wallUnix atomic.Int64
	wallUnix.Store(time.Now().Unix())
	options.Registerer, options.Clock.ReadWallTime = nil, func() time.Time { return time.Unix(wallUnix.Load(), 0) }
	f.stopGateway()
	f.startGateway(options)
	f.confirmClock()
	f.requireContent(stored)
	f.remoteStore.records.Clear()
	for _, condition := range []string{"", "If-None-Match: *\r\n"} {
		holder := f.stores[1]
		holder.pause.setClosed(true)
		holder.callCount.Store(0)
		client := f.dialGateway().sendText("GET %s HTTP/1.1\r\nHost: test\r\n%s\r\n", f.signReadPath(stored, time.Unix(wallUnix.Load()+10, 0)), condition)
		waittest.WaitUntil(t, "the read waits for the holder", func() bool { return holder.callCount.Load() > 0 })
		wallUnix.Add(6)
		f.confirmClock()
		holder.pause.setClosed(false)
		require.Equal(t, "must-revalidate, max-age=4", client.readResponse().header.Get("Cache-Control"))
	}
}

func TestSignedURLsAreRetryableWhileTheClockIsContradicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	stored, uploadPath := f.uploadObject(10), f.sendWithToken(http.MethodPost, "/v1/upload-urls?max_size=1", nil).getField(t, "url")
	f.Objects.ExpiryClock.RecordSiteTime(time.Now().Add(2*time.Hour).UnixMilli(), 0)
	for _, received := range []response{
		f.sendRequest(http.MethodGet, f.signReadPath(stored, time.Now().Add(time.Hour)), nil),
		f.sendRequest(http.MethodGet, f.signReadPath(stored, time.Now().Add(-time.Hour)), nil),
		f.sendRequest(http.MethodPost, uploadPath, nil),
		f.sendWithToken(http.MethodPost, stored.path+"/signed-url", nil),
	} {
		received.requireError(t, http.StatusServiceUnavailable, "clock_unconfirmed")
	}
	f.requireContent(stored)
}
