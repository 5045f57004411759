package test

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

const (
	slowClientCount    = 1000
	slowClipSize       = 4_000_000
	slowBytesPerSecond = 50_000
	slowTransferTime   = slowClipSize / slowBytesPerSecond * time.Second
)

// slowReader limits a transfer to slowBytesPerSecond.
type slowReader struct{ source io.Reader }

func (r slowReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination[:min(len(destination), slowBytesPerSecond/5)])
	time.Sleep(time.Duration(count) * time.Second / slowBytesPerSecond)
	return count, err
}

// phoneClient has a small window and small segments, which keep its kernel from buffering a whole clip.
var phoneClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{
	Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = errors.Join(
				unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10),
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1400),
			)
		})
		return cmp.Or(controlErr, err)
	},
}).DialContext}}

// transferSlowly sends one request, and returns the checksum of a successful response's body.
func (c benchCluster) transferSlowly(method, url string, body io.Reader, length int64) (uint32, error) {
	request, err := http.NewRequestWithContext(c.b.Context(), method, url, body)
	if err != nil {
		return 0, err
	}
	request.ContentLength = length
	request.Header.Set("Authorization", "Bearer "+c.GetDescription().Token)
	response, err := phoneClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return 0, fmt.Errorf("%s got status %d", method, response.StatusCode)
	}
	return computeChecksum(slowReader{response.Body})
}

func computeChecksum(source io.Reader) (uint32, error) {
	hash := crc32.NewIEEE()
	_, err := io.Copy(hash, source)
	return hash.Sum32(), err
}

// BenchmarkSlowClients runs 1,000 uploads and 1,000 downloads of clips together, each at 50 KB/s, through one gateway
// with 2 GiB. That gateway also gets the production mix at its rate in the fleet. In "gradual", the transfers start and
// end at twice the rate that would sustain their number.
func BenchmarkSlowClients(b *testing.B) {
	b.Run("gradual", func(b *testing.B) { measureSlowClients(b, slowTransferTime/2) })
	b.Run("at-once", func(b *testing.B) { measureSlowClients(b, 0) })
}

func measureSlowClients(b *testing.B, rampDuration time.Duration) {
	const mixRate = 250
	c := startBenchCluster(b, harness.ReleaseBuild, "memory_limit=2GiB", "store.cache_size=64GiB")
	nodes := c.ListNodes()
	generator := c.newGenerator(newMixConfig(nodes[1:]...))
	var clips []history.Event
	checksums := map[string]uint32{}
	for range 100 {
		clip := c.UploadObject(nodes[1].URL, slowClipSize)
		checksum, err := computeChecksum(clip.Content.NewReader(0, slowClipSize))
		require.NoError(b, err)
		clips, checksums[clip.ID] = append(clips, clip), checksum
	}
	healthy := generator.runBaseline(mixRate, 2*baselineDuration)

	var failureCount atomic.Int64
	var transfers errgroup.Group
	startTransfer := func(index int, transfer func() error) {
		transfers.Go(func() (err error) {
			time.Sleep(rampDuration * time.Duration(index) / slowClientCount)
			if err = transfer(); err != nil {
				failureCount.Add(1)
			}
			return err
		})
	}
	start := time.Now()
	for index := range slowClientCount {
		clip, url := clips[index%len(clips)], nodes[0].URL+"/v1/objects"
		startTransfer(index, func() error {
			_, err := c.transferSlowly(http.MethodPost, url, slowReader{clip.Content.NewReader(0, slowClipSize)}, slowClipSize)
			return err
		})
		startTransfer(index, func() error {
			actual, err := c.transferSlowly(http.MethodGet, url+"/"+clip.ID, nil, 0)
			assert.True(b, err != nil || actual == checksums[clip.ID], "content of %s differs", clip.ID)
			return err
		})
	}
	// The transfers' first and last seconds move 4 GB each between the gateway and the stores.
	summaries := map[string]bench.Summary{"before": healthy}
	summaries["at-start"] = generator.startLoad("start", mixRate, 0, max(rampDuration, 2*baselineDuration))()
	summaries["meanwhile"] = generator.startLoad("meanwhile", mixRate, 0, slowTransferTime-time.Second-time.Since(start))()
	summaries["at-end"] = generator.startLoad("end", mixRate, 0, max(rampDuration, 2*baselineDuration))()
	if err := transfers.Wait(); err != nil {
		b.Log("first failure:", err)
	}
	b.ReportMetric(time.Since(start).Seconds(), "s-to-last-transfer")
	b.ReportMetric(float64(failureCount.Load()), "failed-slow-transfers")
	for phase, summary := range summaries {
		b.ReportMetric(float64(summary.MissCount), "failed-"+phase)
		b.ReportMetric(float64(summary.Classes[bench.ImageRead].P99), "read-p99-ms-"+phase)
		b.ReportMetric(float64(summary.Classes[bench.ImageUpload].P99), "upload-p99-ms-"+phase)
	}
	b.ReportMetric(c.listPeakMemoryKiB()[0]/1024, "gateway-MiB")
}
