package s3

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
)

// selectCacheControl returns the Cache-Control of a read. requested is the stored or overriding value, or empty.
func (r *request) selectCacheControl(requested string) (string, error) {
	// Tools that copy metadata sign the header, and need the stored value.
	isHeaderSigned := !r.isAnonymous() && strings.HasPrefix(r.header["authorization"], "AWS")
	// Without Cache-Control, caches derive a lifetime from Last-Modified, and would outlast a delete.
	switch {
	case requested == "" && r.isAnonymous():
		return string(frontend.FormatPublicCacheControl(r.server.GetMaxAge(r.owner), r.getPurgedMaxAge())), nil
	case requested == "" && isHeaderSigned:
		return names.CopyableDefaultCacheControl, nil
	case requested == "":
		return "private, no-cache", nil
	}
	owner, err := r.server.Tenants.FindTenant(r.bucket.Tenant)
	if !isHeaderSigned {
		requested = limitCacheLifetime(requested, r.server.GetMaxAge(owner), r.getPurgedMaxAge())
	}
	if r.server.IsPrivate(owner) {
		requested = excludeSharedCaches(requested)
	}
	return requested, err
}

// getPurgedMaxAge returns the lifetime in a cache that follows the feed of deletes, or zero if the response must have none.
func (r *request) getPurgedMaxAge() time.Duration {
	if !r.isAnonymous() || r.server.Objects.GetClusterVersion() < cluster.Version6 { // the feed has had no names
		return 0
	}
	return r.server.Config.PurgedCacheMaxAge.Get()
}

// limitCacheLifetime permits no cache to serve a response for longer than maxAge, or if it is shared than a nonzero
// purgedMaxAge. It keeps stricter directives. The result always has max-age, which overrides Expires and heuristic lifetimes.
func limitCacheLifetime(cacheControl string, maxAge, purgedMaxAge time.Duration) string {
	var directives []string
	lifetimes := map[string]uint64{}
	// A quote could hide the appended directives in a string. Without its argument, a directive is stricter.
	for directive := range strings.SplitSeq(cacheControl, ",") {
		name, argument, _ := strings.Cut(strings.ToLower(directive), "=")
		seconds, _ := strconv.ParseUint(strings.Trim(argument, "\" \t"), 10, 64) // zero if invalid, and the maximum if too large
		switch name = strings.TrimSpace(name); name {
		case "max-age", "s-maxage":
			if known, isRepeated := lifetimes[name]; !isRepeated || seconds < known {
				lifetimes[name] = seconds
			}
		case "private", "no-cache", "no-store":
			directives, purgedMaxAge = append(directives, name), 0
		case "public", "no-transform":
			directives = append(directives, name)
		}
	}
	limitLifetime := func(limit time.Duration, names ...string) time.Duration {
		for _, name := range names {
			if seconds, exists := lifetimes[name]; exists {
				return time.Duration(min(seconds, uint64(limit/time.Second))) * time.Second
			}
		}
		return limit
	}
	sharedMaxAge := limitLifetime(cmp.Or(purgedMaxAge, maxAge), "s-maxage", "max-age")
	if _, hasShared := lifetimes["s-maxage"]; hasShared && (purgedMaxAge == 0 || sharedMaxAge == 0) {
		directives = append(directives, fmt.Sprintf("s-maxage=%d", sharedMaxAge/time.Second))
	}
	if purgedMaxAge == 0 {
		sharedMaxAge = 0
	}
	return strings.Join(append(directives, string(frontend.FormatPublicCacheControl(limitLifetime(maxAge, "max-age"), sharedMaxAge))), ", ")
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
