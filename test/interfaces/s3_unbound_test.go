package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/test/harness"
)

func TestUnboundObjectIsDiscardedAfterACrashDuringItsWrite(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 4, Settings: []string{"table.garbage_delay=0s"}})
	newS3Fixture(c).runSubtests(t, []s3Subtest{
		{"paused", func(t *testing.T, f *s3Fixture) { checkUnboundObjects(t, f, cluster.SiteA, syscall.SIGSTOP) }},
		{"crashed", func(t *testing.T, f *s3Fixture) { checkUnboundObjects(t, f, cluster.SiteB, syscall.SIGKILL) }},
	})
}

const interruptedCount = 32

// getInterruptedSize tells a subtest's interrupted uploads from all other objects. One is larger by manifest.PartSize.
func (f *s3Fixture) getInterruptedSize() int { return 3000 + len(*f.bucket) }

func (f *s3Fixture) countInterruptedObjects() (count int, _ error) {
	output, err := f.getShell().TryCommand("admin", "list", "--s3-objects")
	if err != nil {
		return 0, fmt.Errorf("%w: %s", err, output)
	}
	size := f.getInterruptedSize()
	return strings.Count(output, fmt.Sprintf(",%d,", size)) + strings.Count(output, fmt.Sprintf(",%d,", size+manifest.PartSize)), nil
}

// gatedReader reports its first read, which follows the gateway's "100 Continue", and blocks it until gate is closed.
type gatedReader struct {
	io.Reader
	reportRead func()
	gate       <-chan struct{}
}

func (r gatedReader) Read(buffer []byte) (int, error) {
	r.reportRead()
	<-r.gate
	return r.Reader.Read(buffer)
}

// startGatedUploads returns once the gateway has authorized the PUTs and parts, and awaits their bodies. hasEnded follows the first response.
func (f *s3Fixture) startGatedUploads(uploadID string, gate <-chan struct{}) (awaitStatuses func() []int, hasEnded *atomic.Bool) {
	hasEnded = new(atomic.Bool)
	statuses, transport := make([]int, interruptedCount), &http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: harness.ConvergenceTimeout}
	var prepared, finished sync.WaitGroup
	for index := range statuses {
		path, size := fmt.Sprint("/interrupted-", index), f.getInterruptedSize()
		if index == 0 {
			size += manifest.PartSize
		} else if index%2 == 1 {
			path = fmt.Sprintf("/open?uploadId=%s&partNumber=%d", uploadID, index+1)
		}
		request := f.signRequest(f.newRequest("PUT", path, strings.Repeat("i", size)), time.Now())
		request.Header.Set("Expect", "100-continue")
		prepared.Add(1)
		reportRead := sync.OnceFunc(prepared.Done)
		request.Body, request.GetBody = io.NopCloser(gatedReader{request.Body, reportRead, gate}), nil
		finished.Go(func() {
			defer reportRead()
			defer hasEnded.Store(true)
			if response, err := transport.RoundTrip(request); err == nil {
				statuses[index] = response.StatusCode
				_ = response.Body.Close()
			}
		})
	}
	prepared.Wait()
	return func() []int {
		finished.Wait()
		return statuses
	}, hasEnded
}

// checkUnboundObjects stops a gateway between the appends of uploads and their writes. It has not reported its acknowledged ones either.
func checkUnboundObjects(t *testing.T, f *s3Fixture, site cluster.Site, signal syscall.Signal) {
	c, other := f.cluster, *f
	gateway := c.Sites[site].Nodes[len(c.Sites[site].Nodes)-1]
	f.urls[1], f.sites[0] = gateway.URL, f.newClient(gateway.URL, &http.Client{Transport: &http.Transport{}})
	expected := map[string]string{"large": strings.Repeat("l", manifest.PartSize+1), "completed": "parts", "copy": "key-0"}
	f.putText("large", expected["large"])
	for index := range 16 { // both home sites
		key := fmt.Sprint("key-", index)
		expected[key] = key
		f.putText(key, key)
	}
	f.uploadParts("completed", true, expected["completed"])
	require.Equal(t, http.StatusOK, f.sendSigned("PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/key-0").status)
	upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("open")})
	require.NoError(t, err)
	part := f.sendSigned("PUT", "/open?partNumber=1&uploadId="+*upload.UploadId, "first").requireResult(200, "")

	gate := make(chan struct{})
	awaitStatuses, hasEnded := f.startGatedUploads(*upload.UploadId, gate)
	c.BlockTraffic(gateway, slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory)...)
	close(gate)
	harness.WaitUntil(t, "interrupted uploads are stored", func() error {
		count, err := other.countInterruptedObjects()
		if t.Logf("%d interrupted uploads are stored", count); err == nil && (count == 0 || count < interruptedCount && !hasEnded.Load()) {
			return fmt.Errorf("the listing has %d", count)
		}
		return err
	})
	if signal == syscall.SIGKILL {
		c.KillProcesses(gateway)
	} else {
		require.NoError(t, c.SignalProcess(gateway.Name, signal))
	}
	c.UnblockTraffic()
	harness.WaitUntil(t, "the interrupted uploads are deleted", func() error {
		count, err := other.countInterruptedObjects()
		if err == nil && count > 0 {
			return fmt.Errorf("the listing has %d", count)
		}
		return err
	})
	if signal != syscall.SIGKILL {
		require.NoError(t, c.SignalProcess(gateway.Name, syscall.SIGCONT))
	}
	for index, status := range awaitStatuses() {
		if status == http.StatusOK && index%2 == 0 { // it was stored after the pause
			require.NotEmpty(t, other.getText(fmt.Sprint("interrupted-", index)))
		}
	}

	completion := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", part.header.Get("ETag"))
	require.Equal(t, http.StatusOK, other.sendSigned("POST", "/open?uploadId="+*upload.UploadId, completion).status)
	expected["open"] = "first"
	for key, text := range expected {
		require.True(t, other.getText(key) == text, "key %s has other content", key)
	}
}
