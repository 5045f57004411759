package s3

import (
	"errors"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/tenants"
)

// checkQuota counts only the growth of an object that replaces another. size is negative if it is unknown.
func (r *request) checkQuota(size int64) error {
	refusal := r.server.Tenants.CheckQuota(r.credential.TenantID, size)
	if !errors.Is(refusal, tenants.ErrQuotaExceeded) || r.hasParameter("uploadId") { // a part counts beside the old object
		return refusal
	}
	if !r.credential.Permits(auth.ScopeDelete) { // it cannot replace an object, and must not learn that object's size
		return refusal
	}
	replaced, err := r.loadObject()
	_, isDenied := errors.AsType[*apiError](err)
	switch {
	case isDenied, replaced.Source != nil, errors.Is(err, names.ErrObjectNotFound), errors.Is(err, names.ErrBucketNotFound):
		return refusal
	case err != nil:
		return err
	}
	return r.server.Tenants.CheckQuota(r.credential.TenantID, max(max(size, 1)-replaced.Size, 0))
}
