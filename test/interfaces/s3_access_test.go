package interfaces

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"

	"github.com/mipic/haystore/test/harness"
)

// checkS3Refusals requires that no refused request changes the object.
func checkS3Refusals(t *testing.T, f *s3Fixture) {
	f.putText("key", "original")
	for _, name := range []string{
		"X-Amz-Server-Side-Encryption", "X-Amz-Server-Side-Encryption-Customer-Key", "X-Amz-Object-Lock-Mode", "X-Amz-Grant-Read",
		"X-Amz-Write-Offset-Bytes", "X-Amz-Checksum-Xxhash64", "X-Amz-Acl", "If-Unmodified-Since", "If-None-Match", "Content-Digest", "X-Amz-If-Match-Size",
	} {
		f.sendSigned("PUT", "/key", "refused", name, "1").requireResult(501, "NotImplemented")
		f.sendSigned("DELETE", "/key", "", name, "1").requireResult(501, "NotImplemented")
	}
	for _, path := range []string{"/key?retention", "/key?partNumber=1", "?versioning", "?replication", "?encryption"} {
		f.sendSigned("PUT", path, "refused").requireResult(501, "NotImplemented")
		f.sendSigned("DELETE", path, "").requireResult(501, "NotImplemented")
	}
	f.sendSigned("DELETE", "/key?acl", "").requireResult(501, "NotImplemented")
	f.sendSigned("DELETE", "/key", "", "X-Amz-Tagging", "a=b").requireResult(501, "NotImplemented")
	for _, body := range []string{"refused", ""} {
		f.sendSigned("PUT", "/key", body, "Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA==").requireResult(400, "BadDigest")
		f.sendSigned("PUT", "/key", body, "X-Amz-Checksum-Crc32", "AAAAAQ==").requireResult(400, "BadDigest")
		f.sendSigned("PUT", "/key", body, "X-Amz-Content-Sha256", strings.Repeat("0", 64)).requireResult(400, "XAmzContentSHA256Mismatch")
	}
	f.sendSigned("PUT", "/key", "refused", "X-Amz-Acl", "public-read-write").requireResult(501, "NotImplemented")
	f.sendSigned("PUT", "/key", "refused", "X-Amz-Meta-Long", strings.Repeat("m", 2048)).requireResult(400, "MetadataTooLarge")
	f.sendSigned("PUT", "/key", "refused", "X-Amz-Expected-Bucket-Owner", "other").requireResult(403, "AccessDenied")
	f.sendSigned("PUT", "/"+strings.Repeat("k", 1025), "").requireResult(400, "KeyTooLongError")
	for _, name := range []string{"v1", "metrics", "healthz", "status", "Upper", "a..b", "10.0.0.1"} {
		f.sendSigned("PUT", f.urls[0]+"/"+name, "").requireResult(400, "InvalidBucketName")
	}
	f.sendRequest(f.signRequest(f.newRequest("DELETE", "/key", ""), time.Now().Add(-time.Hour))).requireResult(403, "RequestTimeTooSkewed")
	misrouted := f.signRequest(f.newRequest("HEAD", f.cluster.Sites[0].Directory[0].URL+"/refusals/key", ""), time.Now())
	require.Equal(t, http.StatusServiceUnavailable, f.sendOnce(misrouted).status, "a listener without a gateway must not answer 404")
	f.key.SecretAccessKey += "x"
	f.sendSigned("DELETE", "/key", "").requireResult(403, "SignatureDoesNotMatch")
	f.key.AccessKeyID += "x"
	f.sendSigned("DELETE", "/key", "").requireResult(403, "InvalidAccessKeyId")
	require.Equal(t, "original", f.getText("key"))
}

func checkS3PresignedURLs(t *testing.T, f *s3Fixture) {
	presigner := s3.NewPresignClient(f.sites[0])
	put, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("a key")})
	require.NoError(t, err)
	get, err := presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("a key"), ResponseContentType: new("text/csv")})
	require.NoError(t, err)
	f.sendAnonymous("PUT", put.URL, "text").requireResult(200, "")
	f.sendAnonymous("PUT", put.URL, "", "X-Amz-Copy-Source", "presigned/other").requireResult(403, "AccessDenied")
	f.sendAnonymous("DELETE", get.URL, "").requireResult(403, "SignatureDoesNotMatch")
	f.sendAnonymous("GET", strings.Replace(get.URL, "a%20key", "other", 1), "").requireResult(403, "SignatureDoesNotMatch")
	require.Equal(t, "text/csv", f.sendAnonymous("GET", get.URL, "").requireResult(200, "text").header.Get("Content-Type"))
	expired, _, err := v4.NewSigner().PresignHTTP(t.Context(), f.key, f.newRequest("GET", "/key?X-Amz-Expires=60", ""), "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now().Add(-10*time.Minute))
	require.NoError(t, err)
	require.Contains(t, f.sendAnonymous("GET", expired, "").requireResult(403, "AccessDenied").body, "expired")
}

func (f *s3Fixture) publishPrefix(prefix string) {
	const policy = `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::%s/%s*"}}`
	f.sendSigned("PUT", "?policy", fmt.Sprintf(policy, *f.bucket, prefix)).requireResult(204, "")
}

func checkS3PublicReads(t *testing.T, f *s3Fixture) {
	f.putText("shared/key", "shared")
	f.putText("private", "private")
	f.sendAnonymous("GET", "/shared/key", "").requireResult(403, "AccessDenied")
	f.publishPrefix("shared/")
	require.Equal(t, "must-revalidate, max-age=10", f.sendAnonymous("GET", "/shared/key", "").requireResult(200, "shared").header.Get("Cache-Control"))
	// A copy in parts takes its headers from HeadObject.
	signedDefault := f.sendSigned("HEAD", "/shared/key", "").header.Get("Cache-Control")
	require.Contains(t, signedDefault, "private, no-cache")
	for sent, expected := range map[string]string{signedDefault: "", "private, no-cache": "private, no-cache, "} {
		f.sendSigned("PUT", "/shared/copy", "shared", "Cache-Control", sent).requireResult(200, "")
		require.Equal(t, expected+"must-revalidate, max-age=10", f.sendAnonymous("GET", "/shared/copy", "").header.Get("Cache-Control"))
	}
	const yearLifetime = "public, max-age=31536000"
	f.sendSigned("PUT", "/shared/cached", "text", "Cache-Control", yearLifetime).requireResult(200, "")
	presigned, err := s3.NewPresignClient(f.sites[1]).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("shared/cached")})
	require.NoError(t, err)
	for _, path := range []string{"/shared/cached", presigned.URL} {
		require.Equal(t, "public, must-revalidate, max-age=10", f.sendAnonymous("GET", path, "").requireResult(200, "text").header.Get("Cache-Control"))
	}
	require.Equal(t, yearLifetime, f.sendSigned("HEAD", "/shared/cached", "").header.Get("Cache-Control"))
	f.sendAnonymous("GET", "/shared/absent", "").requireResult(404, "NoSuchKey")
	for _, path := range []string{"/private", "/absent", "", "?list-type=2", "?policy", "/shared/key?acl"} {
		f.sendAnonymous("GET", path, "").requireResult(403, "AccessDenied")
	}
	f.sendSigned("DELETE", "?policy", "").requireResult(204, "")
	f.sendAnonymous("GET", "/shared/key", "").requireResult(403, "AccessDenied")

	f.sendSigned("PUT", "?acl", "", "X-Amz-Acl", "public-read").requireResult(200, "")
	f.sendAnonymous("PUT", "/private", "refused").requireResult(403, "AccessDenied")
	f.sendAnonymous("DELETE", "/private", "").requireResult(403, "AccessDenied")
	f.sendSigned("PUT", "/own-acl", "private", "X-Amz-Acl", "private").requireResult(200, "")
	f.sendAnonymous("GET", "/own-acl", "").requireResult(403, "AccessDenied")
	f.sendAnonymous("GET", "/private", "").requireResult(200, "private")
	require.Contains(t, f.sendAnonymous("GET", "", "").body, "<Key>private</Key>")
	f.sendSigned("PUT", "", "").requireResult(409, "BucketAlreadyOwnedByYou")
	require.Contains(t, f.sendAnonymous("GET", f.urls[0]+"/no-bucket/v1/objects/id", "").body, "unknown_path")
}

func checkS3CORS(t *testing.T, f *s3Fixture) {
	const origin = "https://app.example"
	sendPreflight := func(origin, headers string) s3Response {
		return f.sendAnonymous("OPTIONS", "/key?X-Amz-Algorithm=x", "", "Origin", origin, "Access-Control-Request-Method", "PUT", "Access-Control-Request-Headers", headers)
	}
	sendPreflight(origin, "").requireResult(403, "AccessForbidden")
	f.sendSigned("PUT", "?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example</AllowedOrigin><AllowedMethod>PUT</AllowedMethod>"+
		"<AllowedHeader>Content-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader></CORSRule></CORSConfiguration>").requireResult(200, "")
	require.Equal(t, origin, sendPreflight(origin, "content-type, content-md5").requireResult(200, "").header.Get("Access-Control-Allow-Origin"))
	sendPreflight(origin, "range").requireResult(403, "AccessForbidden")
	sendPreflight(origin+".test", "").requireResult(403, "AccessForbidden")
	require.Equal(t, "ETag", f.sendSigned("PUT", "/key", "text", "Origin", origin).header.Get("Access-Control-Expose-Headers"))
	require.Empty(t, f.sendSigned("GET", "/key", "", "Origin", origin).header.Get("Access-Control-Allow-Origin"))
}

// addScopedTokens gives site B all limited keys at once, since a reload of the token file takes seconds.
func addScopedTokens(t *testing.T, c *harness.Cluster) (tokenByScopes map[string]string) {
	path := filepath.Join(c.Directory, "secrets/site-b/node/tokens")
	content, tokenByScopes := harness.ReadFileContent(t, path), map[string]string{}
	for _, scopes := range []string{"upload", "upload,sign", "upload,delete", "read,upload", "read,upload,delete"} {
		tokenByScopes[scopes] = auth.GenerateToken()
		content = fmt.Appendf(content, "%s scopes=%s\n", tokenByScopes[scopes], scopes)
	}
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	return tokenByScopes
}

// limitScopes returns a copy of f whose signed requests to site B use a key of addScopedTokens.
func (f s3Fixture) limitScopes(scopes string) *s3Fixture {
	t, token := f.t, f.tokenByScopes[scopes]
	f.key = aws.Credentials{AccessKeyID: fmt.Sprintf("%x", sha256.Sum256([]byte(token)))[:20], SecretAccessKey: token}
	harness.WaitUntil(t, "the gateway has loaded the token", func() error {
		if response := f.sendSigned("GET", "?location", ""); response.status != http.StatusOK {
			return errors.New(response.body)
		}
		return nil
	})
	return &f
}

func checkS3Scopes(t *testing.T, f *s3Fixture) {
	f = f.limitScopes("upload")
	for range 2 { // the repeat of a request whose response was lost
		f.sendSigned("PUT", "/key", "original").requireResult(200, "")
	}
	f.sendSigned("PUT", "/key", "replaced").requireResult(403, "AccessDenied")
	f.sendSigned("PUT", "/key", "original", "X-Amz-Meta-Owner", "other").requireResult(403, "AccessDenied")
	f.sendSigned("PUT", "/key", "original", "X-Amz-Tagging", "owner=other").requireResult(403, "AccessDenied")
	f.sendSigned("PUT", "/key", "original", "If-None-Match", "*").requireResult(412, "PreconditionFailed")
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		f.sendSigned(method, "/key", "").requireResult(403, "AccessDenied")
		f.sendSigned(method, "", "").requireResult(403, "AccessDenied")
	}
	require.Equal(t, "original", f.getText("key"))
}
