package operations

import (
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestAdminTokenListsReadsAndTakesDownAnS3ObjectByItsID(t *testing.T) {
	const content = "the content of a key"
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	url, bucket := c.Sites[cluster.SiteA].Nodes[0].URL, "photos"
	client := c.NewS3Client(url, 1)
	harness.WaitUntil(t, "the key is stored", func() error {
		_, _ = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket}) // an earlier attempt may have created it
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: new("key"), Body: strings.NewReader(content)})
		return err
	})
	native := c.UploadObject(url, 1000)

	var listing string
	harness.WaitUntil(t, "the objects are listed", func() (err error) {
		listing, err = c.GetShell().TryCommand("admin", "list", "--s3-objects")
		return err
	})
	require.NotContains(t, listing, native.ID)
	_, rows, _ := strings.Cut(listing, "\n")
	id, _, _ := strings.Cut(rows, ",")
	require.Equal(t, content, string(c.FetchAsAdmin(url+"/v1/objects/"+id)))
	anonymous, err := http.Get(url + "/v1/objects/" + id)
	require.NoError(t, err)
	require.NoError(t, anonymous.Body.Close())
	require.Equal(t, http.StatusForbidden, anonymous.StatusCode)

	harness.WaitUntil(t, "the object is taken down", func() error {
		_, err := c.GetShell().TryCommand("admin", "takedown", id)
		return err
	})
	harness.WaitUntil(t, "the object is erased", func() error {
		_, err := c.GetShell().TryCommand("admin", "erase", "--wait", id)
		return err
	})
}
