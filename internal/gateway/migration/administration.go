package migration

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/s3source"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	defaultRegion = "us-east-1"
	// maxSettingBytes fits a session token.
	maxSettingBytes = 8 << 10
)

func (s *Service) getBucket(ctx context.Context, name string) (names.Bucket, error) {
	bucket, err := s.Client.GetBucket(ctx, name)
	if errors.Is(err, names.ErrBucketNotFound) {
		err = errcode.Errorf(errcode.Invalid, "bucket %q does not exist; create it through the S3 API first", name)
	}
	return bucket, err
}

func checkSettings(settings protocol.SourceSettings) error {
	for _, text := range []string{settings.Endpoint, settings.Bucket, settings.Region, settings.AccessKey, settings.SecretKey, settings.SessionToken} {
		if len(text) > maxSettingBytes {
			return errcode.Errorf(errcode.Invalid, "a setting of the source has %d bytes, expected at most %d", len(text), maxSettingBytes)
		}
	}
	if settings.Bucket == "" || strings.ContainsAny(settings.Bucket, "/:") {
		return errcode.Errorf(errcode.Invalid, "the source's bucket is %q, expected its name", settings.Bucket)
	} else if settings.AccessKey == "" || settings.SecretKey == "" {
		return errcode.Errorf(errcode.Invalid, "the source needs an access key and a secret key")
	}
	return s3source.CheckEndpoint(settings.Endpoint)
}

// probeSource lists and reads a key. A source that is this bucket would call itself for each missing key, so one with
// the same name must not have a key of this cluster.
func (s *Service) probeSource(ctx context.Context, bucket names.Bucket, source names.Source, credentials s3source.Credentials) error {
	if _, err := s.Tenants.AuthenticateAccessKey(credentials.AccessKey); err == nil && source.Bucket == bucket.Name {
		return errcode.Errorf(errcode.Invalid, "the source has this bucket's name and a key of this cluster, expected another bucket")
	}
	client := s3source.NewClient(source, credentials)
	page, err := client.ListObjects(ctx, names.ListQuery{Limit: 1})
	if err == nil && len(page.Items) > 0 {
		_, err = client.GetObject(ctx, page.Items[0].Name)
	}
	if sourceErr, isSourceErr := errors.AsType[*s3source.Error](err); isSourceErr && !strings.Contains(sourceErr.Error(), "InvalidObjectState") { // that key is archived
		return errcode.Errorf(errcode.Invalid, "%v; check the endpoint, the region, the bucket and the credentials", err)
	}
	return nil
}

// SetSource makes bucketName read through to a source, or changes the source's settings. Another endpoint or bucket
// needs a new backfill, and keeps the copies and the deletion markers.
func (s *Service) SetSource(ctx context.Context, bucketName string, settings protocol.SourceSettings) (none protocol.SourceStatus, _ error) {
	if version := s.Named.Objects.GetClusterVersion(); version == 0 {
		return none, errcode.Errorf(errcode.Unavailable, "this gateway has not yet learned the cluster version from its directory")
	} else if version < cluster.Version6 {
		return none, errcode.Errorf(errcode.Conflict, "a source needs cluster version %d, and %d is committed", cluster.Version6, version)
	}
	if err := checkSettings(settings); err != nil {
		return none, err
	}
	bucket, err := s.getBucket(ctx, bucketName)
	if err != nil {
		return none, err
	}
	source := names.Source{Endpoint: settings.Endpoint, Bucket: settings.Bucket, Region: cmp.Or(settings.Region, defaultRegion), KeepsPublicACLs: settings.KeepsPublicACLs}
	credentials := s3source.Credentials{AccessKey: settings.AccessKey, SecretKey: settings.SecretKey, SessionToken: settings.SessionToken}
	if source.SealedCredentials, err = s.sealCredentials(credentials); err == nil {
		err = s.probeSource(ctx, bucket, source, credentials)
	}
	if err != nil {
		return none, err
	}
	err = s.Named.RunWrite(ctx, func(ctx context.Context) error {
		if err := s.Client.UpdateBucketSource(ctx, bucket, func(earlier *names.Source) (*names.Source, error) {
			if source.ID, source.BackfillID, source.IsVerified = rand.Uint64()|1, rand.Uint64(), false; earlier != nil {
				if source.ID = earlier.ID; earlier.Endpoint == source.Endpoint && earlier.Bucket == source.Bucket {
					source.BackfillID, source.IsVerified = earlier.BackfillID, earlier.IsVerified
				}
			}
			return &source, nil
		}); err != nil {
			return err
		}
		bucket.Source = &source
		return s.createProgress(ctx, bucket, func(*progress) {})
	})
	if err != nil {
		return none, err
	}
	return s.GetSourceStatus(ctx, bucketName)
}

// createProgress is updateProgress that fills an absent row first.
func (s *Service) createProgress(ctx context.Context, bucket names.Bucket, edit func(*progress)) error {
	return s.updateProgress(ctx, bucket.Source.BackfillID, func(p *progress) error {
		p.BucketName, p.SourceID, p.State = bucket.Name, bucket.Source.ID, cmp.Or(p.State, protocol.SourceNotCopied)
		edit(p)
		return nil
	})
}

// StartBackfill begins a pass unless one is running.
func (s *Service) StartBackfill(ctx context.Context, bucketName string) (none protocol.SourceStatus, _ error) {
	bucket, err := s.getBucket(ctx, bucketName)
	if err != nil {
		return none, err
	} else if bucket.Source == nil {
		return none, errcode.Errorf(errcode.Conflict, "bucket %s has no source", bucketName)
	}
	if bucket.Source.IsVerified { // requests are about to depend on the source again
		source, err := s.OpenSource(bucket.Source)
		if err == nil {
			_, err = source.ListObjects(ctx, names.ListQuery{Limit: 1})
		}
		if err != nil {
			return none, errcode.Errorf(errcode.Conflict, "the backfill stays verified, and is not repeated: %v", err)
		}
	}
	if err := s.Named.RunWrite(ctx, func(ctx context.Context) error {
		return s.createProgress(ctx, bucket, func(p *progress) {
			if p.State != protocol.SourceCopying {
				p.Current.FailedCount, p.Current.Failures = 0, nil
				p.beginPass()
			}
		})
	}); err != nil {
		return none, err
	}
	s.hasWork.Notify()
	return s.GetSourceStatus(ctx, bucketName)
}

// GetSourceStatus describes the migration of a bucket, without the credentials.
func (s *Service) GetSourceStatus(ctx context.Context, bucketName string) (protocol.SourceStatus, error) {
	_, status, err := s.readStatus(ctx, bucketName)
	return status, err
}

func (s *Service) readStatus(ctx context.Context, bucketName string) (names.Bucket, protocol.SourceStatus, error) {
	status := protocol.SourceStatus{Bucket: bucketName, State: protocol.SourceAbsent}
	bucket, err := s.getBucket(ctx, bucketName)
	if err != nil || bucket.Source == nil {
		return bucket, status, err
	}
	row, readErr := s.Client.GetBackfill(ctx, bucket.Source.BackfillID)
	current, err := decodeProgress(row)
	status.Endpoint, status.SourceBucket, status.State = bucket.Source.Endpoint, bucket.Source.Bucket, cmp.Or(current.State, protocol.SourceNotCopied)
	if status.State == protocol.SourceVerified && !bucket.Source.IsVerified {
		status.State = protocol.SourceCopying
	}
	for _, running := range current.Partitions {
		if current.Copied.addCounts(running.Copied); isLeased(running.LeaseEnd) {
			status.ActivePartitionCount++
		}
	}
	status.Pass, status.ListedCount, status.PreviousListedCount = current.Pass, current.Current.ListedCount, current.Previous.ListedCount
	status.CopiedCount, status.CopiedBytes, status.Problem = current.Copied.ObjectCount, current.Copied.ByteCount, current.Problem
	status.FailedCount, status.Failures = current.Current.FailedCount, current.Current.Failures
	return bucket, status, cmp.Or(readErr, err)
}

// ClearSource ends a migration whose backfill is verified. It succeeds for a bucket without a source. The deletion
// markers are removed afterwards.
func (s *Service) ClearSource(ctx context.Context, bucketName string) (protocol.SourceStatus, error) {
	bucket, status, err := s.readStatus(ctx, bucketName)
	if err != nil || bucket.Source == nil {
		return status, err
	}
	errUnverified := errcode.Errorf(errcode.Conflict, `the backfill of bucket %s is not verified, so keys could be lost; run "haystore admin source copy %s --wait"`, bucketName, bucketName)
	if status.State != protocol.SourceVerified {
		return status, errUnverified
	}
	err = s.Named.RunWrite(ctx, func(ctx context.Context) error {
		// No copy may commit after the first delete without a marker. The verification's own fence may have failed.
		if err := s.Client.FenceEarlierGenerations(ctx, bucket); err != nil {
			return err
		}
		return s.Client.UpdateBucketSource(ctx, bucket, func(source *names.Source) (*names.Source, error) {
			if source.IsConsulted() {
				return nil, errUnverified
			}
			return nil, nil
		})
	})
	s.hasWork.Notify()
	return protocol.SourceStatus{Bucket: bucketName, State: protocol.SourceAbsent}, err
}
