package native

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/resumable"
	"github.com/mipic/haystore/internal/protocol"
)

func TestResumeAfterACompletionWithAnUnknownOutcomeDiscardsTheChunks(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	f.startPatch(location, 0, "1").readResponse().requireOffset(t, 1)
	var isCompleted atomic.Bool
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		if state, _ := objects.DecodeRecord[resumable.State](request.Value, nil); state.ObjectID != "" && state.ExpiresUnix != 0 {
			_ = serve() // the write takes effect, but its answer is lost
			isCompleted.Store(true)
		}
		if isCompleted.Load() {
			return errInjectedHolderFailure
		}
		return serve()
	})
	require.Equal(t, http.StatusServiceUnavailable, f.startPatch(location, 1, "2").readResponse().status)
	f.setRegisterFault(nil)
	require.NotEmpty(t, f.sendTusRequest(http.MethodHead, location).header.Get(headerObjectID))
	f.waitForTombstones(0)
}
