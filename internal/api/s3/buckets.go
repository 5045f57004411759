package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	headerExpectedOwner = "x-amz-expected-bucket-owner"
	headerObjectLock    = "x-amz-bucket-object-lock-enabled"
	maxListedBuckets    = 10000
)

// reservedBucketNames are the first segments of the gateway's own paths.
var reservedBucketNames = []string{"v1", "debug", "healthz", "metrics", "readyz", "startupz", "status"}

var errInvalidBucketName = newBadRequest("InvalidBucketName",
	"a bucket name has 3 to %d lowercase letters, digits, dots and hyphens, has a letter or digit at each end and around each dot, and is neither an IP address nor one of %s",
	names.MaxBucketNameBytes, strings.Join(reservedBucketNames, ", "))

func isValidBucketName(name string) bool {
	if len(name) < 3 || len(name) > names.MaxBucketNameBytes || slices.Contains(reservedBucketNames, name) {
		return false
	}
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || strings.Trim(label, "-") != label || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return false
		}
	}
	return net.ParseIP(name) == nil
}

// bucketSettings is the content of names.Bucket.Settings, in JSON.
type bucketSettings struct {
	HasPublicACL bool         `json:"public_acl,omitempty"`
	Policy       bucketPolicy `json:"policy,omitzero"`
	CORSRules    []corsRule   `json:"cors,omitempty"`
	AccessBlock  accessBlock  `json:"access_block,omitzero"`
}

func decodeSettings(encoded []byte) (settings bucketSettings, err error) {
	if len(encoded) > 0 {
		err = json.Unmarshal(encoded, &settings)
	}
	return settings, err
}

// authorizeBucket sets bucket and settings. It admits the bucket's tenant, and others if isPublic then returns true
// and that tenant is not private.
func (r *request) authorizeBucket(bucket names.Bucket, isPublic func() bool) (err error) {
	if r.settings, err = decodeSettings(bucket.Settings); err != nil {
		return fmt.Errorf("decode the settings of bucket %s: %w", bucket.Name, err)
	}
	if r.bucket = bucket; r.conn != nil { // the source of a copy has none
		r.conn.BucketName = bucket.Name
	}
	if !r.isBucketTenant() {
		if !isPublic() {
			return errAccessDenied
		}
		if r.owner, err = r.server.Tenants.FindTenant(bucket.Tenant); err != nil || r.server.IsPrivate(r.owner) {
			return cmp.Or(err, errAccessDenied)
		}
	}
	if r.isAnonymous() {
		r.conn.Tenant = r.owner.ID
	}
	if expectedOwner := r.header[headerExpectedOwner]; expectedOwner != "" && expectedOwner != bucket.Tenant {
		return newAccessDenied("the bucket's tenant differs from %s", headerExpectedOwner)
	}
	return r.awaitTimeForLifecycle()
}

func (r *request) isBucketTenant() bool {
	return !r.isAnonymous() && r.credential.Tenant == r.bucket.Tenant
}

// loadBucket looks up the request's bucket, and admits only its tenant.
func (r *request) loadBucket() error { return r.lookUpBucket(func() bool { return false }) }

// loadListableBucket also admits others, if the route and the bucket allow public listings.
func (r *request) loadListableBucket() error {
	return r.lookUpBucket(func() bool { return r.route.mayBePublic && r.settings.isListingPublic() })
}

// getBucket reads the bucket's own row only for a request without a key.
func (r *request) getBucket(ctx context.Context) (names.Bucket, error) {
	if r.key == "" {
		return r.named.GetBucket(ctx, r.bucketName)
	}
	return r.named.GetBucketOfName(ctx, r.bucketName, r.key)
}

func (r *request) lookUpBucket(isPublic func() bool) error {
	bucket, err := r.getBucket(r.ctx)
	if err != nil {
		return err
	}
	return r.authorizeBucket(bucket, isPublic)
}

// updateSettings may call edit several times.
func (r *request) updateSettings(edit func(*bucketSettings) error) error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.named.UpdateBucketSettings(r.ctx, r.bucket, func(encoded []byte) ([]byte, error) {
		settings, err := decodeSettings(encoded)
		if err == nil {
			err = edit(&settings)
		}
		if err != nil {
			return nil, err
		}
		return json.Marshal(settings)
	})
}

// createBucket succeeds again for an equal bucket, as in S3's first region, so that a client can repeat it.
func (r *request) createBucket() error {
	if value := r.header[headerObjectLock]; value != "" && !strings.EqualFold(value, "false") {
		return newNotImplemented("object lock")
	}
	acl, err := parseCannedACL(r.header[headerACL])
	if err = cmp.Or(err, r.checkBucketConfiguration()); err != nil {
		return err
	}
	isPublic := acl == names.PublicACL
	settings, _ := json.Marshal(bucketSettings{HasPublicACL: isPublic}) // it holds only strings and numbers
	bucket, err := r.named.CreateBucket(r.ctx, names.Bucket{Name: r.bucketName, Tenant: r.credential.Tenant, Settings: settings})
	if errors.Is(err, names.ErrBucketExists) && bucket.Tenant == r.credential.Tenant {
		if r.settings, err = decodeSettings(bucket.Settings); err == nil && r.settings.HasPublicACL != isPublic {
			return newError(fasthttp.StatusConflict, "BucketAlreadyOwnedByYou", "the bucket exists with another ACL")
		}
	}
	if err == nil {
		r.addField(fasthttp.HeaderLocation, "/"+r.bucketName)
	}
	return err
}

// checkBucketConfiguration accepts any region, since a cluster has none.
func (r *request) checkBucketConfiguration() error {
	encoded, err := r.readDocument(maxConfigurationBytes)
	if err != nil || len(encoded) == 0 {
		return err
	}
	var configuration struct {
		LocationConstraint string
		Unsupported        *element `xml:",any"`
	}
	if err := decodeXML(encoded, "CreateBucketConfiguration", &configuration); err != nil || configuration.Unsupported == nil {
		return err
	}
	return newNotImplemented("element %s of CreateBucketConfiguration", configuration.Unsupported.XMLName.Local)
}

func (r *request) deleteBucket() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.respondNoContent(r.named.DeleteBucket(r.ctx, r.bucket))
}

func (r *request) listBuckets() error {
	limit, err := r.parseCount("max-buckets", maxListedBuckets)
	if err != nil || limit < 1 || limit > maxListedBuckets {
		return newInvalidArgument("max-buckets is %q, expected 1 to %d", r.query["max-buckets"], maxListedBuckets)
	}
	if err := r.reserveMemory(names.MaxPageSize * listedObjectBytes); err != nil {
		return err
	}
	buckets, err := r.named.ListBuckets(r.ctx, names.BucketQuery{Tenant: r.credential.Tenant, Prefix: r.query["prefix"], After: r.query["continuation-token"], Limit: limit + 1})
	if err != nil {
		return err
	}
	type listedBucket struct{ Name, CreationDate string }
	result := struct {
		Owner                     *owner
		Buckets                   struct{ Bucket []listedBucket }
		ContinuationToken, Prefix string `xml:",omitempty"`
	}{Owner: newOwner(r.credential.Tenant), Prefix: r.query["prefix"]}
	if len(buckets) > limit {
		buckets, result.ContinuationToken = buckets[:limit], buckets[limit-1].Name
	}
	for _, bucket := range buckets {
		result.Buckets.Bucket = append(result.Buckets.Bucket, listedBucket{bucket.Name, formatTimestamp(bucket.CreatedAt)})
	}
	return r.respondXML("ListAllMyBucketsResult", result)
}

// newEmptyConfigurationHandler serves a setting that has its default in every bucket.
func newEmptyConfigurationHandler(rootName string) func(*request) error {
	return func(r *request) error {
		if err := r.loadBucket(); err != nil {
			return err
		}
		return r.respondXML(rootName, struct{}{})
	}
}
