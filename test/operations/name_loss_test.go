package operations

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookAcceptNameLoss(t *testing.T) {
	const remedy = "haystore admin accept-name-loss"
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	url, bucket := c.Sites[cluster.SiteA].Nodes[0].URL, "photos"
	key := aws.Credentials{AccessKeyID: c.GetDescription().S3AccessKey, SecretAccessKey: c.GetDescription().S3SecretKey}
	client := s3.New(s3.Options{
		BaseEndpoint: &url, Region: "any-region", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return key, nil }),
	})
	createBucket := func() error {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
		if strings.Contains(fmt.Sprint(err), "BucketAlready") { // an earlier attempt has taken effect
			return nil
		}
		return err
	}
	listObjects := func() error {
		_, err := client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &bucket})
		return err
	}
	harness.WaitUntil(t, "the bucket is created", createBucket)

	// Only the nodes' files show that a name has existed.
	nodes := slices.Concat(c.Sites[0].Nodes, c.Sites[1].Nodes)
	for _, node := range nodes {
		c.StopProcess(node.Name, syscall.SIGTERM)
	}
	c.DestroyDirectories()
	c.BootstrapDirectory(cluster.SiteA)
	c.BootstrapDirectory(cluster.SiteB)
	c.StartProcesses(nodes...)
	harness.WaitUntil(t, "the 503 names the remedy", func() error {
		message := fmt.Sprint(listObjects())
		require.NotContains(t, message, "NoSuchBucket")
		if !strings.Contains(message, "StatusCode: 503") || !strings.Contains(message, remedy) {
			return fmt.Errorf("the listing returned %s", message)
		}
		return nil
	})
	c.GetShell().WaitForStatus("the status names the remedy", func(status admin.Status) bool {
		return strings.Contains(fmt.Sprint(status.Sites[cluster.SiteB].Warnings), remedy)
	})
	c.WaitUntilReadStatus(url, c.UploadObject(url, 1000), http.StatusOK)

	c.AcceptNameLoss()
	harness.WaitUntil(t, "the bucket is created again", createBucket)
	harness.WaitUntil(t, "the bucket is listed", listObjects)
}
