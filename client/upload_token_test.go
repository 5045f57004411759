package client_test

import (
	"encoding/json"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/registerkey"
	"github.com/mipic/haystore/internal/format/uploadtoken"
)

func TestPutSendsATokenOnlyWhereARetryStaysSafe(t *testing.T) {
	const token, noToken, lost, overloaded, refused = "token", "no token", "lost", "overloaded", "idempotency_key_unavailable"
	const codeLinkDown = "link_down"
	const none, first, retry = "", "token=T, first=N", "token=T, first=N, retry"
	for name, test := range map[string]struct {
		options []client.PutOption
		// replies answer as many calls of Put as they have successes.
		replies, expectedAttempts []string
	}{
		"gateway of version 5":         {nil, []string{noToken, lost, noToken, noToken}, []string{none, none, none, none}},
		"lost responses":               {nil, []string{token, lost, lost, token, token}, []string{none, first, retry, retry, none}},
		"overloaded first attempt":     {nil, []string{token, overloaded, token, token}, []string{none, first, retry, first}},
		"first attempt in a link cut":  {nil, []string{token, codeLinkDown, token, token}, []string{none, first, retry, first}},
		"overloaded retry":             {nil, []string{token, lost, overloaded, token}, []string{none, first, retry, retry}},
		"refused key of a retry":       {nil, []string{token, lost, refused, token}, []string{none, first, retry, retry}},
		"refused key":                  {nil, []string{token, refused, token}, []string{none, first, retry}},
		"another process":              {nil, []string{token, noToken, token, token}, []string{none, first, none, first}},
		"caller's key":                 {[]client.PutOption{client.WithIdempotencyKey("key")}, []string{token, token}, []string{none, none}},
		"ttl below the key's lifetime": {[]client.PutOption{client.WithTTL(uploadtoken.MinTTL / 2)}, []string{token, token}, []string{none, none}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			var attempts []string
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodPost { // a probe
					return
				}
				content, _ := io.ReadAll(r.Body)
				mutex.Lock()
				defer mutex.Unlock()
				attempts = append(attempts, regexp.MustCompile(`\d+`).ReplaceAllString(r.Header.Get(uploadtoken.AttemptHeader), "N"))
				assert.Equal(t, test.options == nil && (len(attempts) == 1 || strings.HasSuffix(test.replies[len(attempts)-2], token)), r.Header.Get(uploadtoken.AffinityHeader) != "", "a retry may go to any gateway")
				switch reply := test.replies[len(attempts)-1]; reply {
				case lost:
					panic(http.ErrAbortHandler)
				case overloaded, refused, codeLinkDown:
					writeInjectedError(w, http.StatusServiceUnavailable, reply)
					return
				case token:
					w.Header().Set(uploadtoken.TokenHeader, "T")
				}
				writeCreated(w, content)
			}))
			defer server.Close()
			c, err := client.New(client.Options{URLs: []string{server.URL}})
			require.NoError(t, err)
			for _, reply := range test.replies {
				if reply == token || reply == noToken {
					_, err = c.Put(t.Context(), strings.NewReader("content"), "", test.options...)
					require.NoError(t, err)
				}
			}
			server.Close() // waits for the handlers
			require.Equal(t, test.expectedAttempts, attempts)
		})
	}
}

// The refusal may answer a proxy's replay of a stored attempt, which no retry record would name.
func TestKeyThatWasSentWithoutATokenGetsNone(t *testing.T) {
	var store *client.Client
	attempts := make(chan string, 3)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost { // a probe
			return
		}
		content, _ := io.ReadAll(r.Body)
		if attempts <- r.Header.Get(uploadtoken.AttemptHeader); len(attempts) == 1 {
			_, err := store.Put(t.Context(), strings.NewReader("gets a token"), "")
			assert.NoError(t, err)
			writeInjectedError(w, http.StatusServiceUnavailable, "overloaded")
			return
		}
		w.Header().Set(uploadtoken.TokenHeader, "T")
		writeCreated(w, content)
	}))
	defer server.Close()
	store, err := client.New(client.Options{URLs: []string{"http://" + server.Listener.Addr().String()}})
	require.NoError(t, err)
	server.Start()
	_, err = store.Put(t.Context(), strings.NewReader("content"), "")
	require.NoError(t, err)
	require.Equal(t, []string{"", "", ""}, []string{<-attempts, <-attempts, <-attempts})
}

// A first attempt does not reveal that its key would be refused, and its retry cannot change the key.
func TestKeyOfAFirstAttemptAvoidsASiteThatHasRefusedOne(t *testing.T) {
	var lostSite atomic.Pointer[cluster.Site]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content, _ := io.ReadAll(r.Body)
		attempt, _ := uploadtoken.ParseAttempt(r.Header.Get(uploadtoken.AttemptHeader))
		homeSite := registerkey.GetHomeSite(registerkey.HashIdempotencyKey([]byte(r.Header.Get("Idempotency-Key"))))
		switch lost := lostSite.Load(); {
		case r.Method != http.MethodPost: // a probe
		case attempt.Token.Process != 0 && !attempt.IsRetry:
			writeInjectedError(w, http.StatusServiceUnavailable, "overloaded")
		case lost != nil && *lost == homeSite:
			writeInjectedError(w, http.StatusServiceUnavailable, "idempotency_key_unavailable")
		case lost != nil:
			w.Header().Set(uploadtoken.TokenHeader, uploadtoken.Token{Process: 1}.String())
			fallthrough
		default:
			writeCreated(w, content)
		}
	}))
	defer server.Close()
	store, err := client.New(client.Options{URLs: []string{server.URL}, MaxAttempts: 2})
	require.NoError(t, err)
	for range 3 {
		info, err := store.Put(t.Context(), strings.NewReader("content"), "")
		require.NoError(t, err)
		id, err := objectid.Parse(string(info.ID))
		require.NoError(t, err)
		lostSite.Store(new(id.Needle.Volume.GetIncarnation().GetSite()))
	}
}

func writeCreated(w http.ResponseWriter, content []byte) {
	w.WriteHeader(http.StatusCreated)
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1}, Size: int64(len(content)), Checksum: crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)), MediaCode: 1}
	_ = json.NewEncoder(w).Encode(map[string]string{"id": id.String()}) // the client reports a failure
}
