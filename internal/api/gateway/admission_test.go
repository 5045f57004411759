package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// saturateCPU takes the whole capacity of the limiter until release is called.
func (f *fixture) saturateCPU() (release func()) {
	waittest.WaitUntil(f.t, "no request runs", func() bool { return f.cpu.TryAcquire(limiter.Unbounded) })
	return sync.OnceFunc(func() { f.cpu.Release(limiter.Unbounded) })
}

func TestOverloadRefusesBeforeAnyWorkAndSparesHealthChecks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *Config) { config.MaxQueueDelay = units.Duration(time.Millisecond) }})
	stored := f.uploadObject(1000)
	defer f.saturateCPU()()
	f.getObject(stored).requireError(t, http.StatusServiceUnavailable, "overloaded")
	f.sendWithToken(http.MethodDelete, stored.path, nil).requireError(t, http.StatusServiceUnavailable, "overloaded")
	f.dialGateway().beginUpload("Expect: 100-continue\r\nContent-Length: 5").readResponse().requireError(t, http.StatusServiceUnavailable, "overloaded")
	require.Zero(t, f.stores[0].diskReadCount.Load())
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/healthz", nil).status)
}

func TestNoWorkIsDoneForAClientThatLeftTheQueue(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *Config) { config.MaxQueueDelay = 0 }})
	stored := f.uploadObject(1000)
	release := f.saturateCPU()
	defer release()
	reading := f.dialGateway().sendText("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", stored.path)
	uploading := f.dialGateway().beginUpload("Content-Length: 2").sendText("12")
	waittest.WaitUntil(t, "both requests wait", func() bool { return f.cpu.GetStatus().WaitingCount == 2 })
	require.NoError(t, errors.Join(reading.Close(), uploading.Close()))
	release()
	f.stopGateway()
	require.Zero(t, f.stores[0].diskReadCount.Load())
	require.EqualValues(t, 1, f.fakeWriter.appendCount.Load())
	require.NotZero(t, f.cpu.GetStatus().RefusalCount)
}

func TestQueueOfClipsRefusesClipsButNotImages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	f.fakeWriter.clipQueueDelay.Store(int64(time.Hour))
	clip := make([]byte, 4<<20)
	admitted := f.dialGateway().beginUpload(fmt.Sprint("Expect: 100-continue\r\nContent-Length: ", len(clip)))
	require.Equal(t, http.StatusContinue, admitted.readResponse().status)
	time.Sleep(limiter.Window)
	for _, body := range []io.Reader{bytes.NewReader(clip), newChunkedBody(clip)} {
		f.sendWithToken(http.MethodPost, objectsPath, body).requireError(t, http.StatusServiceUnavailable, "overloaded")
	}
	f.uploadObject(150_000)
	require.NoError(t, admitted.Close())
	waittest.WaitUntil(t, "the upload without a body has ended", func() bool { return f.getUsed("clip_appends") == 0 })
	f.uploadObject(len(clip))
}

func TestWaitingClipReadsLeaveTheCPUToImages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	image, clip := f.uploadObject(1000), f.uploadObject(2<<20)
	require.True(t, f.cpu.clipReads.TryAcquire(limiter.Unbounded))
	reading := f.dialGateway().sendText("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", clip.path)
	waittest.WaitUntil(t, "the clip waits", func() bool { return f.cpu.clipReads.GetStatus().WaitingCount == 1 })
	require.Zero(t, f.cpu.GetStatus().Used)
	f.requireContent(image)
	f.cpu.clipReads.Release(limiter.Unbounded)
	require.Equal(t, http.StatusOK, reading.readResponse().status)
	require.Zero(t, f.cpu.GetStatus().Used+f.cpu.clipReads.GetStatus().Used)
}

func TestNodeIsBusyOnlyWhileRequestsKeepWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newCPULimiter(time.Second, nil)
		reportAfter := func(windowCount int) (heartbeat protocol.HeartbeatRequest) {
			for range windowCount {
				time.Sleep(limiter.Window)
				l.RecordDelay(time.Second)
			}
			l.reportLoad(&heartbeat)
			return heartbeat
		}
		require.Equal(t, protocol.HeartbeatRequest{}, reportAfter(2), "after a pause")
		require.Equal(t, protocol.HeartbeatRequest{IsBusy: true}, reportAfter(10))
		require.True(t, l.TryAcquire(minConcurrentRequests))
		go func() { _ = l.Acquire(t.Context(), 1, 0) }()
		require.Equal(t, protocol.HeartbeatRequest{IsBusy: true, IsOverloaded: true}, reportAfter(10))
		require.Equal(t, protocol.HeartbeatRequest{}, reportAfter(0))
	})
}

func TestPanicEndsOnlyItsRequest(t *testing.T) {
	f := newFixture(t, heldLocally)
	f.options.Registerer.MustRegister(panics.Counter.WithLabelValues("request"))
	initialCount := f.getMetric("haystore_panics_total", "")
	small, large := f.uploadObject(1000), f.uploadObject(manifest.PartSize+1)
	for key, record := range f.stores[0].records.Range {
		if key == small.id.Needle || len(record.([]byte)) > manifest.PartSize {
			f.stores[0].records.Store(key, "not a record")
		}
	}
	f.getObject(small).requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.getObject(large).requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.fakeWriter.beforeManifest.Store(new(func() { panic("injected") }))
	f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(large.content)).requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.sendRequest(http.MethodGet, "/panic", nil).requireError(t, http.StatusServiceUnavailable, "unavailable")
	require.Equal(t, initialCount+4, f.getMetric("haystore_panics_total", ""))
	f.requireContent(f.uploadObject(1000))
}
