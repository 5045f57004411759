package client

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/format/storedheaders"
)

// PutOption changes one upload.
type PutOption func(*putSettings)

type putSettings struct {
	path           string
	ttl            time.Duration
	idempotencyKey string
	header         http.Header
	storedHeaders  storedheaders.Fields
	// With either of these, the gateway may return the ID of an earlier call's object.
	hasCallerKey, hasUploadURL bool
}

// WithIdempotencyKey replaces Put's random key, so that another call or process can repeat the upload. Within an hour,
// a repeat returns the first ID, and other content gives ErrConflict. An empty key has no effect.
func WithIdempotencyKey(key string) PutOption {
	return func(settings *putSettings) { settings.idempotencyKey = key }
}

// WithUploadURL uploads through a path from CreateUploadURL or SignUploadURL, which needs no token. An empty path has no effect.
func WithUploadURL(path string) PutOption {
	return func(settings *putSettings) { settings.path = path }
}

func applyPutOptions(defaultPath string, options []PutOption) (settings putSettings, err error) {
	settings.header = http.Header{}
	for _, applyOption := range options {
		applyOption(&settings)
	}
	if settings.storedHeaders, err = storedheaders.Encode(settings.header); err != nil {
		return settings, err
	}
	settings.hasCallerKey, settings.hasUploadURL = settings.idempotencyKey != "", settings.path != ""
	switch {
	case settings.ttl < 0:
		return settings, fmt.Errorf("ttl is %s, expected a positive duration, or 0 for no expiry", settings.ttl)
	case strings.ContainsFunc(settings.idempotencyKey+settings.path, unicode.IsControl):
		return settings, errors.New("the idempotency key or the upload URL contains a control character")
	case settings.path != "" && (settings.ttl != 0 || !strings.HasPrefix(settings.path, signedurl.UploadsPath+"?")):
		return settings, fmt.Errorf("an upload URL must start with %s?, and takes no ttl besides its own", signedurl.UploadsPath)
	case settings.ttl != 0:
		settings.path = fmt.Sprint(defaultPath, "?ttl=", roundUpToSeconds(settings.ttl))
	}
	settings.path = cmp.Or(settings.path, defaultPath)
	return settings, nil
}

func roundUpToSeconds(duration time.Duration) int64 { return int64(math.Ceil(duration.Seconds())) }
