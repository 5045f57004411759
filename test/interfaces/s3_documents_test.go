package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/test/harness"
)

// sendHeader sends a signed request up to its body, on a connection with a small receive buffer.
func (f *s3Fixture) sendHeader(request *http.Request) net.Conn {
	header, err := httputil.DumpRequestOut(f.signRequest(request, time.Now()), false)
	require.NoError(f.t, err)
	conn, err := net.Dial("tcp", request.URL.Host)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(f.t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(2*time.Minute)))
	_, err = conn.Write(header)
	require.NoError(f.t, err)
	return conn
}

func TestS3DocumentsOfSlowClientsLeaveMemoryToOthers(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{"gateway.read_memory=32MiB", "gateway.upload_memory=64MiB"}})
	gateway := c.Sites[1].Nodes[0]
	f := &s3Fixture{t: t, cluster: c, bucket: new("documents"), urls: [2]string{gateway.URL, gateway.URL}}
	f.key = aws.Credentials{AccessKeyID: c.GetDescription().S3AccessKey, SecretAccessKey: c.GetDescription().S3SecretKey}
	client := f.newClient(gateway.URL, &http.Client{Transport: &http.Transport{}})
	f.sendSigned("PUT", "", "").requireResult(200, "")
	// Escaping makes a page of these keys 1.8 MB long.
	const keyCount = 300
	var puts errgroup.Group
	puts.SetLimit(32)
	deletion := "<Delete>"
	for index := range keyCount {
		key := fmt.Sprint(index, strings.Repeat(">", 1000))
		deletion += "<Object><Key>" + key + "</Key></Object>"
		puts.Go(func() error {
			_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key}, func(options *s3.Options) { options.RetryMaxAttempts = 10 })
			return err
		})
	}
	require.NoError(t, puts.Wait())
	page := f.sendSigned("GET", "", "").body
	require.Equal(t, keyCount, strings.Count(page, "<Key>"))

	var paused []*http.Response
	for range 32 {
		harness.WaitUntil(t, "a listing begins beside the unread ones", func() error {
			response, err := http.ReadResponse(bufio.NewReader(f.sendHeader(f.newRequest("GET", "", ""))), nil) //nolint:bodyclose // closed below
			require.NoError(t, err)
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("status is %d", response.StatusCode)
			}
			paused = append(paused, response) //nolint:bodyclose // closed below
			return nil
		})
	}
	require.LessOrEqual(t, sumMetric(c, `haystore_limiter_used\{.*resource="s3_read_memory".*\}`, gateway), float64(16<<20))
	for _, response := range paused {
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.True(t, page == string(body), "a paused listing differs")
	}

	for range 16 {
		_, err := io.WriteString(f.sendHeader(f.newRequest("POST", "?delete", strings.Repeat(" ", 4<<20))), "<")
		require.NoError(t, err)
	}
	harness.WaitUntil(t, "the stalled bodies are in the spool", func() error {
		if usedBytes := sumMetric(c, `haystore_limiter_used\{.*resource="spool".*\}`, gateway); usedBytes < 64<<20 {
			return fmt.Errorf("spool has %.0f bytes", usedBytes)
		}
		return nil
	})
	require.Zero(t, sumMetric(c, `haystore_limiter_used\{.*resource="s3_write_memory".*\}`, gateway))
	require.Equal(t, keyCount, strings.Count(f.sendSigned("POST", "?delete", deletion+"</Delete>"+strings.Repeat(" ", 5<<20)).body, "<Deleted>"))

	f.sendSigned("POST", "?delete", deletion+strings.Repeat(" ", 5<<20)).requireResult(400, "MalformedXML")
	for _, pool := range []string{"s3_read_memory", "s3_write_memory"} {
		harness.WaitUntil(t, "the finished requests have released "+pool, func() error {
			if usedBytes := sumMetric(c, `haystore_limiter_used\{.*resource="`+pool+`".*\}`, gateway); usedBytes != 0 {
				return fmt.Errorf("%.0f bytes are reserved", usedBytes)
			}
			return nil
		})
	}
}
