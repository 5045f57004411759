package interfaces

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/test/harness"
)

// migrationFixture has a bucket, and its source in another cluster behind a proxy that injects faults.
type migrationFixture struct {
	*s3Fixture
	source                    *s3Fixture
	shell                     harness.Shell
	endpoint, credentialsPath string
	// fault, unless nil, serves the requests to the source instead of forward.
	fault        atomic.Pointer[http.HandlerFunc]
	forward      http.Handler
	requestCount atomic.Int64
}

func newBucketFixture(t *testing.T, c *harness.Cluster, bucket string) *s3Fixture {
	f := newS3Fixture(c)
	f.t, f.bucket = t, &bucket
	f.sendSigned("PUT", "", "").requireResult(200, "")
	return f
}

func writeCredentialsFile(t testing.TB, key aws.Credentials) string {
	path := filepath.Join(t.TempDir(), "credentials")
	content := fmt.Sprintf("[other]\naws_access_key_id = wrong\n\n[default]\naws_access_key_id = %s\naws_secret_access_key=%s\n", key.AccessKeyID, key.SecretAccessKey)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func newMigrationFixture(t *testing.T, target, source *harness.Cluster, bucket string) *migrationFixture {
	f := &migrationFixture{s3Fixture: newBucketFixture(t, target, bucket), source: newBucketFixture(t, source, "old-"+bucket), shell: target.GetShell()}
	sourceURL, err := url.Parse(f.source.urls[0])
	require.NoError(t, err)
	f.forward = &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = sourceURL.Scheme, sourceURL.Host },
		Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 256},
		ErrorLog:  slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // killed gateways cancel their requests
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.requestCount.Add(1); r.Method != http.MethodGet {
			t.Errorf("the source got %s %s", r.Method, r.URL)
		} else if fault := f.fault.Load(); fault != nil {
			(*fault)(w, r)
		} else {
			f.forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { proxy.CloseClientConnections(); proxy.Close() })
	f.shell.T, f.endpoint, f.credentialsPath = t, proxy.URL, writeCredentialsFile(t, f.source.key)
	return f
}

func (f *migrationFixture) setFault(fault http.HandlerFunc) {
	if fault == nil {
		f.fault.Store(nil)
	} else {
		f.fault.Store(&fault)
	}
}

// editContent is a fault that passes the body of each successful read through edit, and keeps Content-Length.
func (f *migrationFixture) editContent(edit func(body []byte) []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		recorder := httptest.NewRecorder()
		f.forward.ServeHTTP(recorder, r)
		maps.Copy(w.Header(), recorder.Header())
		body := recorder.Body.Bytes()
		if w.WriteHeader(recorder.Code); recorder.Code < http.StatusMultipleChoices && !r.URL.Query().Has("list-type") {
			body = edit(body)
		}
		_, _ = w.Write(body)
	}
}

// answerError is a fault whose message repeats the request's signature and access key.
func answerError(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, r.Header.Get("Authorization"))
	}
}

func (f *migrationFixture) listSetArguments() []string {
	return []string{"admin", "source", "set", *f.bucket, "--endpoint", f.endpoint, "--source-bucket", *f.source.bucket, "--credentials-file", f.credentialsPath}
}

// runCommand repeats a command that may meet a busy or restarting cluster.
func (f *migrationFixture) runCommand(arguments ...string) (output string) {
	f.t.Helper()
	harness.WaitUntil(f.t, "the command succeeds", func() (err error) {
		output, err = f.shell.TryCommand(arguments...)
		return err
	})
	return output
}

func (f *migrationFixture) setSource(flags ...string) {
	f.runCommand(append(f.listSetArguments(), flags...)...)
}

func (f *migrationFixture) getStatus() (status protocol.SourceStatus) {
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand("admin", "source", "status", *f.bucket, "--json")), &status))
	return status
}

// finishMigration also makes the source fail from then on.
func (f *migrationFixture) finishMigration() {
	require.Contains(f.t, f.runCommand("admin", "source", "copy", *f.bucket, "--wait"), protocol.SourceVerified)
	f.runCommand("admin", "source", "clear", *f.bucket)
	f.setFault(answerError(500, "InternalError"))
}

// putKeys stores each key with its name as the content.
func (f *s3Fixture) putKeys(keys ...string) {
	var uploads errgroup.Group
	uploads.SetLimit(64)
	for _, key := range keys {
		uploads.Go(func() error {
			_, err := f.sites[0].PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: strings.NewReader(key)})
			return err
		})
	}
	require.NoError(f.t, uploads.Wait())
}

// listEntries returns the keys with their ETags, sizes and times, and the common prefixes.
func (f *s3Fixture) listEntries(prefix, delimiter string, pageSize int32) map[string]string {
	entries := map[string]string{}
	for pages := s3.NewListObjectsV2Paginator(f.sites[1], &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.t.Context())
		require.NoError(f.t, err)
		count := len(entries)
		for _, object := range page.Contents {
			entries[*object.Key] = fmt.Sprint(*object.ETag, *object.Size, object.LastModified, object.StorageClass)
		}
		for _, common := range page.CommonPrefixes {
			entries[*common.Prefix] = "prefix"
		}
		require.Len(f.t, entries, count+int(*page.KeyCount), "an entry is repeated")
	}
	return entries
}

// describeObject returns the content and the metadata that a migration keeps.
func (f *s3Fixture) describeObject(key string) string {
	output, err := f.sites[1].GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err, key)
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	require.NoError(f.t, err, key)
	metadata, err := json.Marshal([]any{
		output.ETag, output.LastModified, output.Metadata, output.ContentType, output.ContentEncoding, output.CacheControl, output.ExpiresString,
		output.StorageClass, output.TagCount, output.ChecksumCRC32,
	})
	require.NoError(f.t, err)
	return string(metadata) + string(content)
}
