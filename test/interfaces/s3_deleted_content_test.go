package interfaces

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

// checkS3DeletedContent binds a name to a deleted object, and records a loss, as a restore with incomplete name logs does.
func checkS3DeletedContent(t *testing.T, f *s3Fixture) {
	f.putText("key", "text")
	table := f.cluster.NewNameClient(cluster.SiteB)
	bucket, object, err := table.GetObject(t.Context(), *f.bucket, "key")
	require.NoError(t, err)
	upload := f.cluster.UploadObject(f.urls[1], object.Size)
	f.cluster.DeleteObject(f.urls[1], upload)
	deletedID, err := objectid.Parse(upload.ID)
	require.NoError(t, err)
	object.IDs = []objectid.ID{deletedID}
	require.NoError(t, table.PutObject(t.Context(), bucket, object, names.Condition{}))
	f.cluster.RecordNameLoss()

	// rclone sends HEAD before an overwrite or a delete.
	_, err = f.sites[1].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: new("key")}, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	require.ErrorContains(t, err, "StatusCode: 404")
	listed, err := f.sites[1].ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket})
	require.NoError(t, err)
	require.Empty(t, listed.Contents)
	for _, etag := range []string{object.ETag, "other", "*"} {
		f.sendSigned("PUT", "/key", "refused", "If-Match", etag).requireResult(404, "NoSuchKey")
		f.sendSigned("DELETE", "/key", "", "If-Match", etag).requireResult(404, "NoSuchKey")
	}
	for _, query := range []string{"?tagging", "?acl"} {
		f.sendSigned("GET", "/key"+query, "").requireResult(404, "NoSuchKey")
	}
	f.putText("key", "repaired")
	require.Equal(t, "repaired", f.getText("key"))

	require.NoError(t, table.PutObject(t.Context(), bucket, object, names.Condition{}))
	createKey := func(text string) error {
		_, err := f.sites[1].PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), Body: strings.NewReader(text), IfNoneMatch: new("*")})
		return err
	}
	require.NoError(t, createKey("created"))
	require.ErrorContains(t, createKey("refused"), "StatusCode: 412")
	require.Equal(t, "created", f.getText("key"))

	_, object, err = table.GetObject(t.Context(), *f.bucket, "key")
	require.NoError(t, err)
	object.IDs, object.Size = append(object.IDs, deletedID), object.Size+deletedID.Size
	require.NoError(t, table.PutObject(t.Context(), bucket, object, names.Condition{}))
	f.cluster.RecordNameLoss()
	for _, method := range []string{"HEAD", "GET"} {
		require.Equal(t, 404, f.sendSigned(method, "/key", "").status, "only the second part is deleted")
	}
}
