package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// sumMetric adds up a metric over its labels and over processes, each of which must export it.
func sumMetric(c *harness.Cluster, name string, processes ...clusterfile.Process) (sum float64) {
	pattern := regexp.MustCompile(`(?m)^` + name + `(?:\{.*\})? (\S+)$`)
	for _, process := range processes {
		status, body := sendRawRequest(c, process, "GET /metrics HTTP/1.1\r\nHost: test\r\n\r\n", false)
		require.Equal(c.T, http.StatusOK, status)
		matches := pattern.FindAllStringSubmatch(body, -1)
		require.NotEmpty(c.T, matches, "%s has no metric %s", process.Name, name)
		for _, match := range matches {
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(c.T, err)
			sum += value
		}
	}
	return sum
}

func openConnection(c *harness.Cluster, process clusterfile.Process) *net.TCPConn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(process.URL, "http://"))
	require.NoError(c.T, err)
	require.NoError(c.T, connection.SetDeadline(time.Now().Add(harness.ConvergenceTimeout)))
	return connection.(*net.TCPConn)
}

// sendRawRequest sends text as it is, and then ends its direction of the connection if closeWrite is set.
func sendRawRequest(c *harness.Cluster, process clusterfile.Process, text string, closeWrite bool) (status int, body string) {
	connection := openConnection(c, process)
	defer connection.Close()
	_, err := io.WriteString(connection, text)
	require.NoError(c.T, err)
	if closeWrite {
		require.NoError(c.T, connection.CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(c.T, err, "%.200q", text)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.T, err)
	return response.StatusCode, string(content)
}

func formatUploadHeader(c *harness.Cluster, headerLines string) string {
	return fmt.Sprintf("POST /v1/objects HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n", c.GetDescription().Token, headerLines)
}

func TestOneDiskReadPerObjectOrRange(t *testing.T) {
	// A hedge is a second read on purpose, and a busy test machine would provoke some.
	c := harness.StartCluster(t, harness.Options{Settings: []string{harness.NoCache, harness.NoRecordCache, "gateway.reader.min_hedge_delay=5s"}})
	nodes := c.ListNodes()
	image, clip := c.UploadObject(nodes[0].URL, 150_000), c.UploadObject(nodes[0].URL, 4<<20)
	c.AuditObjects(harness.ConvergenceTimeout)
	for name, scenario := range map[string]struct {
		upload    history.Event
		requested history.Range
		maxBytes  int
	}{
		"image":         {image, history.Range{}, 152_000},
		"clip":          {clip, history.Range{}, 4<<20 + 4096},
		"range of clip": {clip, history.Range{Offset: 3_000_000, Length: 100_000}, 3*64<<10 + 4096},
	} {
		readCount, byteCount := sumMetric(c, "haystore_store_disk_reads_total", nodes...), sumMetric(c, "haystore_store_read_bytes_total", nodes...)
		for _, node := range nodes {
			read := c.Client.ReadObject(history.Event{Kind: history.Get, URL: node.URL, Range: scenario.requested}, scenario.upload)
			require.Positive(t, read.Reply.BodyBytes, read)
		}
		require.EqualValues(t, len(nodes), sumMetric(c, "haystore_store_disk_reads_total", nodes...)-readCount, name)
		require.LessOrEqual(t, int(sumMetric(c, "haystore_store_read_bytes_total", nodes...)-byteCount), len(nodes)*scenario.maxBytes, name)
	}
	c.RequireNoViolations()
}

func TestUploadCrossesLinkOnce(t *testing.T) {
	const objectCount, objectSize = 100, 150_000
	c := harness.StartCluster(t, harness.Options{})
	gateway := c.Sites[0].Nodes[0]
	before, err := c.Control.GetLinkStatus(t.Context())
	require.NoError(t, err)
	appendedBefore := sumMetric(c, "haystore_store_append_bytes_total", c.Sites[1].Nodes...)
	for range objectCount {
		c.UploadObject(gateway.URL, objectSize)
	}
	after, err := c.Control.GetLinkStatus(t.Context())
	require.NoError(t, err)
	// Counting what site b appended keeps hedged uploads out of the ratio.
	appended := sumMetric(c, "haystore_store_append_bytes_total", c.Sites[1].Nodes...) - appendedBefore
	require.GreaterOrEqual(t, appended, float64(2*objectCount*objectSize))
	require.InEpsilon(t, appended/2, after.BytesFrom[0]-before.BytesFrom[0], 0.05)
}

func TestBadInputIsRefusedAndLeaksNothing(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{
		"gateway.max_object_size=32MiB", "gateway.upload_memory=64MiB", "gateway.stall_timeout=2s", "gateway.header_timeout=2s",
	}})
	gateway := c.Sites[0].Nodes[0]
	id := c.UploadObject(gateway.URL, 1000).ID
	c.UploadObject(gateway.URL, 17<<20)
	forgedID := id[:len(id)-1] + map[bool]string{true: "b", false: "a"}[strings.HasSuffix(id, "a")]
	formatRequest := func(method, id, headerLines string) string {
		return fmt.Sprintf("%s /v1/objects%s HTTP/1.1\r\nHost: test\r\n%s\r\n", method, id, headerLines)
	}
	authorization := "Authorization: Bearer " + c.GetDescription().Token + "\r\n"
	goroutineCount := sumMetric(c, "go_goroutines", gateway)

	const repeatCount = 40
	for name, input := range map[string]struct {
		text       string
		closeWrite bool
		expected   int
	}{
		"truncated body":         {formatUploadHeader(c, "Content-Length: 8000000") + "short", true, 400},
		"truncated chunked body": {formatUploadHeader(c, "Transfer-Encoding: chunked") + "5\r\nshort\r\n", true, 400},
		"malformed chunk":        {formatUploadHeader(c, "Transfer-Encoding: chunked") + "xyz\r\nshort\r\n0\r\n\r\n", false, 400},
		"oversize":               {formatUploadHeader(c, "Content-Length: 33554433"), false, 413},
		"wrong digest":           {formatUploadHeader(c, "Content-Length: 4\r\nContent-Digest: sha-256=:"+strings.Repeat("A", 43)+"=:") + "body", false, 400},
		"upload without token":   {formatRequest("POST", "", "Content-Length: 4\r\n") + "body", false, 401},
		"upload with bad token":  {formatRequest("POST", "", "Content-Length: 0\r\nAuthorization: Bearer wrong\r\n"), false, 401},
		"delete without token":   {formatRequest("DELETE", "/"+id, ""), false, 401},
		"malformed ID":           {formatRequest("GET", "/not-an-id", ""), false, 404},
		"forged ID":              {formatRequest("GET", "/"+forgedID, ""), false, 404},
		"delete of forged ID":    {formatRequest("DELETE", "/"+forgedID, authorization), false, 404},
		"range beyond the end":   {formatRequest("GET", "/"+id, "Range: bytes=1000-\r\n"), false, 416},
		"range in unknown unit":  {formatRequest("GET", "/"+id, "Range: lines=1-2\r\n"), false, 200},
		"malformed request":      {"NOT HTTP\r\n\r\n", false, 400},
	} {
		for range repeatCount {
			status, body := sendRawRequest(c, gateway, input.text, input.closeWrite)
			require.Equal(t, input.expected, status, "%s: %.200s", name, body)
		}
	}
	status, _ := sendRawRequest(c, gateway, formatRequest("GET", "/"+id, "Range: bytes=9-x\r\n"), false)
	require.Contains(t, []int{200, 416}, status, "RFC 9110 lets a server ignore or refuse a malformed range")

	// The gateway must end each stalled connection by itself.
	var stalls sync.WaitGroup
	for range repeatCount {
		for _, text := range []string{"POST /v1/obj", formatUploadHeader(c, "Content-Length: 1000000") + "short"} {
			connection := openConnection(c, gateway)
			_, err := io.WriteString(connection, text)
			require.NoError(t, err)
			stalls.Go(func() {
				defer connection.Close()
				if reply, err := io.ReadAll(connection); os.IsTimeout(err) || strings.HasPrefix(string(reply), "HTTP/1.1 2") {
					t.Errorf("stalled client received %q and %v, expected a refusal and the end of the connection", reply, err)
				}
			})
		}
	}
	c.UploadObject(gateway.URL, 1000)
	stalls.Wait()

	harness.WaitUntil(t, "the gateway has freed the requests' resources", func() error {
		reservedBytes, growth := sumMetric(c, "haystore_gateway_reserved_bytes", gateway), sumMetric(c, "go_goroutines", gateway)-goroutineCount
		if reservedBytes != 0 || growth >= repeatCount/2 {
			return fmt.Errorf("%.0f bytes are reserved, and there are %.0f more goroutines", reservedBytes, growth)
		}
		return nil
	})
	c.UploadObject(gateway.URL, 32<<20)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}

func TestLargeObjectStreamsInBoundedMemory(t *testing.T) {
	const size = 512 << 20
	c := harness.StartCluster(t, harness.Options{Settings: []string{"gateway.upload_memory=64MiB", "gateway.read_memory=64MiB", "store.cache_size=64MiB"}})
	upload := c.UploadObject(c.Sites[0].Nodes[0].URL, size)
	c.Client.ReadObject(history.Event{Kind: history.Get, URL: upload.URL, Range: history.Range{Offset: 100<<20 - 1, Length: 40 << 20}}, upload)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	for _, node := range c.ListNodes() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		require.NoError(t, err)
		peakKiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		c.Logf("%s peaked at %d MiB", node.Name, peakKiB>>10)
		require.Less(t, peakKiB<<10, size*3/4, node.Name)
	}
}
