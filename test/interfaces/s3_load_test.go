package interfaces

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/test/harness"
)

// checkS3LoadGenerator must run in the bucket of bench.S3Target.
func checkS3LoadGenerator(t *testing.T, f *s3Fixture) {
	description, config := f.cluster.GetDescription(), bench.DefaultConfig()
	config.Route, config.PreloadCount, config.SizeDivisor, config.Timeout = bench.RouteAny, 3, 32, harness.ConvergenceTimeout
	target := bench.NewS3Target(bench.NewHaystoreTarget(description.Sites[:1], description.Token), description.Token)
	harness.WaitUntil(t, "the existing bucket is accepted", func() error { return target.CreateBucket(f.urls[0], config.Timeout) })
	generator, err := bench.NewGenerator(t.Context(), config, target, nil)
	require.NoError(t, err)
	defer generator.Close()
	harness.WaitUntil(t, "the objects are read back", func() error {
		_, err := generator.ReadBack(t.Context())
		return err
	})
	listing, err := f.sites[0].ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(listing.Contents), config.PreloadCount)
}
