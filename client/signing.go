package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/registerkey"
	"github.com/mipic/haystore/internal/format/signedurl"
)

// UploadLimits are the terms of a signed upload URL.
type UploadLimits struct {
	MaxSize int64
	// ContentType, if set, is the only one that the URL takes.
	ContentType string
	// ObjectTTL, unless zero, makes the object expire.
	ObjectTTL time.Duration
	// Site, "a" or "b", is where the upload will probably arrive, which saves it two round trips between the sites.
	// It may be empty. CreateUploadURL ignores it, and takes the site of its gateway.
	Site string
	// Tenant is the owner of SignUploadURL's secret, or empty for the default tenant. CreateUploadURL takes that of its token,
	// and fails if Tenant names another.
	Tenant string
}

func checkURLExpiry(expires time.Time) error {
	if time.Until(expires) > signedurl.MaxLifetime {
		return fmt.Errorf("expires is %s, expected a time within %s", expires.Format(time.RFC3339), signedurl.MaxLifetime)
	}
	return nil
}

// SignReadURL returns a path that reads the object on any gateway until expires, which must be within 7 days. secret is a
// line of the cluster's security.url_secret_file, or the URL secret of the object's tenant. It makes no request.
func SignReadURL(secret string, id ID, expires time.Time) (string, error) {
	if _, err := id.decode(); err != nil {
		return "", err
	}
	if err := checkURLExpiry(expires); err != nil {
		return "", err
	}
	return signedurl.SignRead([]byte(secret), string(id), expires.Unix()), nil
}

// SignUploadURL returns a path that takes one object without a token until expires, which must be within 7 days.
// secret is as for SignReadURL. It makes no request.
func SignUploadURL(secret string, limits UploadLimits, expires time.Time) (string, error) {
	signed := signedurl.Upload{
		MaxSize: limits.MaxSize, ExpiresUnix: expires.Unix(), ObjectTTLSeconds: roundUpToSeconds(limits.ObjectTTL),
		Nonce: signedurl.GenerateNonce(time.Now()), ContentType: limits.ContentType, Tenant: limits.Tenant,
	}
	if limits.Site != "" {
		var site cluster.Site
		if err := site.UnmarshalText([]byte(limits.Site)); err != nil {
			return "", err
		}
		signed.Nonce = registerkey.GenerateNonce(signed, time.Now(), site)
	}
	if err := checkURLExpiry(expires); err != nil {
		return "", err
	}
	if err := signed.Validate(); err != nil {
		return "", err
	}
	return signed.SignPath([]byte(secret)), nil
}

// CreateReadURL is SignReadURL by a gateway, for a token with the scope "sign". The path expires after ttl.
func (c *Client) CreateReadURL(ctx context.Context, id ID, ttl time.Duration) (string, error) {
	if _, err := id.decode(); err != nil {
		return "", err
	}
	return c.fetchSignedURL(ctx, fmt.Sprint(id.getPath(), "/signed-url?ttl=", roundUpToSeconds(ttl)))
}

// CreateUploadURL is SignUploadURL by a gateway, for a token with the scope "sign". The path expires after ttl.
func (c *Client) CreateUploadURL(ctx context.Context, limits UploadLimits, ttl time.Duration) (string, error) {
	path := fmt.Sprintf("/v1/upload-urls?max_size=%d&ttl=%d&content_type=%s", limits.MaxSize, roundUpToSeconds(ttl), url.QueryEscape(limits.ContentType))
	if limits.ObjectTTL != 0 {
		path += fmt.Sprint("&object_ttl=", roundUpToSeconds(limits.ObjectTTL))
	}
	signedPath, err := c.fetchSignedURL(ctx, path)
	if err != nil || limits.Tenant == "" {
		return signedPath, err
	}
	parsed, err := url.Parse(signedPath)
	if err != nil {
		return "", err
	}
	if tenant := cmp.Or(parsed.Query().Get("tenant"), cluster.DefaultTenantName); tenant != limits.Tenant {
		return "", fmt.Errorf("haystore: the token belongs to tenant %q, expected %q", tenant, limits.Tenant)
	}
	return signedPath, nil
}

func (c *Client) fetchSignedURL(ctx context.Context, path string) (string, error) {
	var reply struct{ URL string }
	call := &call{client: c} // like a read, signing needs only one site
	err := call.retry(ctx, func(ctx context.Context, gateway gateway) error {
		return call.recordOutcome(gateway, c.fetchJSON(ctx, gateway, request{method: http.MethodPost, path: path}, &reply))
	})
	return reply.URL, err
}
