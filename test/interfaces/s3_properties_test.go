package interfaces

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func formatTagging(key, value string) string {
	return fmt.Sprintf("<Tagging><TagSet><Tag><Key>%s</Key><Value>%s</Value></Tag></TagSet></Tagging>", key, value)
}

// putParts completes a multipart upload of one part, which input describes.
func (f *s3Fixture) putParts(input s3.CreateMultipartUploadInput, text string) {
	input.Bucket = f.bucket
	upload, err := f.sites[0].CreateMultipartUpload(f.t.Context(), &input)
	require.NoError(f.t, err)
	path := "/" + *input.Key + "?uploadId=" + *upload.UploadId
	etag := f.sendSigned("PUT", path+"&partNumber=1", text).requireResult(200, "").header.Get("ETag")
	require.Equal(f.t, 200, f.sendSigned("POST", path, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>").status)
}

func (f *s3Fixture) copyKey(source, destination string, headers ...string) s3Response {
	return f.sendSigned("PUT", "/"+destination, "", append(headers, "X-Amz-Copy-Source", *f.bucket+"/"+source)...)
}

func (f *s3Fixture) requirePublic(key string, isPublic bool) {
	f.t.Helper()
	require.Equal(f.t, map[bool]int{true: 200, false: 403}[isPublic], f.sendAnonymous("GET", "/"+key, "").status, key)
}

func checkS3ObjectACLs(t *testing.T, f *s3Fixture) {
	f.sendSigned("PUT", "/key", "text", "X-Amz-Acl", "public-read").requireResult(200, "")
	f.putParts(s3.CreateMultipartUploadInput{Key: new("parts"), ACL: types.ObjectCannedACLPublicRead}, "text")
	require.Equal(t, 200, f.copyKey("key", "copy").status)
	for key, isPublic := range map[string]bool{"key": true, "parts": true, "copy": false, "absent": false, "": false, "key?acl": false, "key?tagging": false} {
		f.requirePublic(key, isPublic)
	}
	grants := f.sendSigned("GET", "/key?acl", "").body
	f.sendSigned("PUT", "/copy?acl", grants).requireResult(200, "")
	f.sendSigned("PUT", "/copy?acl", strings.Replace(grants, ">READ<", ">WRITE<", 1)).requireResult(501, "NotImplemented")
	f.sendSigned("PUT", "/absent?acl", grants).requireResult(404, "NoSuchKey")
	f.requirePublic("copy", true)
	f.putText("copy", "overwritten")
	f.requirePublic("copy", false)
	f.sendSigned("PUT", "/parts?acl", "", "X-Amz-Acl", "private").requireResult(200, "")
	f.requirePublic("parts", false)
	f.sendAnonymous("PUT", f.presignWithQuery("PUT", "", time.Now()), "unsigned", "X-Amz-Acl", "public-read").requireResult(403, "AccessDenied")

	const block = "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls><IgnorePublicAcls>true</IgnorePublicAcls></PublicAccessBlockConfiguration>"
	upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("open"), ACL: "public-read"})
	require.NoError(t, err)
	partETag := f.sendSigned("PUT", "/open?partNumber=1&uploadId="+*upload.UploadId, "text").header.Get("ETag")
	f.sendSigned("PUT", "?publicAccessBlock", block).requireResult(200, "")
	f.sendSigned("POST", "/open?uploadId="+*upload.UploadId,
		"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+partETag+"</ETag></Part></CompleteMultipartUpload>").requireResult(403, "AccessDenied")
	f.requirePublic("key", false)
	for _, path := range []string{"/new", "/copy?acl", "?acl"} {
		f.sendSigned("PUT", path, "", "X-Amz-Acl", "public-read").requireResult(403, "AccessDenied")
	}
	f.sendSigned("DELETE", "?publicAccessBlock", "").requireResult(204, "")
	f.sendAnonymous("GET", "/key", "").requireResult(200, "text")

	limited := f.limitScopes("read,upload,delete")
	for _, path := range []string{"/new", "/copy?acl"} {
		limited.sendSigned("PUT", path, "", "X-Amz-Acl", "public-read").requireResult(403, "AccessDenied")
	}
	limited.sendSigned("POST", "/new?uploads", "", "X-Amz-Acl", "public-read").requireResult(403, "AccessDenied")
	limited.copyKey("copy", "copy", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Acl", "public-read").requireResult(403, "AccessDenied")
	// Where the bucket publishes the key anyway, such a request succeeds, and sets no ACL.
	f.sendSigned("PUT", "?acl", "", "X-Amz-Acl", "public-read").requireResult(200, "")
	limited.sendSigned("PUT", "/new", "text", "X-Amz-Acl", "public-read").requireResult(200, "")
	require.Equal(t, 200, limited.copyKey("parts", "parts", "X-Amz-Metadata-Directive", "REPLACE").status)
	limited.copyKey("parts", "parts", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Acl", "public-read").requireResult(403, "AccessDenied")
	limited.copyKey("parts", "parts", "X-Amz-Checksum-Algorithm", "SHA1", "X-Amz-Acl", "public-read").requireResult(403, "AccessDenied")
	f.requirePublic("new", true)
	f.requirePublic("parts", false)
	f.sendSigned("PUT", "?acl", "", "X-Amz-Acl", "private").requireResult(200, "")
	f.requirePublic("new", false)
}

func checkS3Tags(t *testing.T, f *s3Fixture) {
	requireTags := func(key string, expected url.Values) {
		t.Helper()
		output, err := f.sites[0].GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: &key})
		require.NoError(t, err)
		tags := url.Values{}
		for _, tag := range output.TagSet {
			tags.Add(*tag.Key, *tag.Value)
		}
		require.Equal(t, expected, tags, key)
	}
	tags := url.Values{"kind": {"<story> & caf\u00e9"}, "empty": {""}}
	f.sendSigned("PUT", "/key", "text", "X-Amz-Tagging", tags.Encode(), "X-Amz-Acl", "public-read").requireResult(200, "")
	f.putParts(s3.CreateMultipartUploadInput{Key: new("parts"), Tagging: new(tags.Encode())}, "text")
	f.copyKey("key", "copy")
	f.copyKey("key", "replaced", "X-Amz-Tagging-Directive", "REPLACE", "X-Amz-Tagging", "a=b")
	for _, key := range []string{"key", "parts", "copy"} {
		requireTags(key, tags)
	}
	requireTags("replaced", url.Values{"a": {"b"}})
	before := f.sendSigned("HEAD", "/key", "").header
	require.Equal(t, "2", before.Get("X-Amz-Tagging-Count"))
	require.Empty(t, f.sendAnonymous("HEAD", "/key", "").header.Get("X-Amz-Tagging-Count"))

	for _, refused := range []string{"a=1&a=2", "=1", "a=%00", "a=%ff", "a=" + strings.Repeat("v", 257), "a&b&c&d&e&f&g&h&i&j&k"} {
		f.sendSigned("PUT", "/key", "refused", "X-Amz-Tagging", refused).requireResult(400, "InvalidTag")
	}
	f.sendSigned("PUT", "/key?tagging", "<Tagging/>").requireResult(400, "MalformedXML")
	f.sendSigned("PUT", "/absent?tagging", formatTagging("a", "b")).requireResult(404, "NoSuchKey")
	f.limitScopes("read,upload").sendSigned("PUT", "/key?tagging", formatTagging("a", "b")).requireResult(403, "AccessDenied")
	f.sendSigned("PUT", "/key?tagging", formatTagging("new", "1")).requireResult(200, "")
	requireTags("key", url.Values{"new": {"1"}})
	f.sendSigned("DELETE", "/key?tagging", "").requireResult(204, "")
	requireTags("key", url.Values{})
	require.Equal(t, before.Get("Last-Modified"), f.sendAnonymous("GET", "/key", "").requireResult(200, "text").header.Get("Last-Modified"))
}

func checkS3SelfCopy(t *testing.T, f *s3Fixture) {
	f.putParts(s3.CreateMultipartUploadInput{Key: new("key"), Metadata: map[string]string{"old": "1"}, Tagging: new("a=b"), ACL: types.ObjectCannedACLPublicRead}, "text")
	etag := f.sendSigned("HEAD", "/key", "").header.Get("ETag")
	require.Equal(t, 200, f.copyKey("key", "key", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-New", "2", "X-Amz-Storage-Class", "STANDARD_IA").status)
	header := f.sendSigned("GET", "/key", "").requireResult(200, "text").header
	// A copy of the bytes would have the ETag of a single PUT.
	for name, expected := range map[string]string{"ETag": etag, "X-Amz-Meta-Old": "", "X-Amz-Meta-New": "2", "X-Amz-Storage-Class": "STANDARD_IA", "X-Amz-Tagging-Count": "1"} {
		require.Equal(t, expected, header.Get(name), name)
	}
	f.requirePublic("key", false)
	require.Contains(t, f.sendSigned("GET", "", "").body, "<StorageClass>STANDARD_IA<")
	f.copyKey("key", "key", "X-Amz-Storage-Class", "COLD").requireResult(400, "InvalidStorageClass")
	for _, name := range []string{"If-Match", "X-Amz-Copy-Source-If-Match"} {
		f.copyKey("key", "key", "X-Amz-Storage-Class", "STANDARD", name, `"other"`).requireResult(412, "PreconditionFailed")
	}
	f.limitScopes("read,upload").copyKey("key", "key", "X-Amz-Storage-Class", "STANDARD").requireResult(403, "AccessDenied")

	// Updates of different properties from both sites all take effect.
	var updates errgroup.Group
	updates.Go(func() error {
		_, err := f.sites[0].PutObjectAcl(t.Context(), &s3.PutObjectAclInput{Bucket: f.bucket, Key: new("key"), ACL: types.ObjectCannedACLPublicRead})
		return err
	})
	f.sendSigned("DELETE", "/key?tagging", "").requireResult(204, "")
	require.NoError(t, updates.Wait())
	f.requirePublic("key", true)
	require.Empty(t, f.sendSigned("HEAD", "/key", "").header.Get("X-Amz-Tagging-Count"))

	require.Contains(t, f.copyKey("key", "key", "X-Amz-Checksum-Algorithm", "SHA1").body, ">Ny6gjKsz5xwCxlHbyDpHTTLGduo=</ChecksumSHA1>")
}

// checkS3ChecksumCopyKeepsUpdates races updates of a row with a self-copy that copies the bytes. Either order keeps them.
func checkS3ChecksumCopyKeepsUpdates(t *testing.T, f *s3Fixture) {
	f.sendSigned("PUT", "?acl", "", "X-Amz-Acl", "public-read").requireResult(200, "")
	for _, directive := range []types.MetadataDirective{types.MetadataDirectiveCopy, types.MetadataDirectiveReplace} {
		key := string(directive)
		f.sendSigned("PUT", "/"+key, string(generateS3Content(4<<20))).requireResult(200, "")
		var copying errgroup.Group
		copying.Go(func() error {
			_, err := f.sites[1].CopyObject(t.Context(), &s3.CopyObjectInput{
				Bucket: f.bucket, Key: &key, CopySource: new(*f.bucket + "/" + key), MetadataDirective: directive, ChecksumAlgorithm: types.ChecksumAlgorithmSha1,
			})
			return err
		})
		f.sendSigned("PUT", "/"+key+"?acl", "", "X-Amz-Acl", "private").requireResult(200, "")
		f.sendSigned("PUT", "/"+key+"?tagging", formatTagging("new", "1")).requireResult(200, "")
		require.NoError(t, copying.Wait())
		f.requirePublic(key, false)
		header := f.sendSigned("HEAD", "/"+key, "", "X-Amz-Checksum-Mode", "ENABLED").header
		require.Equal(t, "1", header.Get("X-Amz-Tagging-Count"), key)
		require.NotEmpty(t, header.Get("X-Amz-Checksum-Sha1"), key)
	}
}

func checkS3VirtualHosts(t *testing.T, f *s3Fixture) {
	send := func(isSigned bool, method, host, path, body string, headers ...string) s3Response {
		request := f.newRequest(method, f.urls[1]+path, body, headers...)
		if request.Host = host; isSigned {
			f.signRequest(request, time.Now())
		}
		return f.sendRequest(request)
	}
	host := *f.bucket + "." + s3Domain + ":443"
	for _, path := range []string{"/a/b", "/metrics", "/healthz", "/v1/objects/key"} {
		send(true, "PUT", host, path, "text", "X-Amz-Acl", "public-read").requireResult(200, "")
		send(false, "GET", strings.ToUpper(host), path, "").requireResult(200, "text")
		send(false, "GET", s3Domain, "/"+*f.bucket+path, "").requireResult(200, "text")
		send(false, "GET", "absent."+s3Domain, path, "").requireResult(404, "NoSuchBucket")
	}
	require.Contains(t, send(true, "GET", host, "/?list-type=2", "").body, "<Key>metrics</Key>")
	send(false, "GET", "a_b."+s3Domain, "/", "").requireResult(400, "InvalidBucketName")
}
