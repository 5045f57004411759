package interfaces

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
)

func checkS3Keys(t *testing.T, f *s3Fixture) {
	keys := []string{"a/c", "a//c", "x/../a/c", "/a/c", "a/c/", "../healthz", "a b", "a+b", "a%20b", "?&=#;<>'\"", "caf\u00e9", "line\r\nbreak", "http://host/a", strings.Repeat("k", 1024)}
	var listed []types.ObjectIdentifier
	for _, key := range keys {
		require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte(key))), f.putText(key, key))
	}
	page, err := f.sites[1].ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket})
	require.NoError(t, err)
	require.Len(t, page.Contents, len(keys))
	for index, key := range slices.Sorted(slices.Values(keys)) {
		require.Equal(t, key, f.getText(key))
		require.Equal(t, key, *page.Contents[index].Key)
		listed = append(listed, types.ObjectIdentifier{Key: &key})
	}
	f.sendSigned("DELETE", "", "").requireResult(409, "BucketNotEmpty")
	deleted, err := f.sites[0].DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: listed}})
	require.NoError(t, err)
	require.Len(t, deleted.Deleted, len(keys))
	f.sendSigned("GET", "/a/c", "").requireResult(404, "NoSuchKey")
	f.sendSigned("DELETE", "", "").requireResult(204, "")
	f.sendSigned("PUT", "/a/c", "text").requireResult(404, "NoSuchBucket")
}

func checkS3Headers(t *testing.T, f *s3Fixture) {
	stored := []string{"Content-Type", "text/x-custom", "Content-Encoding", "br", "Cache-Control", "max-age=5", "Content-Disposition", "attachment", "X-Amz-Meta-Title", "two  spaces"}
	f.sendSigned("PUT", "/original", "0123456789", stored...).requireResult(200, "")
	require.Contains(t, f.sendSigned("PUT", "/copy", "", "X-Amz-Copy-Source", "headers/original").body, "<CopyObjectResult")
	f.sendSigned("DELETE", "/original", "").requireResult(204, "")
	header := f.sendSigned("HEAD", "/copy", "").requireResult(200, "").header
	for pair := range slices.Chunk(append(stored, "Content-Length", "10"), 2) {
		require.Equal(t, pair[1:], header.Values(pair[0]))
	}
	require.Equal(t, "bytes 7-9/10", f.sendSigned("GET", "/copy", "", "Range", "bytes=-3").requireResult(206, "789").header.Get("Content-Range"))
	f.sendSigned("GET", "/copy", "", "Range", "bytes=10-").requireResult(416, "InvalidRange")
	f.sendSigned("GET", "/copy?v=2", "", "Range", "bytes=5-", "If-Range", `"other"`).requireResult(200, "0123456789")
	f.sendSigned("GET", "/copy?response-expires=a%0D%0Ab", "").requireResult(400, "InvalidArgument")
	f.putText("copy", "")
	require.Empty(t, f.sendSigned("GET", "/copy", "").requireResult(200, "").header.Get("X-Amz-Meta-Title"))
}

func checkS3Conditions(t *testing.T, f *s3Fixture) {
	etag := f.putText("key", "first")
	modified := f.sendSigned("GET", "/key", "", "If-None-Match", etag).requireResult(304, "").header.Get("Last-Modified")
	f.sendSigned("GET", "/key", "", "If-Modified-Since", modified).requireResult(304, "")
	f.sendSigned("GET", "/key", "", "If-Unmodified-Since", "Sat, 29 Oct 1994 19:43:31 GMT").requireResult(412, "PreconditionFailed")
	f.sendSigned("PUT", "/key", "refused", "If-None-Match", "*").requireResult(412, "PreconditionFailed")
	f.sendSigned("PUT", "/absent", "refused", "If-Match", etag).requireResult(404, "NoSuchKey")
	f.sendSigned("PUT", "/key", "second", "If-Match", etag).requireResult(200, "")
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		f.sendSigned(method, "/key", "", "If-Match", etag).requireResult(412, "PreconditionFailed")
	}
	f.sendSigned("PUT", "/copy", "", "X-Amz-Copy-Source", "conditions/key", "X-Amz-Copy-Source-If-Match", etag).requireResult(412, "PreconditionFailed")
	require.Equal(t, "second", f.getText("key"))

	winners := make(chan string, 8)
	var writers sync.WaitGroup
	for index := range cap(winners) {
		writers.Go(func() {
			input := &s3.PutObjectInput{Bucket: f.bucket, Key: new("lock"), IfNoneMatch: new("*"), Body: strings.NewReader(fmt.Sprint(index))}
			if _, err := f.sites[index%2].PutObject(t.Context(), input); err == nil {
				winners <- fmt.Sprint(index)
			} else {
				assert.ErrorContains(t, err, "PreconditionFailed")
			}
		})
	}
	writers.Wait()
	close(winners)
	holder := f.getText("lock")
	for winner := range winners { // none, if the holder has repeated its request after a 503
		require.Equal(t, holder, winner)
	}
}

func checkS3Listings(t *testing.T, f *s3Fixture) {
	for _, key := range []string{"other", "p/a", "p/b/1", "p/b/2", "p/c", "p/d/1"} {
		f.putText(key, "")
	}
	var entries []string
	addPage := func(contents []types.Object, prefixes []types.CommonPrefix) {
		if require.Equal(t, 1, len(contents)+len(prefixes)); len(contents) > 0 {
			entries = append(entries, *contents[0].Key)
		} else {
			entries = append(entries, *prefixes[0].Prefix)
		}
	}
	for pages := s3.NewListObjectsV2Paginator(f.sites[1], &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: new("p/"), Delimiter: new("/"), MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		addPage(page.Contents, page.CommonPrefixes)
	}
	for marker := new(""); marker != nil; {
		page, err := f.sites[1].ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: f.bucket, Prefix: new("p/"), Delimiter: new("/"), MaxKeys: new(int32(1)), Marker: marker})
		require.NoError(t, err)
		addPage(page.Contents, page.CommonPrefixes)
		marker = page.NextMarker
	}
	require.Equal(t, slices.Repeat([]string{"p/a", "p/b/", "p/c", "p/d/"}, 2), entries)
}

// checkS3Checksums goes through HTTPS, where the SDK sends aws-chunked bodies with trailers.
func checkS3Checksums(t *testing.T, f *s3Fixture) {
	target, err := url.Parse(f.urls[0])
	require.NoError(t, err)
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.NotEmpty(t, r.Header.Get("X-Amz-Trailer"))
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	client, content := f.newClient(proxy.URL, proxy.Client()), generateS3Content(300_000)
	for _, algorithm := range []string{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &algorithm, Body: bytes.NewReader(content), ChecksumAlgorithm: types.ChecksumAlgorithm(algorithm)})
		require.NoError(t, err)
		require.Len(t, f.getText(algorithm), len(content), "the SDK verifies the returned checksum")
		header := f.sendSigned("GET", "/"+algorithm, "", "X-Amz-Checksum-Mode", "ENABLED").requireResult(200, string(content)).header
		require.NotEmpty(t, header.Get("X-Amz-Checksum-"+algorithm))
		require.Empty(t, header.Get("Content-Encoding"))
	}
}

func checkS3Multipart(t *testing.T, f *s3Fixture) {
	const firstSize = 5<<20 + 1
	content, key := string(generateS3Content(firstSize+1000)), new("clip")
	upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: key, ContentType: new("video/mp4"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
	})
	require.NoError(t, err)
	path := "/clip?uploadId=" + *upload.UploadId
	putPart := func(number int32, text string) types.CompletedPart {
		etag := f.sendSigned("PUT", fmt.Sprint(path, "&partNumber=", number), text).requireResult(200, "").header.Get("ETag")
		return types.CompletedPart{PartNumber: &number, ETag: &etag}
	}
	completeUpload := func(parts ...types.CompletedPart) error {
		_, err := f.sites[0].CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		return err
	}
	last, replaced := putPart(7, content[firstSize:]), putPart(2, "replaced")
	require.ErrorContains(t, completeUpload(replaced, last), "EntityTooSmall")
	first := putPart(2, content[:firstSize])
	require.ErrorContains(t, completeUpload(replaced, last), "InvalidPart:")
	require.ErrorContains(t, completeUpload(last, first), "InvalidPartOrder")
	require.Equal(t, 2, strings.Count(f.sendSigned("GET", path, "").body, "<Part>"))
	require.Contains(t, f.sendSigned("GET", "?uploads", "").body, *upload.UploadId)
	f.sendSigned("GET", "/clip", "").requireResult(404, "NoSuchKey")
	require.NoError(t, completeUpload(first, last))
	require.NoError(t, completeUpload(first, last), "a repeat")
	require.ErrorContains(t, completeUpload(first), "NoSuchUpload")
	f.sendSigned("DELETE", path, "").requireResult(404, "NoSuchUpload")

	require.True(t, content == f.getText(*key), "the SDK verifies the combined checksum")
	f.sendSigned("GET", "/clip?partNumber=2", "").requireResult(206, content[firstSize:])
	boundary := fmt.Sprintf("bytes=%d-%d", firstSize-3, firstSize+2)
	header := f.sendSigned("GET", "/clip", "", "Range", boundary).requireResult(206, content[firstSize-3:firstSize+3]).header
	firstDigest, lastDigest := md5.Sum([]byte(content[:firstSize])), md5.Sum([]byte(content[firstSize:]))
	require.Equal(t, fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstDigest[:], lastDigest[:]...))), header.Get("ETag"))
	require.Equal(t, "video/mp4", header.Get("Content-Type"))

	upload, err = f.sites[1].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key})
	require.NoError(t, err)
	copied, err := f.sites[1].UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: key, UploadId: upload.UploadId, PartNumber: first.PartNumber, CopySource: new("multipart/clip"), CopySourceRange: &boundary,
	})
	require.NoError(t, err)
	require.NoError(t, completeUpload(types.CompletedPart{PartNumber: first.PartNumber, ETag: copied.CopyPartResult.ETag}))
	require.Equal(t, content[firstSize-3:firstSize+3], f.getText(*key))
}

// Clients copy up to 5 GiB in one request, whatever max_object_size is.
func checkS3LargeCopy(t *testing.T, f *s3Fixture) {
	half, key := string(generateS3Content(s3MaxObjectSize/2+1)), new("source")
	upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key})
	require.NoError(t, err)
	var parts []types.CompletedPart
	for _, number := range []int32{1, 2} {
		response := f.sendSigned("PUT", fmt.Sprint("/source?uploadId=", *upload.UploadId, "&partNumber=", number), half).requireResult(200, "")
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: new(response.header.Get("ETag"))})
	}
	_, err = f.sites[0].CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
	_, err = f.sites[0].CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new("large-copy/source")})
	require.NoError(t, err)
	require.True(t, half+half == f.getText("copy"))
	_, err = f.sites[0].PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: key, Body: strings.NewReader(half + half)})
	require.ErrorContains(t, err, "EntityTooLarge")
}

func checkS3ObjectsAreUnlisted(t *testing.T, f *s3Fixture) {
	const namedSize = 777
	f.putText("key", strings.Repeat("x", namedSize))
	f.cluster.UploadObject(f.urls[0], 1000)
	listed := f.cluster.ListObjects()
	require.NotEmpty(t, listed)
	for _, object := range listed {
		id, err := objectid.Parse(object.ID)
		require.NoError(t, err)
		require.False(t, id.IsNamed())
		require.NotEqualValues(t, namedSize, id.Size)
	}
}

func checkS3LinkCut(t *testing.T, f *s3Fixture) {
	f.putText("key", "old")
	f.putText("key", "new")
	f.cluster.SetLinkCut([2]bool{true, true})
	for _, f.urls[1] = range f.urls {
		for _, method := range []string{"PUT", "DELETE"} {
			response := f.sendOnce(f.signRequest(f.newRequest(method, "/other", ""), time.Now())).requireResult(503, "ServiceUnavailable")
			require.NotEmpty(t, response.header.Get("Retry-After"))
		}
		form, contentType := f.encodeForm(f.signForm(time.Hour, nil), "refused")
		f.sendOnce(f.newRequest("POST", "", form, "Content-Type", contentType)).requireResult(503, "ServiceUnavailable")
		f.sendOnce(f.signRequest(f.newRequest("DELETE", "/key?tagging", ""), time.Now())).requireResult(503, "ServiceUnavailable")
		f.sendSigned("GET", "/key", "").requireResult(200, "new")
		require.Contains(t, f.sendSigned("GET", "?list-type=2", "").body, "<Key>key</Key>")
	}
	f.cluster.SetLinkCut([2]bool{})
	f.sendSigned("PUT", "/key", "newest").requireResult(200, "")
}

// checkS3RepeatedPart completes uploads while late attempts of their part arrive, which change its ID but not its ETag.
func checkS3RepeatedPart(t *testing.T, f *s3Fixture) {
	for round := range 16 {
		key := fmt.Sprintf("key-%d", round)
		upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
		require.NoError(t, err)
		part := types.CompletedPart{PartNumber: new(int32(1)), ETag: new(fmt.Sprintf(`"%x"`, md5.Sum([]byte(key))))}
		uploadPart := func(site int) error {
			_, err := f.sites[site].UploadPart(t.Context(), &s3.UploadPartInput{Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: part.PartNumber, Body: strings.NewReader(key)})
			return err
		}
		startedAt := time.Now()
		require.NoError(t, uploadPart(0))
		partDuration := time.Since(startedAt)
		var lateAttempts sync.WaitGroup
		for site := range f.sites {
			lateAttempts.Go(func() {
				if err := uploadPart(site); err != nil {
					assert.ErrorContains(t, err, "NoSuchUpload")
				}
			})
		}
		time.Sleep(partDuration * time.Duration(round%4) / 4)
		_, err = f.sites[0].CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}},
		})
		lateAttempts.Wait()
		require.NoError(t, err, key)
		require.Equal(t, key, f.getText(key))
	}
}
