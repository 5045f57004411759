// Package signedurl defines the signatures of read and upload URLs, which gateways and backends compute alike.
// docs/reference/api.md describes them for other languages.
package signedurl

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

const (
	// MaxLifetime bounds the time from now to the expiry of an upload URL, and the ttl of any URL that a gateway signs.
	MaxLifetime = 7 * 24 * time.Hour
	// UploadsPath takes signed and resumable uploads.
	UploadsPath = "/v1/uploads"

	signatureSize = 16
)

var (
	noncePattern     = regexp.MustCompile(`^[A-Za-z0-9_-]{8,64}$`)
	issueTimePattern = regexp.MustCompile(`^issued-([0-9]{10})-`)
)

// GenerateNonce returns a random nonce that starts with issuedAt.
func GenerateNonce(issuedAt time.Time) string {
	return fmt.Sprintf("issued-%d-%s", issuedAt.Unix(), rand.Text())
}

// ComputeSignature returns the signature of the concatenated texts. That of a read URL covers the ID, whose version
// fixes its length, and the expiry as it appears in the URL.
func ComputeSignature(secret []byte, texts ...[]byte) []byte {
	mac := hmac.New(sha256.New, secret)
	for _, text := range texts {
		mac.Write(text)
	}
	return base64.RawURLEncoding.AppendEncode(nil, mac.Sum(nil)[:signatureSize])
}

// SignRead returns the path that reads an object until expiresUnix.
func SignRead(secret []byte, id string, expiresUnix int64) string {
	return fmt.Sprintf("/v1/objects/%s?expires=%d&signature=%s", id, expiresUnix, ComputeSignature(secret, fmt.Append(nil, id, expiresUnix)))
}

// Upload is the permission to upload one object.
type Upload struct {
	MaxSize, ExpiresUnix int64
	// ObjectTTLSeconds is zero for a permanent object.
	ObjectTTLSeconds int64
	// Nonce tells apart permissions whose other fields are equal.
	Nonce string
	// ContentType is empty if the client may choose it.
	ContentType string
	// Tenant owns the object and the secret. It is empty for the default tenant.
	Tenant string
	// Signer is the value of SignerParameter.
	Signer string
}

// GetSignedText returns what the signature covers. No ID starts like it.
func (u Upload) GetSignedText() []byte {
	text := fmt.Appendf(nil, "upload\n%d\n%d\n%d\n%s\n%s", u.MaxSize, u.ExpiresUnix, u.ObjectTTLSeconds, u.Nonce, u.ContentType)
	if u.Tenant != "" {
		text = append(append(text, '\n'), u.Tenant...)
	}
	return text
}

// GetIssuedUnix returns the time at the start of Nonce, or zero if it has none.
func (u Upload) GetIssuedUnix() (issuedUnix int64) {
	if match := issueTimePattern.FindStringSubmatch(u.Nonce); match != nil {
		issuedUnix, _ = strconv.ParseInt(match[1], 10, 64) // 10 digits
	}
	return issuedUnix
}

// Validate checks the fields that do not depend on a cluster's settings.
func (u Upload) Validate() error {
	switch {
	case u.MaxSize < 0 || u.ExpiresUnix < 0 || u.ObjectTTLSeconds < 0:
		return errors.New("max_size, expires and object_ttl must not be negative")
	case !noncePattern.MatchString(u.Nonce):
		return errors.New("nonce must have 8 to 64 letters, digits, hyphens or underscores")
	case len(u.ContentType) > needle.MaxMediaTypeLength || strings.ContainsFunc(u.ContentType, unicode.IsControl):
		return fmt.Errorf("content_type must have at most %d bytes and no control character", needle.MaxMediaTypeLength)
	case u.Tenant != "":
		return cluster.ValidateTenantName(u.Tenant)
	}
	return nil
}

// SignPath returns the path that carries the permission.
func (u Upload) SignPath(secret []byte) string {
	path := fmt.Sprintf("%s?max_size=%d&expires=%d&nonce=%s", UploadsPath, u.MaxSize, u.ExpiresUnix, u.Nonce)
	if u.ObjectTTLSeconds != 0 {
		path += fmt.Sprint("&object_ttl=", u.ObjectTTLSeconds)
	}
	if u.ContentType != "" {
		path += "&content_type=" + url.QueryEscape(u.ContentType)
	}
	if u.Tenant != "" {
		path += "&tenant=" + u.Tenant
	}
	secret = DeriveSignerSecrets([][]byte{secret}, u.Signer)[0]
	return AppendSigner(path+"&signature="+string(ComputeSignature(secret, u.GetSignedText())), u.Signer)
}

// VerifyUpload returns the permission in a URL's query, if one of secrets has signed it.
func VerifyUpload(query string, secrets [][]byte) (u Upload, isValid bool) {
	values, err := url.ParseQuery(query)
	parseNumber := func(text string) int64 {
		number, parseErr := strconv.ParseInt(text, 10, 64)
		err = cmp.Or(err, parseErr)
		return number
	}
	u = Upload{
		MaxSize: parseNumber(values.Get("max_size")), ExpiresUnix: parseNumber(values.Get("expires")),
		ObjectTTLSeconds: parseNumber(cmp.Or(values.Get("object_ttl"), "0")), Nonce: values.Get("nonce"), ContentType: values.Get("content_type"),
		Tenant: values.Get("tenant"), Signer: values.Get(SignerParameter),
	}
	return u, err == nil && u.Validate() == nil && slices.ContainsFunc(DeriveSignerSecrets(secrets, u.Signer), func(secret []byte) bool {
		return hmac.Equal([]byte(values.Get("signature")), ComputeSignature(secret, u.GetSignedText()))
	})
}
