package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/test/harness"
)

// bucketModel has the expected contents of an S3 bucket. It sends one request at a time, and repeats none.
type bucketModel struct {
	*harness.Cluster
	name       *string
	contents   map[string]string
	writeCount int
}

// createBucket returns a bucket that has had each kind of write.
func createBucket(c *harness.Cluster) *bucketModel {
	b, url := &bucketModel{Cluster: c, name: new("photos"), contents: map[string]string{}}, c.Sites[0].Nodes[0].URL
	c.WaitForNameTables()
	harness.WaitUntil(c.T, "the bucket is created", func() error {
		_, err := b.newClient(url).CreateBucket(c.T.Context(), &s3.CreateBucketInput{Bucket: b.name})
		return err
	})
	for range 12 {
		require.NoError(c.T, b.writeNextKey(b.newClient(url), b.newClient(c.Sites[1].Nodes[0].URL)))
	}
	return b
}

func (b *bucketModel) newClient(url string) *s3.Client { return b.NewS3Client(url, 1) }

// writeNextKey stores, replaces or deletes one of seven keys through writer, and checks it through reader.
func (b *bucketModel) writeNextKey(writer, reader *s3.Client) (err error) {
	b.writeCount++
	ctx, key, content := b.T.Context(), fmt.Sprint("key-", b.writeCount%7), fmt.Sprint("content ", b.writeCount)
	switch b.contents[key] = content; b.writeCount % 4 {
	case 0:
		delete(b.contents, key)
		_, err = writer.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: &key})
	case 1:
		err = b.uploadMultipart(writer, key, content)
	default:
		_, err = writer.PutObject(ctx, &s3.PutObjectInput{Bucket: b.name, Key: &key, Body: strings.NewReader(content)})
	}
	if err != nil {
		return err
	}
	return b.checkKey(reader, key)
}

func (b *bucketModel) uploadMultipart(client *s3.Client, key, content string) error {
	ctx, number := b.T.Context(), new(int32(1))
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key})
	if err != nil {
		return err
	}
	part, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: b.name, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(content)})
	if err != nil {
		return err
	}
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}}
	_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: b.name, Key: &key, UploadId: upload.UploadId, MultipartUpload: parts})
	return err
}

// checkKey returns the error of a failed request. A wrong answer fails the test.
func (b *bucketModel) checkKey(client *s3.Client, key string) error {
	var content []byte
	object, err := client.GetObject(b.T.Context(), &s3.GetObjectInput{Bucket: b.name, Key: &key})
	if err == nil {
		defer object.Body.Close()
		content, err = io.ReadAll(object.Body)
	}
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); err != nil && !isAbsent {
		return err
	}
	assert.Equal(b.T, b.contents[key], string(content), key)
	return nil
}

// runLoad writes through the sites in turn until ctx ends. A failed request fails the test.
func (b *bucketModel) runLoad(ctx context.Context, urls [2]string) {
	writer, reader := b.newClient(urls[0]), b.newClient(urls[1])
	for ; ctx.Err() == nil && assert.NoError(b.T, b.writeNextKey(writer, reader)); wakeup.Sleep(ctx, 20*time.Millisecond) {
		if b.writeCount%3 == 0 {
			writer, reader = reader, writer
		}
	}
}

// requireIntact lists and reads the bucket in both sites, once they serve names.
func (b *bucketModel) requireIntact() {
	for _, site := range b.Sites {
		client := b.newClient(site.Nodes[0].URL)
		harness.WaitUntil(b.T, site.Nodes[0].URL+" serves the bucket", func() error {
			listing, err := client.ListObjectsV2(b.T.Context(), &s3.ListObjectsV2Input{Bucket: b.name})
			if err != nil {
				return err
			}
			var keys []string
			for _, object := range listing.Contents {
				keys, err = append(keys, *object.Key), errors.Join(err, b.checkKey(client, *object.Key))
			}
			require.Equal(b.T, slices.Sorted(maps.Keys(b.contents)), keys)
			return err
		})
	}
}
