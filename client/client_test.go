package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// startClient returns a client whose nearest site has nearestCount gateways, and whose other site has fallbackCount.
func startClient(t *testing.T, nearestCount, fallbackCount int, options client.Options) (*client.Client, *fakegateway.Cluster) {
	t.Parallel()
	cluster := fakegateway.Start(t, nearestCount+fallbackCount)
	return newClient(t, cluster, nearestCount, options), cluster
}

// runClientInVirtualTime is startClient for a test whose result a stall of the machine would change.
func runClientInVirtualTime(t *testing.T, nearestCount, fallbackCount int, options client.Options, test func(*testing.T, *client.Client, *fakegateway.Cluster)) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, transport := fakegateway.StartInMemory(t, nearestCount+fallbackCount)
		options.Transport = transport
		test(t, newClient(t, cluster, nearestCount, options), cluster)
	})
}

func newClient(t *testing.T, cluster *fakegateway.Cluster, nearestCount int, options client.Options) *client.Client {
	urls := cluster.GetSite().GetNodeURLs()
	options.URLs, options.FallbackURLs = urls[:nearestCount], urls[nearestCount:]
	if options.Token == "" {
		options.Token = fakegateway.Token
	}
	store, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// makeStream hides every method of a bytes.Reader but Read.
func makeStream(content []byte) io.Reader { return io.MultiReader(bytes.NewReader(content)) }

func putContent(t *testing.T, store *client.Client, content []byte) client.ID {
	info, err := store.Put(t.Context(), bytes.NewReader(content), "")
	require.NoError(t, err)
	return info.ID
}

func readAll(reader *client.Reader, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func requireContent(t *testing.T, store *client.Client, id client.ID, expected []byte) {
	actual, err := readAll(store.Get(t.Context(), id))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "content differs")
}

// interceptFirst applies fault to the first request that is not a probe.
func interceptFirst(fault fakegateway.Interceptor) fakegateway.Interceptor {
	var requestCount atomic.Int64
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if !isProbe(r) && requestCount.Add(1) == 1 {
			fault(w, r, next)
		} else {
			next.ServeHTTP(w, r)
		}
	}
}

func stallRequest(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func abortRequest(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body)
	panic(http.ErrAbortHandler)
}

func refuseRequest(retryAfter string) fakegateway.Interceptor {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Retry-After", retryAfter)
		fakegateway.WriteError(w, http.StatusServiceUnavailable)
	}
}

func TestObjectLifecycle(t *testing.T) {
	store, _ := startClient(t, 2, 0, client.Options{})
	for _, size := range []int{0, 1, 150_000, 8 << 20, 8<<20 + 1} {
		content := makeContent(size)
		for _, body := range []io.Reader{bytes.NewReader(content), makeStream(content)} {
			uploaded, err := store.Put(t.Context(), body, "image/png")
			require.NoError(t, err)
			require.Equal(t, client.Info{ID: uploaded.ID, Size: int64(size), ContentType: "image/png", ETag: `"tag"`}, uploaded)
			described, err := store.Head(t.Context(), uploaded.ID)
			require.NoError(t, err)
			require.Equal(t, uploaded, described)
			requireContent(t, store, uploaded.ID, content)

			require.NoError(t, store.Delete(t.Context(), uploaded.ID))
			require.NoError(t, store.Delete(t.Context(), uploaded.ID))
			_, err = store.Get(t.Context(), uploaded.ID)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	}
}

func TestPutStartsAtTheCurrentOffset(t *testing.T) {
	store, _ := startClient(t, 1, 0, client.Options{})
	body := strings.NewReader("skipped kept")
	_, err := body.Seek(8, io.SeekStart)
	require.NoError(t, err)
	info, err := store.Put(t.Context(), body, "")
	require.NoError(t, err)
	reader, err := store.Get(t.Context(), info.ID)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, iotest.TestReader(reader, []byte("kept")))
}

func TestGetRange(t *testing.T) {
	store, _ := startClient(t, 1, 0, client.Options{})
	id := putContent(t, store, []byte("0123456789"))
	for bounds, expected := range map[[2]int64]string{{2, 3}: "234", {7, -1}: "789", {9, math.MaxInt64}: "9", {0, 10}: "0123456789"} {
		actual, err := readAll(store.GetRange(t.Context(), id, bounds[0], bounds[1]))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
	for _, bounds := range [][2]int64{{10, 1}, {-1, 1}, {0, 0}} {
		_, err := store.GetRange(t.Context(), id, bounds[0], bounds[1])
		require.ErrorIs(t, err, client.ErrInvalidRange)
	}
}

func TestFinalErrorsAreTypedAndNotRetried(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{Token: "wrong"})
	var requestCount atomic.Int64
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if !isProbe(r) {
			requestCount.Add(1)
		}
		next.ServeHTTP(w, r)
	})
	_, err := store.Put(t.Context(), bytes.NewReader(makeContent(16<<20)), "")
	require.ErrorIs(t, err, client.ErrUnauthorized)
	status, _ := errors.AsType[*client.StatusError](err)
	require.Equal(t, "unauthorized", status.Code)
	require.ErrorIs(t, store.Delete(t.Context(), "../admin"), client.ErrInvalidID)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestCorruptDownloadWithholdsItsLastBytes(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	content := makeContent(100_000)
	id := putContent(t, store, content)
	cluster.SetInterceptor(fakegateway.AlterResponse(func(r *httptest.ResponseRecorder) { r.Body.Bytes()[5] ^= 1 }))
	reader, err := store.Get(t.Context(), id)
	require.NoError(t, err)
	defer reader.Close()
	_, err = io.ReadFull(reader, make([]byte, len(content)))
	require.ErrorIs(t, err, client.ErrChecksum)
}

func TestCorruptUploadIsDeletedAndRepeated(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	cluster.SetInterceptor(interceptFirst(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ToUpper(body)))
		next.ServeHTTP(w, r)
	}))
	requireContent(t, store, putContent(t, store, []byte("content")), []byte("content"))
	uploadCount, liveCount := cluster.CountObjects()
	require.Equal(t, []int{2, 1}, []int{uploadCount, liveCount})
}

func TestStreamIsRetriedOnlyWhileReplayable(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{})
	large := makeContent(9 << 20)
	for name, test := range map[string]struct {
		body     io.Reader
		fault    fakegateway.Interceptor
		expected error
	}{
		"file":            {bytes.NewReader(large), abortRequest, nil},
		"small stream":    {makeStream(large[:1000]), abortRequest, nil},
		"unread stream":   {makeStream(large), refuseRequest("0"), nil},
		"consumed stream": {makeStream(large), abortRequest, client.ErrUnavailable},
		"failing stream":  {io.MultiReader(makeStream(large), iotest.ErrReader(iotest.ErrTimeout)), refuseRequest("0"), iotest.ErrTimeout},
	} {
		cluster.SetInterceptor(interceptFirst(test.fault))
		_, err := store.Put(t.Context(), test.body, "")
		require.ErrorIs(t, err, test.expected, name)
	}
	uploadCount, _ := cluster.CountObjects()
	require.Equal(t, 3, uploadCount)
}

func TestRetryAfterIsHonoured(t *testing.T) {
	runClientInVirtualTime(t, 2, 0, client.Options{}, func(t *testing.T, store *client.Client, cluster *fakegateway.Cluster) {
		cluster.SetInterceptor(interceptFirst(refuseRequest("1")))
		start := time.Now()
		id := putContent(t, store, []byte("content"))
		require.GreaterOrEqual(t, time.Since(start), time.Second)

		cluster.SetInterceptor(refuseRequest("3600"))
		require.ErrorIs(t, store.Delete(t.Context(), id), client.ErrUnavailable)
		cluster.SetInterceptor(refuseRequest("50"))
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, store.Delete(ctx, id), context.DeadlineExceeded)
	})
}

func TestAttemptsAreBounded(t *testing.T) {
	runClientInVirtualTime(t, 2, 1, client.Options{MaxAttempts: 4}, func(t *testing.T, store *client.Client, cluster *fakegateway.Cluster) {
		var requestCount atomic.Int64
		cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			if !isProbe(r) {
				requestCount.Add(1)
			}
			fakegateway.WriteError(w, http.StatusBadGateway)
		})
		_, err := store.Put(t.Context(), strings.NewReader("content"), "")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.EqualValues(t, 4, requestCount.Load())
	})
}

func TestBrokenDownloadResumes(t *testing.T) {
	store, cluster := startClient(t, 2, 0, client.Options{MaxAttempts: 2})
	content := makeContent(1_000_000)
	id := putContent(t, store, content)
	cluster.SetInterceptor(fakegateway.AlterResponse(func(r *httptest.ResponseRecorder) { r.Body.Truncate(min(r.Body.Len(), 99_999)) }))
	requireContent(t, store, id, content)
	actual, err := readAll(store.GetRange(t.Context(), id, 5, 300_000))
	require.NoError(t, err)
	require.True(t, bytes.Equal(content[5:300_005], actual))

	cluster.SetInterceptor(fakegateway.AlterResponse(func(r *httptest.ResponseRecorder) { r.Body.Reset() }))
	_, err = readAll(store.Get(t.Context(), id))
	require.ErrorIs(t, err, client.ErrUnavailable, "resumptions without progress are bounded")
}

func TestIgnoredRangeIsNotReturned(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{MaxAttempts: 2})
	id := putContent(t, store, []byte("0123456789"))
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		r.Header.Del("Range")
		next.ServeHTTP(w, r)
	})
	_, err := store.GetRange(t.Context(), id, 5, 2)
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestStallTimeoutCountsOnlyTheServer(t *testing.T) {
	const timeout = time.Second
	runClientInVirtualTime(t, 1, 0, client.Options{StallTimeout: timeout, DisableHedging: true, DisableDirectReads: true}, func(t *testing.T, store *client.Client, cluster *fakegateway.Cluster) {
		content := makeContent(9 << 20)
		slowSource, producer := io.Pipe()
		go func() {
			_, _ = producer.Write(content)
			time.Sleep(timeout * 3 / 2)
			producer.Close()
		}()
		info, err := store.Put(t.Context(), slowSource, "")
		require.NoError(t, err)

		cluster.SetInterceptor(interceptFirst(stallRequest))
		reader, err := store.Get(t.Context(), info.ID)
		require.NoError(t, err)
		time.Sleep(timeout * 3 / 2)
		_, err = readAll(reader, nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, cluster.Gateways[0].ReadCount.Load())
	})
}

func TestReadsGoToTheHolder(t *testing.T) {
	store, cluster := startClient(t, 4, 0, client.Options{DisableHedging: true})
	id := putContent(t, store, []byte("content"))
	waittest.WaitUntil(t, "the first gateway gets every read again", func() bool {
		before := cluster.Gateways[0].ReadCount.Load()
		for range 20 {
			_, _ = store.Head(t.Context(), id)
		}
		return cluster.Gateways[0].ReadCount.Load() == before+20
	})
}

func TestCallsFailOverToTheOtherSite(t *testing.T) {
	for name, fault := range map[string]fakegateway.Interceptor{"reset": abortRequest, "refusal": refuseRequest("3600")} {
		t.Run(name, func(t *testing.T) {
			runClientInVirtualTime(t, 10, 1, client.Options{MaxAttempts: 3}, func(t *testing.T, store *client.Client, cluster *fakegateway.Cluster) {
				cluster.SetInterceptor(fault)
				cluster.Gateways[10].SetInterceptor(nil)
				id := putContent(t, store, []byte("content"))
				requireContent(t, store, id, []byte("content"))
				require.NoError(t, store.Delete(t.Context(), id))
			})
		})
	}
}

func TestHedgesCarryReadsPastADarkSite(t *testing.T) {
	store, cluster := startClient(t, 4, 1, client.Options{StallTimeout: time.Hour})
	id := putContent(t, store, []byte("content"))
	cluster.SetInterceptor(stallRequest)
	cluster.Gateways[4].SetInterceptor(nil)
	for range 100 {
		requireContent(t, store, id, []byte("content"))
	}
}

func TestHedgesAreBudgeted(t *testing.T) {
	const readCount = 100
	// With few gateways, their limits would hold hedges back.
	runClientInVirtualTime(t, 30, 0, client.Options{DisableDirectReads: true}, func(t *testing.T, store *client.Client, cluster *fakegateway.Cluster) {
		id := putContent(t, store, []byte("content"))
		var requestCount, probeCount atomic.Int64
		cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if isProbe(r) {
				probeCount.Add(1)
			} else {
				requestCount.Add(1)
			}
			time.Sleep(time.Second)
			next.ServeHTTP(w, r)
		})
		errs := make(chan error)
		for range readCount {
			go func() {
				_, err := store.Head(t.Context(), id)
				errs <- err
			}()
		}
		for range readCount {
			require.NoError(t, <-errs)
		}
		require.Greater(t, requestCount.Load(), int64(readCount))
		require.LessOrEqual(t, requestCount.Load(), int64(readCount+20+readCount/20))
		require.LessOrEqual(t, probeCount.Load(), int64(len(cluster.Gateways)), "the reads share their probes")
	})
}

func TestParseID(t *testing.T) {
	id := fakegateway.FormatID(1, nil)
	for _, text := range []string{id, " " + strings.ToUpper(id) + "\r", id + ".mp4", "https://cdn.example/v1/objects/" + id + ".jpg?expires=1"} {
		parsed, err := client.ParseID(text)
		require.NoError(t, err)
		require.EqualValues(t, id, parsed)
	}
	for _, text := range []string{"", id[1:], id + "a", "photos/" + id, id + ".jpg," + id} {
		_, err := client.ParseID(text)
		require.ErrorIs(t, err, client.ErrInvalidID)
	}
}

func TestForeignServerAtALocationHintIsBypassed(t *testing.T) {
	cluster := fakegateway.Start(t, 2)
	store, err := client.New(client.Options{URLs: []string{cluster.Gateways[1].URL}, Token: fakegateway.Token})
	require.NoError(t, err)
	var hintCount, tokenCount atomic.Int64
	cluster.Gateways[0].SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		tokenCount.Add(int64(len(r.Header.Values("Authorization"))))
		hintCount.Add(1)
		fakegateway.WriteError(w, http.StatusNotFound) // as another cluster would
	})
	content := makeContent(100)
	id := putContent(t, store, content)
	for hintCount.Load() == 0 {
		requireContent(t, store, id, content)
	}
	require.Zero(t, tokenCount.Load())
}

func TestForeignAnswersProveNothing(t *testing.T) {
	store, cluster := startClient(t, 1, 0, client.Options{MaxAttempts: 1})
	id := putContent(t, store, makeContent(100))
	cluster.SetInterceptor(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) })
	_, err := store.Head(t.Context(), id)
	for _, err := range []error{err, store.Delete(t.Context(), id)} {
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, client.ErrNotFound)
	}
	cluster.SetInterceptor(func(http.ResponseWriter, *http.Request, http.Handler) {})
	require.ErrorContains(t, store.Delete(t.Context(), id), "status 200, expected 204")
}
