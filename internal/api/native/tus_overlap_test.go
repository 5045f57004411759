package native

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestOverlappingPatchesLeaveNoChunk(t *testing.T) {
	for name, test := range map[string]struct {
		lateBody                       string
		expectedStatus, expectedOffset int
	}{
		"shorter":     {"12", http.StatusConflict, 3},
		"equal":       {"123", http.StatusNoContent, 3},
		"longer":      {"1234", http.StatusNoContent, 4},
		"other bytes": {"1x34", http.StatusConflict, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newIdempotencyFixture(t)
			location := f.sendTusCreation(signedurl.UploadsPath, 5).header.Get("Location")
			late := f.beginPatch(location, 0, len(test.lateBody), "").sendText("1")
			waittest.WaitUntil(t, "the late request has opened the upload", func() bool { return f.getUsed("spool") > 0 })
			f.startPatch(location, 0, "123").readResponse().requireOffset(t, 3)
			require.Equal(t, test.expectedStatus, late.sendText("%s", test.lateBody[1:]).readResponse().status)
			f.requireOnlyObject(f.startPatch(location, test.expectedOffset, "12345"[test.expectedOffset:]).readResponse(), "12345")
		})
	}
}

func TestConcurrentPatchesKeepOneChunk(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.fakeWriter.pause.setClosed(true)
	var clients [4]*rawClient
	for index := range clients {
		clients[index] = f.startPatch(location, 0, "1")
	}
	f.waitForAppendCount(int64(len(clients)))
	f.fakeWriter.pause.setClosed(false)
	for _, client := range clients {
		require.Contains(t, []int{http.StatusNoContent, http.StatusConflict}, client.readResponse().status)
	}
	waittest.WaitUntil(t, "one chunk is live", func() bool { return f.applyCommittedTombstones() == 1 })
	f.requireOnlyObject(f.startPatch(location, 1, "2").readResponse(), "12")
}
