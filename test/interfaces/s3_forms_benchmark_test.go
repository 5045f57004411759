package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// BenchmarkS3FormsAgainstPuts uploads images of 150 KB to one gateway, as forms and as presigned PUTs, open-loop.
// Run it with -benchtime 1x.
func BenchmarkS3FormsAgainstPuts(b *testing.B) {
	const objectCount, objectSize, uploadRate, boundary = 3000, 150_000, 500, "9f2c41d7b8e6a350"
	c := harness.StartCluster(b, harness.Options{NodesPerSite: 3})
	bucket, content := new("images"), string(generateS3Content(objectSize))
	client, transport := c.NewS3Client(c.Sites[0].Nodes[0].URL, 10), &http.Transport{MaxIdleConnsPerHost: 1000}
	harness.WaitUntil(b, "a key is stored", func() error {
		_, _ = client.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: bucket}) // an earlier attempt may have created it
		_, err := client.PutObject(b.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("first"), Body: strings.NewReader(content)})
		return err
	})
	presigner := s3.NewPresignClient(client)
	for _, method := range []string{http.MethodPut, http.MethodPost} {
		requests := make([]*http.Request, objectCount)
		for index := range requests {
			input, url, prefix, suffix := &s3.PutObjectInput{Bucket: bucket, Key: new(fmt.Sprint(method, index))}, "", "", ""
			if method == http.MethodPut {
				presigned, err := presigner.PresignPutObject(b.Context(), input)
				require.NoError(b, err)
				url = presigned.URL
			} else {
				form, err := presigner.PresignPostObject(b.Context(), input)
				require.NoError(b, err)
				const partHeader = "\r\n--" + boundary + "\r\nContent-Disposition: form-data; name=%q\r\n\r\n"
				for name, value := range form.Values {
					prefix += fmt.Sprintf(partHeader, name) + value
				}
				url, prefix, suffix = form.URL, prefix+fmt.Sprintf(partHeader, "file"), "\r\n--"+boundary+"--"
			}
			request, err := http.NewRequestWithContext(b.Context(), method, url, io.MultiReader(strings.NewReader(prefix), strings.NewReader(content), strings.NewReader(suffix)))
			require.NoError(b, err)
			request.Header.Set("Content-Type", "multipart/form-data; boundary="+boundary)
			request.ContentLength, requests[index] = int64(len(prefix)+objectSize+len(suffix)), request
		}
		var refusalCount atomic.Int64
		measureRequests(b, c, method, objectCount, uploadRate, func(index int) {
			if response, err := transport.RoundTrip(requests[index]); assert.NoError(b, err) {
				defer response.Body.Close()
				if response.StatusCode >= http.StatusMultipleChoices && assert.Equal(b, http.StatusServiceUnavailable, response.StatusCode) {
					refusalCount.Add(1)
				}
			}
		})
		b.ReportMetric(float64(refusalCount.Load()), method+"-refusals")
	}
}
