package interfaces

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle/needletest"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/test/harness"
)

// BenchmarkS3AgainstNative uploads and reads images of 150 KB through both APIs, open-loop. It reports the
// latency, and the CPU time of the whole cluster, idle work included. Run it with -benchtime 1x.
func BenchmarkS3AgainstNative(b *testing.B) {
	const objectCount, objectSize, uploadRate, readCount, readRate = 1500, 150_000, 300, 16_000, 2000
	c := harness.StartCluster(b, harness.Options{NodesPerSite: 6, Settings: []string{harness.NoCache}})
	sendRequest, gatewayURL := newRequestSender(b, c), c.Sites[0].Nodes[0].URL
	sendRequest("PUT", gatewayURL+"/images", nil)
	contents := make([][]byte, objectCount)
	for index := range contents {
		contents[index] = needletest.GenerateContent(uint64(index), objectSize)
	}
	paths := map[string][]string{"native": make([]string, objectCount), "s3": make([]string, objectCount)}
	measureRequests(b, c, "native-put", objectCount, uploadRate, func(index int) {
		var created struct{ ID string }
		assert.NoError(b, json.Unmarshal(sendRequest("POST", gatewayURL+"/v1/objects", contents[index]), &created))
		paths["native"][index] = "/v1/objects/" + created.ID
	})
	measureRequests(b, c, "s3-put", objectCount, uploadRate, func(index int) {
		paths["s3"][index] = fmt.Sprint("/images/", index)
		sendRequest("PUT", gatewayURL+paths["s3"][index], contents[index])
	})
	popularity, selected := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 10, objectCount-1), make([]uint64, readCount)
	for index := range selected {
		selected[index] = popularity.Uint64()
	}
	for _, api := range []string{"native", "s3"} {
		measureRequests(b, c, api+"-get", readCount, readRate, func(index int) {
			gateways := c.Sites[1].Nodes
			content := sendRequest("GET", gateways[index%len(gateways)].URL+paths[api][selected[index]], nil)
			assert.True(b, bytes.Equal(contents[selected[index]], content))
		})
	}
}

const smallObjectCount, smallObjectSize, smallReadCount, callerCount = 2000, 15_000, 30_000, 64

func runCallers(count int, run func(index int)) {
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := caller; index < count; index += callerCount {
				run(index)
			}
		})
	}
	callers.Wait()
}

// BenchmarkSmallS3Reads reports the CPU time of the whole cluster for a read of 15 KB through each API, closed-loop and
// without the gateways' cache of objects. Run it with -benchtime 1x.
func BenchmarkSmallS3Reads(b *testing.B) {
	const objectCount, objectSize, readCount, roundCount = smallObjectCount, smallObjectSize, smallReadCount, 3
	c := harness.StartCluster(b, harness.Options{Build: harness.ReleaseBuild, NodesPerSite: 3, Settings: []string{harness.NoCache}})
	sendRequest, gateways := newRequestSender(b, c), c.Sites[0].Nodes
	sendRequest("PUT", gateways[0].URL+"/images", nil)
	contents, paths := make([][]byte, objectCount), map[string][]string{"native": make([]string, objectCount), "s3": make([]string, objectCount)}
	runCallers(objectCount, func(index int) {
		var created struct{ ID string }
		contents[index] = needletest.GenerateContent(uint64(index), objectSize)
		assert.NoError(b, json.Unmarshal(sendRequest("POST", gateways[0].URL+"/v1/objects", contents[index]), &created))
		paths["native"][index], paths["s3"][index] = "/v1/objects/"+created.ID, fmt.Sprint("/images/", index)
		sendRequest("PUT", gateways[0].URL+paths["s3"][index], contents[index])
	})
	seconds := map[string]float64{}
	for range roundCount {
		for _, api := range []string{"native", "s3"} {
			initialSeconds := sumCPUSeconds(b, c)
			runCallers(readCount, func(int) {
				index := rand.N(objectCount)
				assert.True(b, bytes.Equal(contents[index], sendRequest("GET", gateways[rand.N(len(gateways))].URL+paths[api][index], nil)))
			})
			seconds[api] += sumCPUSeconds(b, c) - initialSeconds
		}
	}
	for api, total := range seconds {
		b.ReportMetric(total*1e6/(readCount*roundCount), api+"-cpu-us")
	}
	b.ReportMetric(seconds["s3"]/seconds["native"], "ratio")
}

// newRequestSender returns a function that authenticates a request for either API, and returns the response's body.
func newRequestSender(b *testing.B, c *harness.Cluster) func(method, url string, body []byte) []byte {
	c.CreateBucket(c.NewNameClient(0), "probe") // waits for the name table
	description := c.GetDescription()
	return newSigningSender(b, aws.Credentials{AccessKeyID: description.S3AccessKey, SecretAccessKey: description.S3SecretKey}, description.Token)
}

func newSigningSender(b *testing.B, key aws.Credentials, token string) func(method, url string, body []byte) []byte {
	signer, transport := v4.NewSigner(), &http.Transport{MaxIdleConnsPerHost: 1000}
	return func(method, url string, body []byte) []byte {
		request, _ := http.NewRequestWithContext(b.Context(), method, url, bytes.NewReader(body))
		if strings.HasPrefix(request.URL.Path, "/v1/") {
			request.Header.Set("Authorization", "Bearer "+token)
		} else {
			payloadHash := fmt.Sprintf("%x", sha256.Sum256(body))
			request.Header.Set("X-Amz-Content-Sha256", payloadHash)
			assert.NoError(b, signer.SignHTTP(b.Context(), key, request, payloadHash, "s3", "us-east-1", time.Now()))
		}
		response, err := transport.RoundTrip(request)
		if !assert.NoError(b, err) {
			return nil
		}
		defer response.Body.Close()
		content := make([]byte, response.ContentLength)
		_, err = io.ReadFull(response.Body, content)
		assert.NoError(b, err)
		assert.Less(b, response.StatusCode, http.StatusMultipleChoices)
		return content
	}
}

func sumCPUSeconds(b *testing.B, c *harness.Cluster) (seconds float64) {
	for _, site := range c.GetDescription().Sites {
		for _, process := range slices.Concat(site.Nodes, site.Directory) {
			seconds += readCPUSeconds(b, process.PID)
		}
	}
	return seconds
}

func readCPUSeconds(b *testing.B, pid int) float64 {
	handle, err := procfs.NewProc(pid)
	require.NoError(b, err)
	status, err := handle.Stat()
	require.NoError(b, err)
	return status.CPUTime()
}

func measureRequests(b *testing.B, c *harness.Cluster, name string, requestCount, requestsPerSecond int, sendRequest func(index int)) {
	latencies, initialSeconds, start := make([]time.Duration, requestCount), sumCPUSeconds(b, c), time.Now()
	var requests sync.WaitGroup
	for index := range latencies {
		scheduledAt := start.Add(time.Duration(index) * time.Second / time.Duration(requestsPerSecond))
		time.Sleep(time.Until(scheduledAt))
		requests.Go(func() {
			sendRequest(index)
			latencies[index] = time.Since(scheduledAt)
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	b.ReportMetric((sumCPUSeconds(b, c)-initialSeconds)*1e6/float64(requestCount), name+"-cpu-us")
	b.ReportMetric(latencies[requestCount/2].Seconds()*1e3, name+"-p50-ms")
	b.ReportMetric(latencies[requestCount*99/100].Seconds()*1e3, name+"-p99-ms")
}
