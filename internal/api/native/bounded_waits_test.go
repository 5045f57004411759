package native

import (
	"bytes"
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestWaitingUploadIsAdmittedOnceCongestionEnds(t *testing.T) {
	t.Parallel()
	const clipSize = 4 << 20
	f := newFixture(t, heldLocally)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	slow, err := f.Objects.AdmitUpload(ctx, clipSize, 0)
	require.NoError(t, err)
	defer slow.Close()
	f.fakeWriter.clipQueueDelay.Store(int64(time.Hour))
	time.Sleep(limiter.Window)
	result := make(chan error)
	var waiting *objects.Upload
	go func() {
		var err error
		waiting, err = f.Objects.AdmitUpload(ctx, clipSize, 0)
		result <- err
	}()
	waittest.WaitUntil(t, "the upload waits", func() bool { return f.getMetric("haystore_limiter_waiting", "clip_appends") == 1 })
	f.fakeWriter.clipQueueDelay.Store(0)
	require.NoError(t, <-result)
	require.NoError(t, waiting.Close())
}

func TestGatewayWithAHungSpoolAnswersUploadsAndIsNotReadyForThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	var disk gate
	defer disk.setClosed(false)
	options := f.Options
	options.Registerer, options.FS = nil, vfs.WithHook(options.FS, func(vfs.Operation) error { return disk.waitUntilOpen(context.Background()) })
	f.stopGateway()
	f.startGateway(options)
	f.dialGateway().beginUpload("Content-Length: 16000000").sendText("x")
	waittest.WaitUntil(t, "half of the memory is in use", func() bool { return f.getUsed("clip_upload_memory") > 0 })
	disk.setClosed(true)
	f.uploadObject(8 << 20)
	namesDisk := func() bool {
		return bytes.Contains(f.sendRequest(http.MethodGet, "/readyz/uploads", nil).body, []byte("data_dir"))
	}
	waittest.WaitUntil(t, "the gateway reports its disk", namesDisk)
	disk.setClosed(false)
	waittest.WaitUntil(t, "the gateway recovers", func() bool { return !namesDisk() })
}
