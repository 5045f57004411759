package interfaces

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/harness"
)

// generatedSource is an S3 bucket that takes almost no CPU time, and answers after 20 ms.
type generatedSource struct {
	template []byte
	etags    []string
}

func formatSourceKey(index int) string { return fmt.Sprintf("%08d", index) }

func (s *generatedSource) getContent(index int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(index)), s.template...)
}

func (s *generatedSource) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(20 * time.Millisecond)
	if query := r.URL.Query(); query.Has("list-type") {
		start, _ := strconv.Atoi(query.Get("prefix"))
		if after, err := strconv.Atoi(query.Get("start-after")); err == nil {
			start = after + 1
		}
		limit, _ := strconv.Atoi(query.Get("max-keys"))
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>", start+limit < len(s.etags))
		for index := start; index < min(start+limit, len(s.etags)); index++ {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size></Contents>", formatSourceKey(index), s.etags[index], 8+len(s.template))
		}
		fmt.Fprint(w, "</ListBucketResult>")
		return
	}
	index, _ := strconv.Atoi(strings.TrimPrefix(r.URL.Path, "/old/"))
	w.Header().Set("ETag", s.etags[index])
	http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(s.getContent(index)))
}

// attachGeneratedSource makes a new source that of bucket.
func attachGeneratedSource(b *testing.B, c *harness.Cluster, bucket string, objectCount, objectSize int) *generatedSource {
	source := &generatedSource{template: needletest.GenerateContent(1, objectSize-8)}
	for index := range objectCount {
		source.etags = append(source.etags, fmt.Sprintf(`"%x"`, md5.Sum(source.getContent(index))))
	}
	server := httptest.NewServer(source)
	b.Cleanup(server.Close)
	c.GetShell().RunCommand("admin", "source", "set", bucket, "--endpoint", server.URL, "--source-bucket", "old",
		"--credentials-file", writeCredentialsFile(b, aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}))
	return source
}

// startOpenLoop calls sendRequest at a fixed rate, until stop, which returns the p99 from the intended starts.
func startOpenLoop(requestsPerSecond int, sendRequest func()) (stop func() time.Duration) {
	var isStopped atomic.Bool
	var requests sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	requests.Go(func() {
		for due := time.Now(); !isStopped.Load(); due = due.Add(time.Second / time.Duration(requestsPerSecond)) {
			time.Sleep(time.Until(due))
			requests.Go(func() {
				sendRequest()
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(due))
			})
		}
	})
	return func() time.Duration {
		isStopped.Store(true)
		requests.Wait()
		slices.Sort(latencies)
		return latencies[len(latencies)*99/100]
	}
}

// BenchmarkBackfill compares a verified backfill of 15 KB objects with closed-loop PUTs of them, each beside open-loop
// reads of images. A second backfill runs alone. Run it with -benchtime 1x.
func BenchmarkBackfill(b *testing.B) {
	const objectCount, objectSize, callerCount, imageCount, readRate = 100_000, 15_000, 768, 200, 1000
	c := harness.StartCluster(b, harness.Options{Settings: []string{harness.NoCache}})
	sendRequest, gateways := newRequestSender(b, c), harness.ListURLs(c.ListNodes())
	var imagePaths []string
	for index := range imageCount {
		var created struct{ ID string }
		require.NoError(b, json.Unmarshal(sendRequest("POST", gateways[0]+"/v1/objects", needletest.GenerateContent(uint64(index), 150_000)), &created))
		imagePaths = append(imagePaths, "/v1/objects/"+created.ID)
	}
	sendRequest("PUT", gateways[0]+"/written", nil)
	sendRequest("PUT", gateways[0]+"/copied", nil)
	source := attachGeneratedSource(b, c, "copied", objectCount, objectSize)
	measurePhase := func(name string, hasReads bool, run func()) (rate float64) {
		if hasReads {
			stop := startOpenLoop(readRate, func() { sendRequest("GET", gateways[rand.N(len(gateways))]+imagePaths[rand.N(imageCount)], nil) })
			defer func() { b.ReportMetric(stop().Seconds()*1e3, name+"-read-p99-ms") }()
		}
		initialSeconds, start := sumCPUSeconds(b, c), time.Now()
		run()
		rate = objectCount / time.Since(start).Seconds()
		b.ReportMetric(rate, name+"/s")
		b.ReportMetric((sumCPUSeconds(b, c)-initialSeconds)*1e6/objectCount, name+"-cpu-us")
		return rate
	}
	putRate := measurePhase("put", true, func() {
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				for index := caller; index < objectCount; index += callerCount {
					sendRequest("PUT", gateways[caller%len(gateways)]+"/written/"+formatSourceKey(index), source.getContent(index))
				}
			})
		}
		callers.Wait()
	})
	copyRate := measurePhase("copy", true, func() { c.GetShell().RunCommand("admin", "source", "copy", "copied", "--wait") })
	b.ReportMetric(copyRate/putRate, "ratio")
	sendRequest("PUT", gateways[0]+"/alone", nil)
	attachGeneratedSource(b, c, "alone", objectCount, objectSize)
	b.ReportMetric(measurePhase("alone", false, func() { c.GetShell().RunCommand("admin", "source", "copy", "alone", "--wait") })/putRate, "alone-ratio")
	for range 1000 {
		index := rand.N(objectCount)
		require.Equal(b, source.getContent(index), sendRequest("GET", gateways[0]+"/copied/"+formatSourceKey(index), nil))
	}
}

// trackedKey has one request at a time, so that each answer has one right value.
type trackedKey struct {
	mutex sync.Mutex
	// candidates has the possible contents, with "" for an absent key. A failed write adds one.
	candidates []string
}

// BenchmarkMigrationUnderTheMix sends reads, overwrites and deletes at 28:1:1, without retries, from before a backfill
// until after "source clear". It kills the other gateways in turn, and cuts the link. Run it with -benchtime 1x.
func BenchmarkMigrationUnderTheMix(b *testing.B) {
	const objectCount, objectSize, requestRate = 40_000, 15_000, 450
	c, bucket := harness.StartCluster(b, harness.Options{NodesPerSite: 4}), "mixed"
	newRequestSender(b, c)("PUT", c.Sites[0].Nodes[0].URL+"/"+bucket, nil)
	source, keys := attachGeneratedSource(b, c, bucket, objectCount, objectSize), make([]trackedKey, objectCount)
	clients := []*s3.Client{c.NewS3Client(c.Sites[0].Nodes[0].URL, 1), c.NewS3Client(c.Sites[1].Nodes[0].URL, 1)}
	var requestCount, wrongCount, failedReadCount, failedWriteCount, cutWriteCount atomic.Int64
	var isCut atomic.Bool
	sendRequest := func(index, kind int) {
		ctx, client, name, key := context.Background(), clients[rand.N(2)], formatSourceKey(index), &keys[index]
		if !key.mutex.TryLock() {
			return
		}
		defer key.mutex.Unlock()
		if requestCount.Add(1); key.candidates == nil {
			key.candidates = []string{string(source.getContent(index))}
		}
		var content []byte
		var err error
		wasCut := isCut.Load()
		switch kind {
		case 0:
			_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &name})
		case 1:
			content = source.getContent(rand.Int())
			_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &name, Body: bytes.NewReader(content)})
		default:
			output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &name})
			if err == nil {
				content, err = io.ReadAll(output.Body)
			}
			if _, isAbsent := errors.AsType[*types.NoSuchKey](err); err != nil && !isAbsent {
				failedReadCount.Add(1)
				b.Log(err)
			} else if !slices.Contains(key.candidates, string(content)) {
				wrongCount.Add(1)
			}
			return
		}
		switch key.candidates = append(key.candidates, string(content)); {
		case err == nil:
			key.candidates = []string{string(content)}
		case wasCut || isCut.Load():
			cutWriteCount.Add(1)
		default:
			failedWriteCount.Add(1)
			b.Log(err)
		}
	}
	stop := startOpenLoop(requestRate, func() { sendRequest(rand.N(objectCount/100)*100+rand.N(1+rand.N(100))/20, rand.N(30)) })
	shell := c.GetShell()
	time.Sleep(3 * time.Second)
	shell.RunCommand("admin", "source", "copy", bucket)
	for _, site := range c.Sites {
		time.Sleep(2 * time.Second)
		c.KillProcesses(site.Nodes[1])
		c.StartProcesses(site.Nodes[1])
	}
	isCut.Store(true)
	c.SetLinkCut([2]bool{true, true})
	time.Sleep(8 * time.Second)
	require.Contains(b, shell.RunCommand("admin", "source", "status", bucket), protocol.SourceCopying)
	c.SetLinkCut([2]bool{})
	time.Sleep(5 * time.Second)
	isCut.Store(false)
	shell.RunCommand("admin", "source", "copy", bucket, "--wait")
	shell.RunCommand("admin", "source", "clear", bucket)
	time.Sleep(3 * time.Second)
	b.ReportMetric(stop().Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(requestCount.Load()), "requests")
	var audits sync.WaitGroup
	for caller := range 32 {
		audits.Go(func() {
			for index := caller; index < objectCount; index += 32 {
				sendRequest(index, 2)
			}
		})
	}
	audits.Wait()
	b.ReportMetric(float64(failedReadCount.Load()), "failed-reads")
	b.ReportMetric(float64(failedWriteCount.Load()), "failed-writes")
	b.ReportMetric(float64(cutWriteCount.Load()), "writes-refused-in-cut")
	assert.Zero(b, wrongCount.Load(), "wrong answers")
}
