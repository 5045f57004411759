package interfaces

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/mipic/haystore/test/harness"
)

// s3Fixture has an SDK client for each site, and the bucket of one subtest.
type s3Fixture struct {
	t       *testing.T
	cluster *harness.Cluster
	urls    [2]string
	sites   [2]*s3.Client
	key     aws.Credentials
	bucket  *string
	// tokenByScopes is the result of addScopedTokens.
	tokenByScopes map[string]string
}

const (
	s3MaxObjectSize = 24 << 20
	s3Domain        = "s3.test"
)

func TestS3API(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Settings: []string{fmt.Sprintf("gateway.max_object_size=%dMiB", s3MaxObjectSize>>20), "gateway.s3_domains=" + s3Domain}})
	base := newS3Fixture(c)
	base.tokenByScopes = addScopedTokens(t, c)
	base.runSubtests(t, []s3Subtest{
		{"keys", checkS3Keys}, {"headers", checkS3Headers}, {"conditions", checkS3Conditions}, {"listings", checkS3Listings},
		{"checksums", checkS3Checksums}, {"multipart", checkS3Multipart}, {"refusals", checkS3Refusals}, {"presigned", checkS3PresignedURLs},
		{"public", checkS3PublicReads}, {"cors", checkS3CORS}, {"scopes", checkS3Scopes}, {"programs", checkS3Programs}, {"hls", checkS3Playlist},
		{"object-acls", checkS3ObjectACLs}, {"tags", checkS3Tags}, {"self-copy", checkS3SelfCopy}, {"virtual.hosts", checkS3VirtualHosts},
		{"bench", checkS3LoadGenerator}, {"forms", checkS3Forms}, {"browser-form", checkS3BrowserForm}, {"checksum-copy", checkS3ChecksumCopyKeepsUpdates},
		{"outside-clients", checkS3OutsideClients}, {"haproxy", checkS3Balancer}, {"nginx", checkS3Balancer}, {"native", checkS3ObjectsAreUnlisted},
		{"repeated-part", checkS3RepeatedPart}, {"deleted-part", checkS3DeletedPart}, {"deleted-content", checkS3DeletedContent},
		{"taken-down-bucket", checkS3TakenDownBucket}, {"takedown-batch", checkS3TakedownBatch}, {"takedown-uploads", checkS3TakedownOfOpenUploads},
		{"takedown-updates", checkS3TakedownBesideUpdates},
		{"large-copy", checkS3LargeCopy}, {"cut", checkS3LinkCut}, {"takedown", checkS3Takedown}, {"diagnostics", checkS3Diagnostics},
	})
}

func newS3Fixture(c *harness.Cluster) *s3Fixture {
	base := s3Fixture{cluster: c, key: aws.Credentials{AccessKeyID: c.GetDescription().S3AccessKey, SecretAccessKey: c.GetDescription().S3SecretKey}}
	for site := range base.sites {
		base.urls[site] = c.Sites[site].Nodes[0].URL
		base.sites[site] = base.newClient(base.urls[site], &http.Client{Transport: &http.Transport{}})
	}
	return &base
}

// s3Subtest has a bucket of its name.
type s3Subtest struct {
	name  string
	check func(*testing.T, *s3Fixture)
}

func (f *s3Fixture) runSubtests(t *testing.T, subtests []s3Subtest) {
	for _, subtest := range subtests {
		t.Run(subtest.name, func(t *testing.T) {
			f := *f
			f.t, f.bucket = t, &subtest.name
			harness.WaitUntil(t, "the bucket is created", func() error {
				_, err := f.sites[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket})
				if strings.Contains(fmt.Sprint(err), "BucketAlreadyOwnedByYou") { // an earlier attempt has taken effect
					return nil
				}
				return err
			})
			subtest.check(t, &f)
		})
	}
}

func (f *s3Fixture) newClient(endpoint string, transport *http.Client) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "any-region", UsePathStyle: true, HTTPClient: transport, RetryMaxAttempts: 10,
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return f.key, nil }),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

func generateS3Content(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

// putText writes through site A.
func (f *s3Fixture) putText(key, text string) (etag string) {
	f.t.Helper()
	output, err := f.sites[0].PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: strings.NewReader(text)})
	require.NoError(f.t, err)
	return *output.ETag
}

// getText reads through site B.
func (f *s3Fixture) getText(key string) string {
	f.t.Helper()
	output, err := f.sites[1].GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err)
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	require.NoError(f.t, err)
	return string(content)
}

type s3Response struct {
	t      *testing.T
	status int
	header http.Header
	body   string
}

// requireResult takes the error's code, or the body of a success.
func (r s3Response) requireResult(status int, text string) s3Response {
	r.t.Helper()
	require.Equal(r.t, status, r.status, "%.300s", r.body)
	if status >= http.StatusBadRequest {
		require.Contains(r.t, r.body, "<Code>"+text+"</Code>")
	} else {
		require.True(r.t, text == r.body, "body is %.100q, expected %.100q", r.body, text)
	}
	return r
}

// newRequest takes a path below the bucket in site B, and headers as alternating names and values.
func (f *s3Fixture) newRequest(method, path, body string, headers ...string) *http.Request {
	if !strings.HasPrefix(path, "http") {
		path = f.urls[1] + "/" + *f.bucket + path
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, path, strings.NewReader(body))
	require.NoError(f.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return request
}

func (f *s3Fixture) signRequest(request *http.Request, signedAt time.Time) *http.Request {
	payloadHash := cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), "UNSIGNED-PAYLOAD")
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(f.t, signer.SignHTTP(f.t.Context(), f.key, request, payloadHash, "s3", "us-east-1", signedAt))
	return request
}

func (f *s3Fixture) sendOnce(request *http.Request) s3Response {
	f.t.Helper()
	request.Body, _ = request.GetBody()
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return s3Response{f.t, response.StatusCode, response.Header, string(body)}
}

// sendRequest repeats a request that gets 503.
func (f *s3Fixture) sendRequest(request *http.Request) (response s3Response) {
	f.t.Helper()
	harness.WaitUntil(f.t, "the request gets no 503", func() error {
		if response = f.sendOnce(request); response.status == http.StatusServiceUnavailable {
			return errors.New(response.body)
		}
		return nil
	})
	return response
}

func (f *s3Fixture) sendAnonymous(method, path, body string, headers ...string) s3Response {
	return f.sendRequest(f.newRequest(method, path, body, headers...))
}

func (f *s3Fixture) sendSigned(method, path, body string, headers ...string) s3Response {
	return f.sendRequest(f.signRequest(f.newRequest(method, path, body, headers...), time.Now()))
}
