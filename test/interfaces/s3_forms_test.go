package interfaces

import (
	"crypto/sha256"
	"fmt"
	"html/template"
	"maps"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// signForm returns the fields of a form for any key below "in/". Its policy has conditions, and permits exactly fields.
func (f *s3Fixture) signForm(lifetime time.Duration, fields map[string]string, conditions ...any) map[string]string {
	conditions = append(conditions, []any{"starts-with", "$key", "in/"})
	for name, value := range fields {
		conditions = append(conditions, map[string]string{name: value})
	}
	form, err := s3.NewPresignClient(f.newClient(f.urls[1], http.DefaultClient)).PresignPostObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("in/${filename}")},
		func(options *s3.PresignPostOptions) { options.Expires, options.Conditions = lifetime, conditions })
	require.NoError(f.t, err)
	maps.Copy(form.Values, fields)
	return form.Values
}

func (f *s3Fixture) encodeForm(fields map[string]string, content string) (body, contentType string) {
	var encoded strings.Builder
	writer := multipart.NewWriter(&encoded)
	for name, value := range fields {
		require.NoError(f.t, writer.WriteField(name, value))
	}
	_, err := writer.CreateFormFile("file", `C:\photos\a b.jpg`)
	require.NoError(f.t, err)
	encoded.WriteString(content)
	require.NoError(f.t, writer.WriteField("submit", "Upload"))
	require.NoError(f.t, writer.Close())
	return encoded.String(), writer.FormDataContentType()
}

func (f *s3Fixture) postForm(fields map[string]string, content string, headers ...string) s3Response {
	body, contentType := f.encodeForm(fields, content)
	return f.sendAnonymous("POST", "", body, append(headers, "Content-Type", contentType)...)
}

func checkS3Forms(t *testing.T, f *s3Fixture) {
	const key = "in/a%20b.jpg"
	fields := f.signForm(time.Hour, map[string]string{"x-amz-meta-name": "7", "tagging": formatTagging("a", "b"), "success_action_status": "201"},
		[]any{"content-length-range", 2, 8}, []string{"starts-with", "$Content-Type", "image/"})
	fields["Content-Type"] = "image/jpeg"
	created := f.postForm(fields, "original", "X-Amz-Acl", "public-read", "X-Amz-Meta-Unsigned", "1", "Content-Encoding", "gzip")
	require.Equal(t, 201, created.status, created.body)
	require.Contains(t, created.body, "<Location>"+f.urls[1]+"/forms/"+key+"</Location>")
	f.requirePublic(key, false)
	header := f.sendSigned("HEAD", "/"+key, "").header
	for name, expected := range map[string]string{"Content-Type": "image/jpeg", "X-Amz-Meta-Name": "7", "X-Amz-Tagging-Count": "1", "X-Amz-Meta-Unsigned": "", "Content-Encoding": ""} {
		require.Equal(t, expected, header.Get(name), name)
	}

	for _, refused := range []struct {
		name, value string
		status      int
		code        string
	}{
		{"acl", "public-read", 403, "AccessDenied"}, {"key", "out/key", 403, "AccessDenied"}, {"bucket", "keys", 403, "AccessDenied"},
		{"x-amz-meta-name", "8", 403, "AccessDenied"}, {"Content-Type", "image/png, text/html", 403, "AccessDenied"},
		{"policy", "e30=", 403, "SignatureDoesNotMatch"}, {"X-Amz-Signature", "", 400, "InvalidArgument"}, {"KEY", "in/repeated", 400, "InvalidArgument"},
		{"x-amz-checksum-crc32", "AAAAAQ==", 400, "BadDigest"}, {"x-ignore-large", strings.Repeat("x", 30<<10), 400, "MaxPostPreDataLengthExceededError"},
	} {
		changed := maps.Clone(fields)
		changed[refused.name] = refused.value
		f.postForm(changed, "refused").requireResult(refused.status, refused.code)
	}
	f.postForm(fields, "too large").requireResult(400, "EntityTooLarge")
	f.postForm(fields, "1").requireResult(400, "EntityTooSmall")
	body, contentType := f.encodeForm(fields, "refused")
	f.sendAnonymous("POST", "", body[:strings.Index(body, "refused")+3], "Content-Type", contentType).requireResult(400, "MalformedPOSTRequest")
	f.sendAnonymous("POST", f.urls[1]+"/keys", body, "Content-Type", contentType).requireResult(403, "AccessDenied")
	f.postForm(map[string]string{"key": "in/a b.jpg"}, "refused").requireResult(403, "AccessDenied")
	require.Contains(t, f.postForm(f.signForm(-time.Hour, nil), "refused").requireResult(403, "AccessDenied").body, "expired")
	f.postForm(f.signForm(time.Hour, map[string]string{"x-amz-server-side-encryption": "AES256"}), "refused").requireResult(501, "NotImplemented")
	originalHash := map[string]string{"x-amz-content-sha256": fmt.Sprintf("%x", sha256.Sum256([]byte("original")))}
	f.postForm(f.signForm(time.Hour, originalHash), "original").requireResult(204, "")
	f.postForm(f.signForm(time.Hour, originalHash), "refused").requireResult(400, "XAmzContentSHA256Mismatch")
	f.postForm(f.signForm(time.Hour, map[string]string{"x-amz-trailer": "x-amz-checksum-crc32"}), "refused").requireResult(400, "InvalidRequest")
	f.postForm(f.signForm(time.Hour, map[string]string{"x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}), "refused").requireResult(400, "InvalidArgument")
	f.postForm(f.limitScopes("upload,delete").signForm(time.Hour, nil), "refused").requireResult(403, "AccessDenied")
	uploader := f.limitScopes("upload,sign")
	f.postForm(uploader.signForm(time.Hour, nil), "refused").requireResult(403, "AccessDenied")
	require.Equal(t, "original", f.getText("in/a b.jpg"))

	f.sendSigned("DELETE", "/"+key, "").requireResult(204, "")
	f.postForm(uploader.signForm(time.Hour, map[string]string{"acl": "public-read"}), "refused").requireResult(403, "AccessDenied")
	f.postForm(uploader.signForm(time.Hour, nil), "new").requireResult(204, "")
}

var formPage = template.Must(template.New("form").Parse(`<!doctype html><meta charset="utf-8">
<form method="post" enctype="multipart/form-data" action="{{.Action}}">
{{range $name, $value := .Fields}}<input type="hidden" name="{{$name}}" value="{{$value}}">{{end}}
<input type="file" name="file"><input type="submit" name="send" value="Upload">
</form>
<script>
const selection = new DataTransfer();
selection.items.add(new File(["photo\r\n--".repeat(300000)], "caf\u00e9.jpg"));
document.forms[0].file.files = selection.files;
document.forms[0].send.click();
</script>`))

// checkS3BrowserForm submits an HTML form on another origin, and follows its redirect.
func checkS3BrowserForm(t *testing.T, f *s3Fixture) {
	results, mux := make(chan url.Values, 1), http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	fields := f.signForm(time.Hour, map[string]string{"acl": "public-read", "success_action_redirect": server.URL + "/done?user=7"})
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		_ = formPage.Execute(w, map[string]any{"Action": fmt.Sprint(f.urls[0], "/", *f.bucket), "Fields": fields})
	})
	mux.HandleFunc("GET /done", func(_ http.ResponseWriter, r *http.Request) { results <- r.URL.Query() })
	f.putText("first", "opens a volume, since the browser repeats no request")
	startChromium(t, server.URL)
	select {
	case result := <-results:
		read := f.sendAnonymous("GET", "/in/caf%C3%A9.jpg", "").requireResult(200, strings.Repeat("photo\r\n--", 300000))
		require.Equal(t, url.Values{"user": {"7"}, "bucket": {*f.bucket}, "key": {"in/caf\u00e9.jpg"}, "etag": {read.header.Get("ETag")}}, result)
	case <-time.After(harness.ConvergenceTimeout):
		t.Fatalf("the browser was not redirected within %s", harness.ConvergenceTimeout)
	}
}
