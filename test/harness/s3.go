package harness

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// NewS3Client returns a client of the default tenant for the gateway at url.
func (c *Cluster) NewS3Client(url string, maxAttempts int) *s3.Client {
	key := aws.Credentials{AccessKeyID: c.GetDescription().S3AccessKey, SecretAccessKey: c.GetDescription().S3SecretKey}
	return s3.New(s3.Options{
		BaseEndpoint: &url, Region: "any-region", UsePathStyle: true, RetryMaxAttempts: maxAttempts,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return key, nil }),
	})
}
