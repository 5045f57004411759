package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func waitForTimeWarnings(c *harness.Cluster, isExpected bool) {
	c.GetShell().WaitForStatus(fmt.Sprintf("both sites name confirm-time: %t", isExpected), func(status admin.Status) bool {
		return !slices.ContainsFunc(status.Sites[:], func(site admin.Site) bool {
			return isExpected != slices.ContainsFunc(site.Warnings, func(warning admin.Warning) bool { return strings.Contains(warning.Text, "admin confirm-time") })
		})
	})
}

func waitUntilPurged(t *testing.T, c *harness.Cluster, upload history.Event) {
	harness.WaitUntil(t, "the object is purged", func() error {
		if copyCount := len(locateContent(t, upload, c.ListNodes()...)); copyCount > 0 {
			return fmt.Errorf("object %s has %d copies", upload.ID, copyCount)
		}
		return nil
	})
}

// storeExpiringKey stores a public key that a lifecycle rule ends within 48 hours. An unsigned read needs no clock.
func storeExpiringKey(t *testing.T, c *harness.Cluster) (waitForStatus func(expected int)) {
	url, bucket := c.Sites[0].Nodes[0].URL, aws.String("stories")
	client := c.NewS3Client(url, 1)
	harness.WaitUntil(t, "the bucket has its rule and its key", func() error {
		_, createErr := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket, ACL: types.BucketCannedACLPublicRead})
		_, putErr := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: aws.String("story"), Body: strings.NewReader("text")})
		rule := types.LifecycleRule{Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(1)}}
		_, ruleErr := client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
			Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
		})
		return errors.Join(createErr, putErr, ruleErr)
	})
	return func(expected int) {
		harness.WaitUntil(t, fmt.Sprint("the key has the status ", expected), func() error {
			response, err := http.Head(url + "/stories/story")
			if err != nil {
				return err
			} else if _ = response.Body.Close(); response.StatusCode != expected {
				return errors.New(response.Status)
			}
			return nil
		})
	}
}

// Clocks that are ahead at the start are the same execution as an outage of that length.
func TestConfirmTimeEndsExpiredObjectsAndKeepsTheTrash(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2, Settings: []string{"directory.trash_retention=1h"}})
	url, shell := c.Sites[0].Nodes[0].URL, c.GetShell()
	expired, unexpired, deleted := c.UploadWithTTL(url, 1000, 3600), c.UploadWithTTL(url, 1000, 100*3600), c.UploadObject(url, 20_000)
	checkStory := storeExpiringKey(t, c)
	shell.RunCommand("admin", "seal", "--all", "--wait")
	time.Sleep(clockObservationTime / 2)

	restartWithClockOffset(c, 48*time.Hour)
	waitForTimeWarnings(c, true)
	c.WaitUntilReadStatus(url, unexpired, http.StatusOK)
	c.DeleteObject(url, deleted)
	require.Regexp(t, `are 48h0m\d+s ahead(.|\n)*erases [1-9]`, shell.RunCommand("admin", "confirm-time", "--dry-run"))
	require.Equal(t, http.StatusServiceUnavailable, c.Client.GetObject(url, expired).Reply.Status)

	time.Sleep(clockObservationTime)
	checkStory(http.StatusOK)

	require.Contains(t, shell.RunCommand("admin", "confirm-time"), "site b: the gap is closed")
	waitForTimeWarnings(c, false)
	checkStory(http.StatusNotFound)
	for _, node := range c.ListNodes() {
		c.WaitUntilReadStatus(node.URL, expired, http.StatusNotFound)
		c.WaitUntilReadStatus(node.URL, unexpired, http.StatusOK)
	}
	waitUntilPurged(t, c, expired)
	time.Sleep(clockObservationTime)
	require.GreaterOrEqual(t, len(locateContent(t, deleted, c.ListNodes()...)), 2*cluster.ReplicasPerSite)
}

func TestDeleteUnderAConfirmedWrongTimeIsPurgedAfterTheCorrection(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2, Settings: []string{"directory.trash_retention=20s"}})
	url := c.Sites[0].Nodes[0].URL
	expiring, deleted := c.UploadWithTTL(url, 1000, 1000*3600), c.UploadObject(url, 20_000)
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	confirmOffset := func(offset time.Duration) {
		setClockOffset(c, offset, c.ListProcesses()...)
		time.Sleep(clockObservationTime / 2)
		require.Contains(t, c.GetShell().RunCommand("admin", "confirm-time"), "the gap is closed")
	}
	time.Sleep(clockObservationTime / 2)
	confirmOffset(480 * time.Hour)
	c.DeleteObject(url, deleted)
	confirmOffset(0)
	c.WaitUntilReadStatus(url, expiring, http.StatusOK)
	require.NotEmpty(t, locateContent(t, deleted, c.ListNodes()...))
	waitUntilPurged(t, c, deleted)
}

func TestOneTimeFileOfVersion3SufficesAndNoMemberTakesTheWallClocks(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.GetBuildOfVersion(t, cluster.Version3), NodesPerSite: 2})
	c.SetExecutable(harness.FaultsBuild.GetExecutable(t))
	url := c.Sites[0].Nodes[0].URL
	unexpired, expired := c.UploadWithTTL(url, 1000, 3600), c.UploadWithTTL(url, 1000, 15)
	time.Sleep(clockObservationTime / 2)
	c.KillProcesses(c.ListProcesses()...)
	for _, member := range slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory[1:]) {
		require.NoError(t, os.Remove(filepath.Join(member.DataDirectory, "time")))
	}
	restartWithClockOffset(c, 48*time.Hour)
	waitForTimeWarnings(c, true)
	require.False(t, isReportedNotFound(c, url, unexpired, clockObservationTime))

	setClockOffset(c, 0, c.ListProcesses()...)
	c.WaitUntilReadStatus(url, unexpired, http.StatusOK)
	c.WaitUntilReadStatus(url, expired, http.StatusNotFound)
}
