package native

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// withShortQueueDelay refuses a single waiter after 600 ms, or 6 s if it is batch traffic.
var withShortQueueDelay = fixtureOptions{holders: []int{0}, configure: shortenQueueDelay}

func shortenQueueDelay(config *gateway.Config) {
	config.MaxQueueDelay = units.Duration(10 * time.Millisecond)
}

// saturateCPU lets peers take the quantum of every round until release is called.
func (f *fixture) saturateCPU() (release func()) {
	f.takeQuantum()
	for _, class := range []admission.Class{admission.ImageReads, admission.Writes, admission.Batch} {
		f.Scheduler.WaitForTurn(class, 1<<50, 0) // puts the class far beyond its share
	}
	f.isCPUSaturated.Store(true)
	return func() { f.isCPUSaturated.Store(false) }
}

func (f *fixture) takeQuantum() { f.Scheduler.WaitForTurn(admission.PeerReads, 1<<20, 0) }

// waitUntilIdle ends a round of a saturated CPU only if waiters can expire, and once a peer waits too.
func (f *fixture) waitUntilIdle() {
	if f.isCPUSaturated.Load() && f.Config.MaxQueueDelay > 0 {
		go f.takeQuantum()
	}
	for f.isCPUSaturated.Load() && f.getMetric("haystore_admission_waiting", "peer_reads") == 0 {
		time.Sleep(5 * time.Millisecond)
	}
}

func (f *fixture) waitUntilQueued(class string, expectedCount int) {
	waittest.WaitUntil(f.t, "requests wait in class "+class, func() bool { return f.getMetric("haystore_admission_waiting", class) == expectedCount })
}

func TestOverloadRefusesBeforeAnyWorkAndSparesHealthChecks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { config.MaxQueueDelay = units.Duration(time.Millisecond) }})
	stored := f.uploadObject(1000)
	defer f.saturateCPU()()
	refusal := f.getObject(stored)
	refusal.requireError(t, http.StatusServiceUnavailable, "overloaded")
	require.Equal(t, "1", refusal.header.Get(frontend.OverloadedHeader))
	f.sendWithToken(http.MethodDelete, stored.path, nil).requireError(t, http.StatusServiceUnavailable, "overloaded")
	f.dialGateway().beginUpload("Expect: 100-continue\r\nContent-Length: 5").readResponse().requireError(t, http.StatusServiceUnavailable, "overloaded")
	require.Zero(t, f.stores[0].diskReadCount.Load())
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/healthz", nil).status)
}

func TestNoWorkIsDoneForAClientThatLeftTheQueue(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { config.MaxQueueDelay = 0 }})
	stored := f.uploadObject(1000)
	release := f.saturateCPU()
	reading := f.dialGateway().sendText("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", stored.path)
	uploading := f.dialGateway().beginUpload("Content-Length: 2").sendText("12")
	f.waitUntilQueued("", 2)
	time.Sleep(10 * time.Millisecond)
	require.NoError(t, errors.Join(reading.Close(), uploading.Close()))
	release()
	f.stopGateway()
	require.Zero(t, f.stores[0].diskReadCount.Load())
	require.EqualValues(t, 1, f.fakeWriter.appendCount.Load())
	require.Equal(t, 2, f.getMetric("haystore_admission_refusals_total", ""))
}

func TestRequestsWaitInTheirOwnClass(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { config.MaxQueueDelay = 0 }})
	image, clip := f.uploadObject(1000), f.uploadObject(2<<20)
	f.replaceWriteToken("priority=batch")
	for _, test := range []struct{ method, path, field, expectedClass string }{
		{"GET", image.path, "Priority: u=6", "image_reads"},
		{"GET", image.path, "Priority: u=7, u=1", "image_reads"},
		{"HEAD", clip.path, "Accept: */*", "image_reads"},
		{"GET", clip.path, "Priority: u=70", "clip_reads"},
		{"GET", clip.path, "Priority: u=7", "batch"},
		{"GET", image.path, "priority: i,  u=7;a=b", "batch"},
		{"GET", image.path, "Priority: u=0\r\nAuthorization: Bearer " + writeToken, "batch"},
	} {
		release := f.saturateCPU()
		reading := f.dialGateway().sendText("%s %s HTTP/1.1\r\nHost: test\r\nConnection: close\r\n%s\r\n\r\n", test.method, test.path, test.field)
		f.waitUntilQueued(test.expectedClass, 1)
		release()
		response, err := io.ReadAll(reading)
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(response, []byte("HTTP/1.1 200 ")), "%+v", test)
	}
}

func (f *fixture) replaceWriteToken(attributes string) {
	tokens, err := auth.ParseTokenFile([]byte(writeToken + " " + attributes))
	require.NoError(f.t, err)
	f.Tokens.Replace(tokens, nil)
}

func TestRequestsBeyondTheRateOfTheirTokenGet429(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	f.replaceWriteToken("rate=0.001")
	uploading := f.dialGateway().beginUpload("Expect: 100-continue\r\nContent-Length: 1")
	require.Equal(t, http.StatusContinue, uploading.readResponse().status)
	require.Equal(t, http.StatusCreated, uploading.sendText("1").readResponse().status, "a request counts once")
	f.replaceWriteToken("rate=0.001 name=reloaded")
	f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader([]byte("1"))).requireError(t, http.StatusTooManyRequests, "throttled")
	f.replaceWriteToken("rate=0.002")
	stored := f.uploadObject(1000)
	f.sendWithToken(http.MethodGet, stored.path, nil).requireError(t, http.StatusTooManyRequests, "throttled")
	f.sendWithToken(http.MethodDelete, stored.path, nil).requireError(t, http.StatusTooManyRequests, "throttled")
	f.requireContent(stored)
}

func TestUploadsStopWaitingAtALinkCut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{cutsLink: true, configure: func(config *gateway.Config) { config.MaxQueueDelay = units.Duration(time.Hour) }})
	f.waitForLinkProbes()
	const clipHeader = "Expect: 100-continue\r\nContent-Length: 4000000"
	f.fakeWriter.clipQueueDelay.Store(int64(time.Hour))
	require.Equal(t, http.StatusContinue, f.dialGateway().beginUpload(clipHeader).readResponse().status)
	time.Sleep(limiter.Window)
	uploads := []*rawClient{f.dialGateway().beginUpload(clipHeader)}
	waittest.WaitUntil(t, "a clip waits for appends", func() bool { return f.getMetric("haystore_limiter_waiting", "clip_appends") == 1 })
	defer f.saturateCPU()()
	for _, urgency := range []int{3, 7} {
		uploads = append(uploads, f.dialGateway().beginUpload(fmt.Sprintf("Priority: u=%d\r\nContent-Length: 1", urgency)).sendText("1"))
	}
	f.waitUntilQueued("batch", 1)
	f.waitUntilQueued("writes", 1)
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	for _, uploading := range uploads {
		require.Equal(t, http.StatusServiceUnavailable, uploading.readResponse().status)
	}
}

func TestRefusalsDuringALinkCutArePacedAndKeepTheirConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{cutsLink: true})
	f.remoteStore.pause.setClosed(true)
	defer f.remoteStore.pause.setClosed(false)
	waittest.WaitUntil(t, "the link is down", func() bool { return f.CheckLink() != nil })
	client, body := f.dialGateway(), strings.Repeat("1", 100_000)
	for refusalCount := 0; ; refusalCount++ {
		start := time.Now()
		require.Equal(t, http.StatusServiceUnavailable, client.sendUpload("Content-Length: 100000", body).readResponse().status)
		if time.Since(start) > admission.MinRefusalDelay*9/10 {
			break
		}
		require.Less(t, refusalCount, 5000, "no refusal was held")
	}
}

func TestQueueOfClipsRefusesClipsButNotImages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, withShortQueueDelay)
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

func TestShortQueueOfAppendsRefusesOnlyBatchUploads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, withShortQueueDelay)
	f.fakeWriter.clipQueueDelay.Store(int64(time.Second))
	beginClip := func(urgency int) int {
		return f.dialGateway().beginUpload(fmt.Sprintf("Expect: 100-continue\r\nPriority: u=%d\r\nContent-Length: 2000000", urgency)).readResponse().status
	}
	require.Equal(t, http.StatusContinue, beginClip(7))
	require.Equal(t, http.StatusContinue, beginClip(3))
	time.Sleep(limiter.Window)
	require.Equal(t, http.StatusServiceUnavailable, beginClip(7))
	for range 8 {
		require.Equal(t, http.StatusContinue, beginClip(3))
	}
	require.Equal(t, http.StatusContinue, beginClip(7), "batch traffic keeps its share")
}

func TestPanicEndsOnlyItsRequest(t *testing.T) {
	f := newFixture(t, heldLocally)
	f.Registerer.MustRegister(panics.Counter.WithLabelValues("request"))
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
