package client

import (
	"fmt"
	"time"
)

// PutOption changes one upload.
type PutOption func(*putSettings)

type putSettings struct {
	ttl time.Duration
}

// WithTTL makes the object expire ttl after its upload, rounded up to whole seconds. Zero means never.
func WithTTL(ttl time.Duration) PutOption { return func(settings *putSettings) { settings.ttl = ttl } }

func getUploadPath(options []PutOption) (string, error) {
	var settings putSettings
	for _, applyOption := range options {
		applyOption(&settings)
	}
	switch {
	case settings.ttl < 0:
		return "", fmt.Errorf("ttl is %s, expected a positive duration, or 0 for no expiry", settings.ttl)
	case settings.ttl == 0:
		return objectsPath, nil
	}
	return fmt.Sprintf("%s?ttl=%d", objectsPath, (settings.ttl-1)/time.Second+1), nil
}

// GetExpiry returns when the object expires, which the ID records. It is zero for a permanent object or an invalid ID.
func (id ID) GetExpiry() time.Time {
	if decoded, _ := id.decode(); decoded.ExpiresUnix != 0 {
		return time.Unix(int64(decoded.ExpiresUnix), 0)
	}
	return time.Time{}
}
