package client

import (
	"time"
)

// WithTTL makes the object expire ttl after its upload, rounded up to whole seconds. Zero means never.
func WithTTL(ttl time.Duration) PutOption { return func(settings *putSettings) { settings.ttl = ttl } }

// GetExpiry returns when the object expires, which the ID records. It is zero for a permanent object or an invalid ID.
func (id ID) GetExpiry() time.Time {
	if decoded, _ := id.decode(); decoded.ExpiresUnix != 0 {
		return time.Unix(int64(decoded.ExpiresUnix), 0)
	}
	return time.Time{}
}
