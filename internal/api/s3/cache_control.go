package s3

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/gateway/names"
)

// selectCacheControl returns the Cache-Control of a read. requested is the stored or overriding value, or empty.
func (r *request) selectCacheControl(requested string) (string, error) {
	// Tools that copy metadata sign the header, and need the stored value.
	isHeaderSigned := !r.isAnonymous() && strings.HasPrefix(r.header["authorization"], "AWS")
	// Without Cache-Control, caches derive a lifetime from Last-Modified, and would outlast a delete.
	switch {
	case requested == "" && r.isAnonymous():
		return string(frontend.FormatCacheControl(r.server.GetMaxAge(r.owner))), nil
	case requested == "" && isHeaderSigned:
		return names.CopyableDefaultCacheControl, nil
	case requested == "":
		return "private, no-cache", nil
	}
	owner, err := r.server.Tenants.FindTenant(r.bucket.Tenant)
	if !isHeaderSigned {
		requested = limitCacheLifetime(requested, r.server.GetMaxAge(owner))
	}
	if r.server.IsPrivate(owner) {
		requested = excludeSharedCaches(requested)
	}
	return requested, err
}

// limitCacheLifetime permits no cache to serve a response for longer than maxAge. It keeps stricter directives. The
// result always has max-age, which overrides Expires and heuristic lifetimes.
func limitCacheLifetime(cacheControl string, maxAge time.Duration) string {
	var directives []string
	maxSeconds := uint64(maxAge / time.Second)
	lifetimeSeconds := maxSeconds
	// A quote could hide the appended directives in a string. Without its argument, a directive is stricter.
	for directive := range strings.SplitSeq(cacheControl, ",") {
		name, argument, _ := strings.Cut(strings.ToLower(directive), "=")
		seconds, _ := strconv.ParseUint(strings.Trim(argument, "\" \t"), 10, 64) // zero if invalid, and the maximum if too large
		switch name = strings.TrimSpace(name); name {
		case "max-age":
			lifetimeSeconds = min(lifetimeSeconds, seconds)
		case "s-maxage":
			directives = append(directives, fmt.Sprintf("s-maxage=%d", min(seconds, maxSeconds)))
		case "public", "private", "no-cache", "no-store", "no-transform":
			directives = append(directives, name)
		}
	}
	return strings.Join(append(directives, string(frontend.FormatCacheControl(time.Duration(lifetimeSeconds)*time.Second))), ", ")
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
