package interfaces

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/test/harness"
)

func checkS3Takedown(t *testing.T, f *s3Fixture) {
	const name = "s3://takedown/videos/1.mp4"
	etag := f.putText("videos/1.mp4", "text")
	originalID := f.getFirstID("videos/1.mp4")
	f.putText("empty", "")
	f.cluster.SetLinkCut([2]bool{true, true})
	f.takeDownUntil("s3://takedown/empty", ",pending,deleted in each site")
	f.takeDownUntil(name, ",pending,deleted in each site")
	for _, f.urls[1] = range f.urls {
		harness.WaitUntil(t, "the key is not found", func() error {
			if response := f.sendSigned("GET", "/videos/1.mp4", ""); !strings.Contains(response.body, "<Code>NoSuchKey</Code>") {
				return fmt.Errorf("status is %d", response.status)
			}
			return nil
		})
		require.Equal(t, 404, f.sendSigned("HEAD", "/videos/1.mp4", "").status)
		require.Equal(t, 404, f.sendSigned("HEAD", "/empty", "").status)
		f.sendSigned("GET", "/empty", "").requireResult(404, "NoSuchKey")
		for _, header := range [][]string{{"If-None-Match", etag}, {"If-Match", `"other"`}, {"Range", "bytes=99-"}} {
			f.sendSigned("GET", "/videos/1.mp4", "", header...).requireResult(404, "NoSuchKey")
		}
		f.sendSigned("GET", "/videos/1.mp4?partNumber=2", "").requireResult(404, "NoSuchKey")
	}
	harness.WaitUntil(t, "the listing omits both keys", func() error {
		if listing := f.sendSigned("GET", "?list-type=2", ""); !strings.Contains(listing.body, "<KeyCount>0</KeyCount>") {
			return fmt.Errorf("status is %d, and the body %q", listing.status, listing.body)
		}
		return nil
	})
	f.cluster.SetLinkCut([2]bool{})
	f.sendSigned("PUT", "/copy", "", "X-Amz-Copy-Source", "takedown/videos/1.mp4").requireResult(404, "NoSuchKey")
	harness.WaitUntil(t, "the key is replaced before any run has printed originalID", func() error {
		if response := f.sendSigned("PUT", "/videos/1.mp4", "placeholder"); response.status != 200 {
			return fmt.Errorf("status is %d", response.status)
		}
		return nil
	})
	placeholderID := f.getFirstID("videos/1.mp4")
	for range 2 { // the second run finds no key
		f.takeDownKey(name, originalID, placeholderID)
	}
	f.sendSigned("PUT", "/empty", "", "If-None-Match", "*").requireResult(200, "")
	require.Equal(t, 200, f.sendSigned("HEAD", "/empty", "").status, "the takedown covers only the earlier write")
	for range 2 {
		f.takeDownKey("s3://takedown/empty")
	}
	require.Equal(t, 404, f.sendSigned("HEAD", "/videos/1.mp4", "").status)
	require.Contains(t, f.sendSigned("GET", "?list-type=2", "").body, "<KeyCount>0</KeyCount>")
}

// Each update gives an empty object's row a new version.
func checkS3TakedownBesideUpdates(t *testing.T, f *s3Fixture) {
	for range 3 {
		f.putText("empty", "")
		ctx, stopUpdates := context.WithCancel(t.Context())
		var updates sync.WaitGroup
		for _, site := range f.sites {
			updates.Go(func() {
				for ctx.Err() == nil {
					_, _ = site.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: f.bucket, Key: new("empty")}) // it fails after the takedown
				}
			})
		}
		output, _ := f.cluster.GetShell().TryCommand("admin", "takedown", "s3://"+*f.bucket+"/empty") // a busy cluster may leave it pending
		stopUpdates()
		updates.Wait()
		require.NotContains(t, output, names.ErrPreconditionFailed.Error())
		f.takeDownUntil("s3://"+*f.bucket+"/empty", ",deleted,")
		f.sendSigned("GET", "/empty", "").requireResult(404, "NoSuchKey")
	}
}

func checkS3TakenDownBucket(t *testing.T, f *s3Fixture) {
	f.putText("key", "text")
	f.putText("visible", "text")
	_, object, err := f.cluster.NewNameClient(cluster.SiteB).GetObject(t.Context(), *f.bucket, "key")
	require.NoError(t, err)
	harness.WaitUntil(t, "the content is taken down through the gateway of the deletion", func() error {
		_, err := f.cluster.GetShell().TryCommand("admin", "takedown", object.IDs[0].String(), "--url", f.urls[1], "--token", f.cluster.GetDescription().AdminToken)
		return err
	})
	f.sendSigned("DELETE", "", "").requireResult(409, "BucketNotEmpty")
	f.sendSigned("DELETE", "/visible", "").requireResult(204, "")
	harness.WaitUntil(t, "the bucket is deleted", func() error { // a follower of the directory may lag
		if response := f.sendSigned("DELETE", "", ""); response.status != 204 {
			return fmt.Errorf("status is %d", response.status)
		}
		return nil
	})
	f.sendSigned("PUT", "", "").requireResult(200, "")
	f.sendSigned("GET", "/key", "").requireResult(404, "NoSuchKey")
}

func checkS3TakedownBatch(t *testing.T, f *s3Fixture) {
	const name = "s3://takedown-batch/key"
	f.putText("key", "text")
	_, object, err := f.cluster.NewNameClient(cluster.SiteB).GetObject(t.Context(), *f.bucket, "key")
	require.NoError(t, err)
	_, err = f.cluster.GetShell().TryCommand("admin", "takedown", name, "s3://takedown-batch/")
	require.ErrorContains(t, err, "expected s3://BUCKET/KEY")
	_, kept, err := f.cluster.NewNameClient(cluster.SiteB).GetObject(t.Context(), *f.bucket, "key")
	require.NoError(t, err, "the failed batch has deleted the key")
	require.Equal(t, object.IDs, kept.IDs)
	f.takeDownKey(name, object.IDs[0].String())
	f.takeDownUntil(name+"2", ",never_issued,")
	f.sendSigned("DELETE", "", "").requireResult(204, "")
	f.takeDownKey(name, object.IDs[0].String())
	f.sendSigned("PUT", "", "").requireResult(200, "")
}

func (f *s3Fixture) getFirstID(key string) string {
	_, object, err := f.cluster.NewNameClient(cluster.SiteB).GetObject(f.t.Context(), *f.bucket, key)
	require.NoError(f.t, err)
	return object.IDs[0].String()
}

// takeDownUntil repeats the takedown of name until its row continues with expectedText, and returns the rest of the output.
// That run must succeed exactly if the row says "deleted".
func (f *s3Fixture) takeDownUntil(name, expectedText string) (rest string) {
	harness.WaitUntil(f.t, "the takedown prints "+expectedText, func() error {
		output, err := f.cluster.GetShell().TryCommand("admin", "takedown", name)
		var isPrinted bool
		if _, rest, isPrinted = strings.Cut(output, name+expectedText); !isPrinted {
			return fmt.Errorf("output is %q: %w", output, err)
		}
		require.Equal(f.t, strings.HasPrefix(expectedText, ",deleted,"), err == nil, "output is %q, and the error %v", output, err)
		return nil
	})
	return rest
}

// takeDownKey repeats the takedown of name until the key is deleted. The last row must have exactly expectedIDs.
func (f *s3Fixture) takeDownKey(name string, expectedIDs ...string) {
	require.ElementsMatch(f.t, expectedIDs, strings.Fields(f.takeDownUntil(name, ",deleted,")))
}

func checkS3TakedownOfOpenUploads(t *testing.T, f *s3Fixture) {
	table := f.cluster.NewNameClient(cluster.SiteB)
	bucket, err := table.GetBucket(t.Context(), *f.bucket)
	require.NoError(t, err)
	startUpload := func(key string) (path, partID string) {
		upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
		require.NoError(t, err)
		path = "/" + key + "?uploadId=" + *upload.UploadId
		f.sendSigned("PUT", path+"&partNumber=1", "text").requireResult(200, "")
		parts, _, err := table.ListParts(t.Context(), bucket, key, *upload.UploadId, 0, 1)
		require.NoError(t, err)
		return path, parts[0].ID.String()
	}
	path, partID := startUpload("key")
	otherPath, otherPartID := startUpload("key2")
	f.putText("key", "text")
	_, object, err := table.GetObject(t.Context(), *f.bucket, "key")
	require.NoError(t, err)
	f.takeDownKey("s3://takedown-uploads/key", object.IDs[0].String(), partID)
	f.sendSigned("GET", path, "").requireResult(404, "NoSuchUpload")
	require.Contains(t, f.sendSigned("GET", otherPath, "").body, "<PartNumber>1</PartNumber>")
	f.takeDownKey("s3://takedown-uploads/key2", otherPartID) // it has no object
	f.sendSigned("GET", otherPath, "").requireResult(404, "NoSuchUpload")

	// The takedown covers the parts that arrive between its listing and its abort.
	path, _ = startUpload("key3")
	var acknowledgedCount atomic.Int64
	var senders sync.WaitGroup
	for sender := range 4 {
		senders.Go(func() {
			for number := 2 + sender; number < 1000 && f.sendSigned("PUT", fmt.Sprint(path, "&partNumber=", number), "text").status == 200; number += 4 {
				acknowledgedCount.Add(1)
			}
		})
	}
	ids := strings.Fields(f.takeDownUntil("s3://takedown-uploads/key3", ",deleted,"))
	senders.Wait()
	require.Greater(t, int64(len(ids)), acknowledgedCount.Load())
}

func checkS3DeletedPart(t *testing.T, f *s3Fixture) {
	upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("key")})
	require.NoError(t, err)
	path := "/key?uploadId=" + *upload.UploadId
	etag := f.sendSigned("PUT", path+"&partNumber=1", "text").requireResult(200, "").header.Get("ETag")
	table := f.cluster.NewNameClient(cluster.SiteB)
	bucket, err := table.GetBucket(t.Context(), *f.bucket)
	require.NoError(t, err)
	parts, _, err := table.ListParts(t.Context(), bucket, "key", *upload.UploadId, 0, 1)
	require.NoError(t, err)
	harness.WaitUntil(t, "the part is taken down through the gateway of the completion", func() error {
		_, err := f.cluster.GetShell().TryCommand("admin", "takedown", parts[0].ID.String(), "--url", f.urls[1], "--token", f.cluster.GetDescription().AdminToken)
		return err
	})
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	f.sendSigned("POST", path, completion).requireResult(400, "InvalidPart")
	f.sendSigned("PUT", path+"&partNumber=1", "text").requireResult(200, "")
	require.Contains(t, f.sendSigned("POST", path, completion).body, "<CompleteMultipartUploadResult")
	require.Equal(t, "text", f.getText("key"))
}
