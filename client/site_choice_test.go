package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestReadsReturnAtOnceIfTheOtherSiteIsDark(t *testing.T) {
	for _, gatewayCount := range []int{3, 1500} {
		runOnFleet(t, gatewayCount, func(t *testing.T, fleet *virtualFleet, loadScreens func(time.Duration) time.Duration) {
			normal := loadScreens(time.Second)
			fleet.darkPrefix.Store("a")
			loadScreens(time.Second)
			fleet.darkPrefix.Store("b")
			require.Less(t, loadScreens(time.Second), time.Second)
			require.Equal(t, normal, loadScreens(30*time.Second))
		})
	}
}

func TestFailedHintIsFollowedByTheNearestSite(t *testing.T) {
	for name, answerAsHint := range map[string]fakegateway.Interceptor{
		"holder":           func(w http.ResponseWriter, r *http.Request, next http.Handler) { next.ServeHTTP(w, r) },
		"maintenance page": refuseRequest("3600"),
		"reset":            abortRequest,
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				cluster, transport := fakegateway.StartInMemory(t, 3)
				urls := cluster.GetSite().GetNodeURLs()
				store, err := client.New(client.Options{URLs: urls[1:2], FallbackURLs: urls[2:], MaxAttempts: 1, DisableHedging: true, Transport: transport})
				require.NoError(t, err)
				var hintCount atomic.Int64
				cluster.Gateways[0].SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
					hintCount.Add(1)
					answerAsHint(w, r, next)
				})
				waittest.WaitUntil(t, "two reads have followed the hint", func() bool {
					_, err := store.Get(t.Context(), client.ID(fakegateway.FormatID(1, nil)))
					require.ErrorIs(t, err, client.ErrNotFound)
					return hintCount.Load() >= 2
				})
				require.Zero(t, cluster.Gateways[2].ReadCount.Load())
			})
		})
	}
}

func TestCallReturnsToTheNearestSiteFromManyDeadGateways(t *testing.T) {
	runClientInVirtualTime(t, 1, 20, client.Options{DisableDirectReads: true, DisableHedging: true}, func(t *testing.T, store *client.Client, cluster *fakegateway.Cluster) {
		id := putContent(t, store, []byte("content"))
		cluster.SetInterceptor(abortRequest)
		cluster.Gateways[0].SetInterceptor(interceptFirst(refuseRequest("1")))
		requireContent(t, store, id, []byte("content"))
	})
}

func TestSigningReturnsToTheNearestSiteFromManyDeadGateways(t *testing.T) {
	runClientInVirtualTime(t, 1, 20, client.Options{}, func(t *testing.T, store *client.Client, cluster *fakegateway.Cluster) {
		cluster.SetInterceptor(abortRequest)
		refuseOnce := interceptFirst(abortRequest)
		cluster.Gateways[0].SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			refuseOnce(w, r, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"url": "/signed"}`)) }))
		})
		url, err := store.CreateReadURL(t.Context(), client.ID(fakegateway.FormatID(1, nil)), time.Minute)
		require.NoError(t, err)
		require.Equal(t, "/signed", url)
	})
}
