package s3

import (
	"strings"

	"github.com/mipic/haystore/internal/api/frontend"
)

// selectCacheControl returns the Cache-Control of a read. requested is the stored or overriding value, or empty.
func (r *request) selectCacheControl(requested string) (string, error) {
	// Without Cache-Control, caches derive a lifetime from Last-Modified, and would outlast a delete.
	switch {
	case requested == "" && r.isAnonymous():
		return string(frontend.FormatCacheControl(r.server.GetMaxAge(r.owner))), nil
	case requested == "":
		return "private, no-cache", nil
	}
	owner, err := r.server.Tenants.FindTenant(r.bucket.Tenant)
	if r.server.IsPrivate(owner) {
		requested = excludeSharedCaches(requested)
	}
	return requested, err
}

// excludeSharedCaches makes cacheControl private, since a shared cache's key may omit the signature.
func excludeSharedCaches(cacheControl string) string {
	directives := []string{"private"}
	for directive := range strings.SplitSeq(cacheControl, ",") {
		directive = strings.TrimSpace(directive)
		if name, _, _ := strings.Cut(strings.ToLower(directive), "="); name != "public" && name != "private" && name != "s-maxage" {
			directives = append(directives, directive)
		}
	}
	return strings.Join(directives, ", ")
}
