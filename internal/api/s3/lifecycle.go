package s3

import (
	"cmp"
	"fmt"
	"net/url"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	// headerTransitionSize concerns only transitions, which are refused. Terraform sends it with every configuration.
	headerTransitionSize = "x-amz-transition-default-minimum-object-size"
	// maxLifecycleDocumentBytes holds 1,000 rules.
	maxLifecycleDocumentBytes = 1 << 20
)

func (r *request) putBucketLifecycle() error {
	var configuration lifecycleConfiguration
	if err := r.readXML("LifecycleConfiguration", maxLifecycleDocumentBytes, &configuration); err != nil {
		return err
	}
	rules, err := configuration.parseRules()
	if err = cmp.Or(err, r.requireVersion6()); err != nil {
		return err
	}
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.table.SetLifecycle(r.ctx, r.bucket, rules)
}

func (r *request) getBucketLifecycle() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	if len(r.bucket.Lifecycle) == 0 {
		return newError(fasthttp.StatusNotFound, "NoSuchLifecycleConfiguration", "the bucket has no lifecycle rules")
	}
	if err := r.reserveMemory(len(r.bucket.Lifecycle) * listedPartBytes); err != nil {
		return err
	}
	r.addField(headerTransitionSize, "all_storage_classes_128K")
	return r.respondXML("LifecycleConfiguration", formatLifecycleRules(r.bucket.Lifecycle))
}

// deleteBucketLifecycle also writes if there are no rules, since an earlier attempt may have failed before its fence.
func (r *request) deleteBucketLifecycle() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.respondNoContent(r.table.SetLifecycle(r.ctx, r.bucket, nil))
}

// awaitTimeForLifecycle keeps a gateway that has just started from dating an object by its own clock alone.
func (r *request) awaitTimeForLifecycle() error {
	if len(r.bucket.Lifecycle) == 0 || r.operation != gateway.OperationUpload || r.key == "" || r.server.Objects.ExpiryClock.HasSiteTime() {
		return nil
	}
	return r.server.AwaitUploadTime()
}

// addExpirationField tells only the bucket's tenant, since a rule reveals tags.
func (r *request) addExpirationField(object names.Object) {
	if expiry := r.bucket.Lifecycle.FindExpiry(object); !expiry.Time.IsZero() && r.isBucketTenant() {
		r.addField("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, fasthttp.AppendHTTPDate(nil, expiry.Time), url.PathEscape(expiry.RuleID)))
	}
}

func (r *request) addAbortFields(upload names.Upload) {
	if abort := r.bucket.Lifecycle.FindAbort(upload); !abort.Time.IsZero() {
		r.addField("x-amz-abort-date", string(fasthttp.AppendHTTPDate(nil, abort.Time)))
		r.addField("x-amz-abort-rule-id", url.PathEscape(abort.RuleID))
	}
}
