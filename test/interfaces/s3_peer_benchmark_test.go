package interfaces

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/test/harness"
)

// BenchmarkSmallSeaweedFSReads is BenchmarkSmallS3Reads for "weed server" from PATH: one process with one copy of each
// object, on its default ports. Run it with -benchtime 1x.
func BenchmarkSmallSeaweedFSReads(b *testing.B) {
	const serverURL = "http://127.0.0.1:8333"
	path, err := exec.LookPath("weed")
	if err != nil {
		b.Skip("weed is not in PATH")
	}
	key := aws.Credentials{AccessKeyID: "benchmark", SecretAccessKey: "benchmark"}
	server := exec.Command(path, "server", "-s3", "-dir="+b.TempDir(), "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=1MiB")
	server.Dir = b.TempDir()
	server.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+key.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+key.SecretAccessKey, "GOGC=off", "GOMEMLIMIT=1GiB")
	require.NoError(b, server.Start())
	b.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	for url, expected := range map[string]int{"http://127.0.0.1:9333/dir/assign": http.StatusOK, serverURL + "/images/absent": http.StatusForbidden} {
		harness.WaitUntil(b, "the server has volumes, and refuses an anonymous request", func() error {
			response, err := http.Get(url)
			if err == nil && response.Body.Close() == nil && response.StatusCode != expected {
				err = fmt.Errorf("%s has the status %d, expected %d", url, response.StatusCode, expected)
			}
			return err
		})
	}
	sendRequest, contents := newSigningSender(b, key, ""), make([][]byte, smallObjectCount)
	sendRequest("PUT", serverURL+"/images", nil)
	for index := range contents { // concurrent first uploads get 500
		contents[index] = needletest.GenerateContent(uint64(index), smallObjectSize)
		sendRequest("PUT", fmt.Sprint(serverURL, "/images/", index), contents[index])
	}
	initialSeconds := readCPUSeconds(b, server.Process.Pid)
	runCallers(smallReadCount, func(int) {
		index := rand.N(smallObjectCount)
		assert.True(b, bytes.Equal(contents[index], sendRequest("GET", fmt.Sprint(serverURL, "/images/", index), nil)))
	})
	b.ReportMetric((readCPUSeconds(b, server.Process.Pid)-initialSeconds)*1e6/smallReadCount, "s3-cpu-us")
}
