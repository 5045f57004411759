package client_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/registerkey"
)

func TestPutReplacesItsOwnRefusedKeyOnlyIfNothingCanBeStored(t *testing.T) {
	const refused, unused, lost, last = "idempotency_key_unavailable", "key_unused", "", "too_large"
	for name, test := range map[string]struct {
		callerKey string
		codes     []string
		// expectedKeys has the index of the first attempt with each attempt's key, or -1 for no key.
		expectedKeys []int
	}{
		"refused twice":                {"", []string{refused, refused, last}, []int{0, 1, -1}},
		"caller's key":                 {"key", []string{refused, refused, last}, []int{0, 0, 0}},
		"after a lost response":        {"", []string{lost, refused, last}, []int{0, 0, 0}},
		"after an unknown outcome":     {"", []string{"unavailable", refused, last}, []int{0, 0, 0}},
		"unused after a lost response": {"", []string{lost, unused, refused, last}, []int{0, 0, 2, -1}},
		"after an overload":            {"", []string{"overloaded", refused, last}, []int{0, 0, 2}},
		"lost response without a key":  {"", []string{refused, refused, lost, last}, []int{0, 1, -1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			received := make(chan string, len(test.codes))
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if isProbe(r) {
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				code, status := test.codes[len(received)], http.StatusServiceUnavailable
				if received <- r.Header.Get("Idempotency-Key"); code == lost {
					panic(http.ErrAbortHandler)
				} else if code == last {
					status = http.StatusRequestEntityTooLarge
				} else if code == unused {
					http.Error(w, fmt.Sprintf(`{"code":%q,"key_unused":true}`, refused), status)
					return
				}
				writeInjectedError(w, status, code)
			}))
			defer server.Close()
			c, err := client.New(client.Options{URLs: []string{server.URL}})
			require.NoError(t, err)
			_, err = c.Put(t.Context(), strings.NewReader("content"), "", client.WithIdempotencyKey(test.callerKey))
			require.Error(t, err)
			server.Close() // waits for the handlers
			close(received)
			keys, indexes := []string{""}, []int{}
			for key := range received {
				keys = append(keys, key)
				indexes = append(indexes, slices.Index(keys, key)-1)
			}
			require.Equal(t, test.expectedKeys, indexes)
		})
	}
}

func TestRefusedKeysUseNoAttempt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Idempotency-Key") == "" {
			writeInjectedError(w, http.StatusRequestEntityTooLarge, "too_large")
		} else {
			writeInjectedError(w, http.StatusServiceUnavailable, "idempotency_key_unavailable")
		}
	}))
	defer server.Close()
	c, err := client.New(client.Options{URLs: []string{server.URL}, MaxAttempts: 1})
	require.NoError(t, err)
	_, err = c.Put(t.Context(), strings.NewReader("content"), "")
	require.ErrorIs(t, err, client.ErrTooLarge)
}

func writeInjectedError(w http.ResponseWriter, status int, code string) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Request-Id", "1")
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, `{"code":%q,"message":"injected","request_id":"1"}`, code)
}

func TestPutDrawsKeysInItsGatewaysSiteUntilThatRefusesOne(t *testing.T) {
	store, gateways := startClient(t, 1, 0, client.Options{})
	first, err := objectid.Parse(string(putContent(t, store, makeContent(1))))
	require.NoError(t, err)
	gatewaySite, homeSites := first.Needle.Volume.GetIncarnation().GetSite(), make(chan cluster.Site, 8)
	gateways.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if isProbe(r) {
			return
		}
		homeSite := registerkey.GetHomeSite(registerkey.HashIdempotencyKey([]byte(r.Header.Get("Idempotency-Key"))))
		if homeSites <- homeSite; homeSite == gatewaySite {
			writeInjectedError(w, http.StatusServiceUnavailable, "idempotency_key_unavailable")
		} else {
			next.ServeHTTP(w, r)
		}
	})
	for range 12 {
		putContent(t, store, makeContent(1))
		require.Equal(t, gatewaySite, <-homeSites)
		require.Equal(t, gatewaySite.GetPeer(), <-homeSites)
	}
}
