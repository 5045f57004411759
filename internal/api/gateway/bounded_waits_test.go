package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestWaitingUploadIsAdmittedOnceCongestionEnds(t *testing.T) {
	t.Parallel()
	const clipSize = 4 << 20
	f := newFixture(t, heldLocally)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	slow, err := f.objects.AdmitUpload(ctx, clipSize, 0)
	require.NoError(t, err)
	defer slow.Close()
	f.fakeWriter.clipQueueDelay.Store(int64(time.Hour))
	time.Sleep(limiter.Window)
	result := make(chan error)
	var waiting *objects.Upload
	go func() {
		var err error
		waiting, err = f.objects.AdmitUpload(ctx, clipSize, 0)
		result <- err
	}()
	waittest.WaitUntil(t, "the upload waits", func() bool { return f.getMetric("haystore_limiter_waiting", "clip_appends") == 1 })
	f.fakeWriter.clipQueueDelay.Store(0)
	require.NoError(t, <-result)
	require.NoError(t, waiting.Close())
}
