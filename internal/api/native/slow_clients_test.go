package native

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func limitMemory(config *gateway.Config) {
	config.UploadMemory, config.ReadMemory = gateway.MinUploadMemory, gateway.MinReadMemory
}

// sendThrottled sends content at eight times the default MinTransferRate until throttled ends, and then the rest at once.
func (c *rawClient) sendThrottled(throttled context.Context, content []byte) error {
	const blockBytes, interval = 8 << 10, time.Second / 4
	writeBytes := func(data []byte) error {
		deadlineErr := c.SetWriteDeadline(time.Now().Add(testTimeout))
		_, err := c.Write(data)
		return errors.Join(deadlineErr, err)
	}
	for ; throttled.Err() == nil; wakeup.Sleep(throttled, interval) {
		if len(content) <= blockBytes {
			return errors.New("content ended while the upload was still throttled")
		}
		if err := writeBytes(content[:blockBytes]); err != nil {
			return err
		}
		content = content[blockBytes:]
	}
	return writeBytes(content)
}

// Failure kind 26.
func TestSlowUploadsLeaveMemoryToOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: limitMemory})
	content := needletest.GenerateContent(1, 12_000_000)
	var slow []*rawClient
	var senders errgroup.Group
	throttled, endThrottling := context.WithCancel(t.Context())
	defer endThrottling()
	for range 6 {
		client := f.dialGateway().beginUpload(fmt.Sprint("Content-Length: ", len(content))).sendText("%s", content[:100_000])
		senders.Go(func() error { return client.sendThrottled(throttled, content[100_000:]) })
		slow = append(slow, client)
	}
	waittest.WaitUntil(t, "all but one are spooled", func() bool { return f.getUsed("spool") == 5*len(content) })
	for _, size := range []int{1000, writer.MaxImageBytes + 1, 8 << 20, 2*manifest.PartSize + 1} {
		other := needletest.GenerateContent(2, size)
		for _, body := range []io.Reader{bytes.NewReader(other), newChunkedBody(other)} {
			f.requireContent(f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath, body), other))
		}
	}
	endThrottling()
	require.NoError(t, senders.Wait())
	for _, client := range slow {
		f.requireContent(f.parseCreated(client.readResponse(), content))
	}
}

// Failure kind 26.
func TestUploadMemoryIsBoundedWithoutASpool(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { limitMemory(config); shortenQueueDelay(config); config.SpoolSize = 0 }})
	holder := f.dialGateway().beginUpload("Content-Length: 16000000").sendText("x")
	waittest.WaitUntil(t, "the upload is admitted", func() bool { return f.getUsed("clip_upload_memory") > 0 })

	// The memory has room for one part, which this upload has to reuse.
	f.requireContent(f.uploadObject(3*manifest.PartSize + 1))

	other := f.dialGateway().beginUpload("Content-Length: 16000000").sendText("x")
	waittest.WaitUntil(t, "the other upload is admitted", func() bool { return f.getUsed("clip_upload_memory") > 32_000_000 })
	clip := make([]byte, 8<<20)
	for _, body := range []io.Reader{bytes.NewReader(clip), newChunkedBody(clip)} {
		f.sendWithToken(http.MethodPost, objectsPath, body).requireError(t, http.StatusServiceUnavailable, "overloaded")
	}
	f.requireContent(f.uploadObject(150_000))
	require.NoError(t, errors.Join(holder.Close(), other.Close()))
	waittest.WaitUntil(t, "the memory is released", func() bool { return f.getUsed("clip_upload_memory") == 0 })
	f.uploadObject(len(clip))
}

// startStalledDownload returns once the response has begun.
func (f *fixture) startStalledDownload(stored object) *rawClient {
	client := f.dialGateway().sendText("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", stored.path)
	_, err := client.reader.Peek(1)
	require.NoError(f.t, err)
	return client
}

// Failure kind 26.
func TestSlowDownloadsLeaveMemoryToOthersAndReadEachByteOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) {
		limitMemory(config)
		config.StallTimeout = units.Duration(time.Hour) // a download stalls for as long as all the others take
	}})
	for _, size := range []int{12 << 20, 2 * manifest.PartSize} {
		stored := f.uploadObject(size)
		f.stores[0].diskReadCount.Store(0)
		f.requireContent(stored)
		readsPerDownload := f.stores[0].diskReadCount.Swap(0)
		var unsharedObjects []object
		for range 5 {
			unsharedObjects = append(unsharedObjects, f.uploadObject(size))
		}
		slow := map[*rawClient]object{}
		for _, unshared := range unsharedObjects {
			slow[f.startStalledDownload(unshared)] = unshared
		}
		f.requireContent(stored)
		require.Positive(t, f.getUsed("spool"))
		for client, expected := range slow {
			require.True(t, bytes.Equal(expected.content, client.readResponse().body))
		}
		require.Equal(t, 6*readsPerDownload, f.stores[0].diskReadCount.Load())
	}
}

// Failure kind 26.
func TestDownloadBehindTheMinimumRateEnds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) {
		config.StallTimeout, config.MinTransferRate = units.Duration(time.Second), units.MiB
	}})
	stalled := f.startStalledDownload(f.uploadObject(15 << 20))
	waittest.WaitUntil(t, "the download is ended", func() bool { return f.getUsed("clip_read_memory") == 0 })
	_, err := io.Copy(io.Discard, stalled)
	require.Error(t, err)
}

// Failure kind 26.
func TestReadMemoryIsBoundedWithoutASpool(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{holders: []int{0}, configure: func(config *gateway.Config) { config.ReadMemory, config.SpoolSize = 64*units.MiB, 0 }})
	clip, image := f.uploadObject(5<<20), f.uploadObject(1000)
	var stalled []*rawClient
	for range 9 {
		stalled = append(stalled, f.startStalledDownload(f.uploadObject(len(clip.content))))
	}
	for range limiter.MaxShortQueueLength {
		stalled = append(stalled, f.dialGateway().sendText("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", clip.path))
	}
	f.getObject(clip).requireError(t, http.StatusServiceUnavailable, "overloaded")
	f.requireContent(image)
	for _, client := range stalled {
		require.NoError(t, client.Close())
	}
	waittest.WaitUntil(t, "the memory is released", func() bool { return f.getUsed("clip_read_memory") == 0 })
	f.requireContent(clip)
}

func TestOrdinaryCookiesFit(t *testing.T) {
	f := newFixture(t, heldLocally)
	require.Equal(t, http.StatusOK, f.getObject(f.uploadObject(1), "Cookie", strings.Repeat("name="+strings.Repeat("x", 4000)+"; ", 7)).status)
}
