package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/test/harness"
)

const (
	frozenBucket      = "frozen"
	frozenLiveKey     = "album/live"
	frozenContent     = "content of a tenant's object"
	frozenDisposition = `attachment; filename="frozen.txt"`
)

// frozenTenant is a private tenant. Its object ID and its S3 key frozenLiveKey have frozenContent and frozenDisposition.
type frozenTenant struct {
	AccessKey, Secret, ID string
}

func (t *frozenTenant) newS3Client(url string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &url, Region: "any-region", UsePathStyle: true, HTTPClient: http.DefaultClient, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: t.AccessKey, SecretAccessKey: t.Secret}, nil
		}),
	})
}

func (t *frozenTenant) sendRequest(c *harness.Cluster, method, url, content string) (status int, header http.Header, body []byte) {
	request, err := http.NewRequestWithContext(c.T.Context(), method, url, strings.NewReader(content))
	require.NoError(c.T, err)
	request.Header.Set("Authorization", "Bearer "+t.Secret)
	if method == http.MethodPost {
		request.Header.Set("Content-Disposition", frozenDisposition)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.T, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(c.T, err)
	return response.StatusCode, response.Header, body
}

// addTenant creates the frozenTenant, and a second S3 key that it deletes.
func (f *freezer) addTenant() {
	f.GetShell().RunCommand("admin", "tenant", "create", "chat", "--private")
	var key admin.KeyChange
	require.NoError(f.T, json.NewDecoder(strings.NewReader(f.GetShell().RunCommand("admin", "key", "create", "chat", "--json"))).Decode(&key))
	f.tenant = &frozenTenant{AccessKey: key.AccessKey, Secret: key.Secret}
	ctx, url := f.T.Context(), f.Sites[0].Nodes[0].URL
	harness.WaitUntil(f.T, "the tenant's upload is acknowledged", func() error {
		status, _, body := f.tenant.sendRequest(f.Cluster, http.MethodPost, url+"/v1/objects", frozenContent)
		if status != http.StatusCreated {
			return errors.New(string(body))
		}
		return json.Unmarshal(body, f.tenant) // sets ID
	})
	client := f.tenant.newS3Client(url)
	harness.WaitUntil(f.T, "the bucket is created", func() error {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(frozenBucket)})
		return err
	})
	const deletedKey = "album/deleted"
	for _, name := range []string{frozenLiveKey, deletedKey} {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: new(frozenBucket), Key: &name, Body: strings.NewReader(frozenContent), ContentDisposition: new(frozenDisposition),
		})
		require.NoError(f.T, err)
	}
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(frozenBucket), Key: new(deletedKey)})
	require.NoError(f.T, err)
}

func requireFrozenTenant(c *harness.Cluster, url string, tenant *frozenTenant) {
	harness.WaitUntil(c.T, url+" answers for "+tenant.ID, func() error {
		status, header, body := tenant.sendRequest(c, http.MethodGet, url+"/v1/objects/"+tenant.ID, "")
		if status == http.StatusServiceUnavailable {
			return errors.New(string(body))
		}
		require.Equal(c.T, frozenContent, string(body))
		require.Equal(c.T, frozenDisposition, header.Get("Content-Disposition"))
		return nil
	})
	client := tenant.newS3Client(url)
	harness.WaitUntil(c.T, url+" serves the bucket "+frozenBucket, func() error {
		listing, err := client.ListObjectsV2(c.T.Context(), &s3.ListObjectsV2Input{Bucket: new(frozenBucket)})
		if err != nil {
			return err
		}
		require.Len(c.T, listing.Contents, 1)
		object, err := client.GetObject(c.T.Context(), &s3.GetObjectInput{Bucket: new(frozenBucket), Key: new(frozenLiveKey)})
		if err != nil {
			return err
		}
		defer object.Body.Close()
		body, err := io.ReadAll(object.Body)
		require.NoError(c.T, err)
		require.Equal(c.T, frozenContent, string(body))
		require.Equal(c.T, frozenDisposition, aws.ToString(object.ContentDisposition))
		return nil
	})
}
