package tenancy

import (
	"cmp"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// applySettings gives each changed setting a revision above the tenant's, so that every earlier BaseRevision is below it.
func applySettings(tenant *metadata.Tenant, request protocol.TenantRequest, now time.Time) error {
	now = time.UnixMilli(max(now.UnixMilli(), tenant.GetRevision()+1))
	settings := request.Settings
	var visibility *metadata.Visibility
	if settings.IsPrivate != nil {
		if visibility = new(metadata.Public); *settings.IsPrivate {
			*visibility = metadata.Private
		}
	}
	var urlSecret *string
	if settings.URLSecret != "" {
		urlSecret = &settings.URLSecret
	}
	return cmp.Or(
		applySetting("private", &tenant.Visibility, visibility, request.BaseRevision, now),
		applySetting("quota_bytes", &tenant.QuotaBytes, settings.QuotaBytes, request.BaseRevision, now),
		applySetting("max_age_seconds", &tenant.MaxAgeSeconds, settings.MaxAgeSeconds, request.BaseRevision, now),
		applySetting("url_secret", &tenant.URLSecret, urlSecret, request.BaseRevision, now),
	)
}

// applySetting leaves a setting that has changed since baseRevision. An equal value is no conflict, since it may come from a repeat.
func applySetting[Value cmp.Ordered](name string, setting *metadata.Setting[Value], value *Value, baseRevision *int64, now time.Time) error {
	switch {
	case value == nil:
	case baseRevision == nil || setting.Revision <= *baseRevision:
		setting.SetValue(*value, now)
	case setting.Value != *value:
		return errcode.Errorf(errcode.Conflict, "another request has changed %s since revision %d", name, *baseRevision)
	}
	return nil
}
