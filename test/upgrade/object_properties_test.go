package upgrade

import (
	"errors"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// checkObjectPropertiesAwaitTheCommit takes a gateway of this build under cluster version 5. requireAccepted follows the commit.
func checkObjectPropertiesAwaitTheCommit(t *testing.T, client *s3.Client) (requireAccepted func()) {
	ctx, bucket, key := t.Context(), new("properties"), new("key")
	harness.WaitUntil(t, "the key is stored with the ACL that version 5 accepts", func() error {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}) // an earlier attempt may have created it
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("text"), ACL: "private"})
		return err
	})
	_, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: key, CopySource: new("properties/key"), MetadataDirective: "REPLACE"})
	require.NoError(t, err)
	sendWrites := func() (errs [4]error) {
		_, errs[0] = client.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: bucket, Key: key, ACL: "public-read"})
		_, errs[1] = client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, ACL: "public-read"})
		_, errs[2] = client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Tagging: new("a=b")})
		_, errs[3] = client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, StorageClass: "STANDARD_IA"})
		return errs
	}
	for _, err := range sendWrites() {
		require.ErrorContains(t, err, "until cluster version 6 is committed")
	}
	return func() {
		harness.WaitUntil(t, "the gateway stores properties", func() error {
			errs := sendWrites()
			return errors.Join(errs[:]...)
		})
	}
}
