package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/resumable"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// startPausedCompletion returns an upload with one chunk, and its last request, whose append waits for the fake writer.
func (f *fixture) startPausedCompletion() (location string, last *rawClient) {
	location = f.createTusUpload(signedurl.UploadsPath)
	f.startPatch(location, 0, "1").readResponse().requireOffset(f.t, 1)
	f.fakeWriter.pause.setClosed(true)
	f.t.Cleanup(func() { f.fakeWriter.pause.setClosed(false) })
	last = f.startPatch(location, 1, "2")
	f.waitForAppendCount(2)
	return location, last
}

// abandonCompletion returns an upload whose lease nobody renews or releases, as after a gateway's crash.
func (f *fixture) abandonCompletion() (location string) {
	location, last := f.startPausedCompletion()
	f.setRegisterFault(failAllCalls)
	f.fakeWriter.failingAppend.Store(2)
	f.fakeWriter.pause.setClosed(false)
	require.Equal(f.t, http.StatusServiceUnavailable, last.readResponse().status)
	f.setRegisterFault(nil)
	require.NotEmpty(f.t, f.sendTusRequest(http.MethodHead, location).header.Get("Haystore-Completion"))
	return location
}

func TestRepeatedLastPatchWaitsForTheCompletionInProgress(t *testing.T) {
	f := newIdempotencyFixture(t)
	location, first := f.startPausedCompletion()
	require.NoError(t, first.Close())
	repeat := f.startPatch(location, 1, "2")
	waittest.WaitUntil(t, "the repeat has opened the upload", func() bool { return f.getUsed("spool") == 2 })
	renewals := map[string]bool{}
	waittest.WaitUntil(t, "the lease is renewed twice", func() bool {
		renewals[f.sendTusRequest(http.MethodHead, location).header.Get("Haystore-Completion")] = true
		return len(renewals) == 3 || f.fakeWriter.appendCount.Load() > 2
	})
	require.EqualValues(t, 2, f.fakeWriter.appendCount.Load())
	f.sendTusRequest(http.MethodDelete, location).requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.fakeWriter.pause.setClosed(false)
	f.requireOnlyObject(repeat.readResponse(), "12")
	f.sendTusRequest(http.MethodDelete, location).requireError(t, http.StatusConflict, "upload_conflict")
}

func TestAbandonedCompletionIsTakenOver(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.requireOnlyObject(f.startPatch(f.abandonCompletion(), 1, "2").readResponse(), "12")
}

func TestAbandonedCompletionPermitsTermination(t *testing.T) {
	f := newIdempotencyFixture(t)
	require.Equal(t, http.StatusNoContent, f.sendTusRequest(http.MethodDelete, f.abandonCompletion()).status)
	f.waitForTombstones(0)
}

func TestCompletionThatOutlastsItsLeaseAndATerminationLeavesNoObject(t *testing.T) {
	f := newIdempotencyFixture(t)
	location, last := f.startPausedCompletion()
	f.setRegisterFault(failLiveStateWrites)
	waittest.WaitUntil(t, "the upload is terminated", func() bool { return f.sendTusRequest(http.MethodDelete, location).status == http.StatusNoContent })
	f.setRegisterFault(nil)
	f.fakeWriter.pause.setClosed(false)
	last.readResponse().requireError(t, http.StatusNotFound, "not_found")
	waittest.WaitUntil(t, "no needle is live", func() bool { return f.applyCommittedTombstones() == 0 })
}

// failLiveStateWrites fails the renewals of a lease, but no termination.
func failLiveStateWrites(request protocol.RegisterRequest, serve func() error) error {
	if state, _ := objects.DecodeRecord[resumable.State](request.Value, nil); state.ExpiresUnix != 0 {
		return errInjectedHolderFailure
	}
	return serve()
}

func TestRefusedCompletionPermitsTermination(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	location := f.createTusUpload(path)
	f.startPatch(location, 0, "3").readResponse().requireOffset(t, 1)
	winner := f.sendLastPatch(f.createTusUpload(path))
	f.startPatch(location, 1, "4").readResponse().requireError(t, http.StatusConflict, "upload_url_used")
	require.Equal(t, http.StatusNoContent, f.sendTusRequest(http.MethodDelete, location).status)
	f.requireOnlyObject(winner, "12")
}

func TestCompletionHoldsNoReadMemoryWhileItWaitsForAppends(t *testing.T) {
	f := newIdempotencyFixture(t)
	content := needletest.GenerateContent(1, 3*manifest.PartSize+2000)
	location := f.sendTusCreation(signedurl.UploadsPath, len(content)).header.Get("Location")
	lastOffset := len(content) - 1
	f.startPatch(location, 0, string(content[:1000])).readResponse().requireOffset(t, 1000) // so that chunks span two parts
	f.startPatch(location, 1000, string(content[1000:lastOffset])).readResponse().requireOffset(t, lastOffset)
	chunkCount := f.fakeWriter.appendCount.Load()
	f.fakeWriter.pause.setClosed(true)
	defer f.fakeWriter.pause.setClosed(false)
	last := f.startPatch(location, lastOffset, string(content[lastOffset:]))
	f.waitForAppendCount(chunkCount + 3)
	require.Zero(t, f.getUsed("clip_read_memory")+f.getUsed("image_read_memory"))
	f.fakeWriter.pause.setClosed(false)
	f.requireContent(object{path: objectsPath + "/" + last.readResponse().header.Get(headerObjectID), content: content})
}

func TestLinkOutageEndsTheRegisterCallsOfAPatch(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.cutsLink = true
	f.restartWithOptions(nil)
	f.waitForLinkProbes()
	last := f.beginPatch(location, 0, 2, "").sendText("1")
	waittest.WaitUntil(t, "the request has opened the upload", func() bool { return f.getUsed("spool") > 0 })
	f.setRegisterFault(func(protocol.RegisterRequest, func() error) error {
		f.remoteStore.pause.setClosed(true)
		return f.remoteStore.pause.waitUntilOpen(t.Context())
	})
	last.sendText("2").readResponse().requireError(t, http.StatusServiceUnavailable, "link_down")
}
