package interfaces

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/test/harness"
)

func checkOverwriteAtTheQuota(t *testing.T, f *tenantFixture) {
	f.GetShell().RunCommand("admin", "tenant", "create", "full")
	key, bucket := runAdminJSON[admin.KeyChange](f, "key", "create", "full"), new("full")
	client := f.newS3Client(key)
	putObject := func(name string, size int) error {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &name, Body: bytes.NewReader(make([]byte, size))})
		return err
	}
	harness.WaitUntil(t, "the bucket is created", func() error {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
		return err
	})
	require.NoError(t, putObject("key", 100))
	f.GetShell().RunCommand("admin", "tenant", "set", "full", "--quota", "5")
	f.waitForStatus(http.StatusForbidden, key.Secret, http.MethodPost, "/v1/objects", "123456")
	require.ErrorContains(t, putObject("key", 106), "QuotaExceeded")
	require.ErrorContains(t, putObject("other", 10), "QuotaExceeded")
	require.NoError(t, putObject("key", 10))

	uploader := runAdminJSON[admin.KeyChange](f, "key", "create", "full", "--scopes", "upload")
	f.waitForStatus(http.StatusForbidden, uploader.Secret, http.MethodPost, "/v1/objects", "123456")
	client = f.newS3Client(uploader)
	require.ErrorContains(t, putObject("key", 9), "QuotaExceeded", "the error must not depend on the stored size")
}
