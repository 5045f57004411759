// Package auth checks the bearer tokens of uploads, deletes and administration.
package auth

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
)

// Scope is a set of permitted operations.
type Scope uint8

// The operations.
const (
	ScopeUpload Scope = 1 << iota
	ScopeDelete
	// ScopeSign permits signed read and upload URLs. A presigned S3 URL also needs the scope of its operation.
	ScopeSign
	// ScopeRead permits reads where they need a signature.
	ScopeRead
	ScopeAdmin

	// DefaultScopes are those of a token without a list.
	DefaultScopes = ScopeUpload | ScopeDelete | ScopeSign | ScopeRead
)

// scopeNames has the name of each bit that a token file may list.
var scopeNames = []string{"upload", "delete", "sign", "read"}

// GenerateToken returns a new token with 130 random bits.
func GenerateToken() string { return rand.Text() }

// Grant is what a token stands for. It is zero for a missing or unknown token.
type Grant struct {
	// Name identifies the token in logs, and does not reveal it.
	Name   string
	Scopes Scope
	// AccessKey is that of a key that the directories hold. It is empty for a token of a file.
	AccessKey string
	// TenantID owns what the token uploads. Unless TenantName is empty, only package tenants can resolve it.
	TenantID   cluster.TenantID
	TenantName string
	// IsBatch makes the token's requests yield to ordinary traffic.
	IsBatch bool
	// Rate is the token's limit at one gateway in requests per second, or zero without one.
	Rate float64
	// limiter is set by Tokens.Replace.
	limiter *rate.Limiter
}

// AllowRequest counts a request, unless it exceeds Rate. The requests of one second may come at once.
func (g Grant) AllowRequest() bool { return g.limiter == nil || g.limiter.Allow() }

// Permits reports whether the grant has all of required.
func (g Grant) Permits(required Scope) bool { return g.Scopes&required == required }

// SetTenantName assigns the grant to a tenant.
func (g *Grant) SetTenantName(name string) {
	if g.TenantID, g.TenantName = cluster.UnresolvedTenant, name; name == cluster.DefaultTenantName {
		g.TenantID, g.TenantName = cluster.DefaultTenant, ""
	}
}

// MayAccessTenant reports whether the grant's scopes apply to the objects of tenant. An admin token's apply to all.
func (g Grant) MayAccessTenant(tenant cluster.TenantID) bool {
	return g.TenantID == tenant || g.Permits(ScopeAdmin)
}

// Token is one line of a token file.
type Token struct {
	Secret string
	Grant
}

func newToken(secret string) Token {
	digest := sha256.Sum256([]byte(secret))
	return Token{secret, Grant{Name: fmt.Sprintf("sha256-%x", digest[:4]), Scopes: DefaultScopes}}
}

// Tokens is the set of accepted tokens. It can be replaced while requests are served.
type Tokens struct {
	// grants is keyed by digest, so that the time of a lookup says nothing about a token.
	grants atomic.Pointer[map[[sha256.Size]byte]Grant]
	// credentials has the write tokens by their S3 access keys.
	credentials atomic.Pointer[map[string]Credential]
	// URLSecrets sign and verify URLs.
	URLSecrets URLSecrets
	// HasReadFailure is set while a secret file gives I/O errors. An unknown token or signature may then be valid.
	HasReadFailure atomic.Bool
	// LacksUploadSecrets is set while that file is the token file.
	LacksUploadSecrets atomic.Bool
}

// NewTokens returns a set of unnamed write tokens and admin tokens.
func NewTokens(write, admin []string) *Tokens {
	var lists [2][]Token
	for index, secrets := range [][]string{write, admin} {
		for _, secret := range secrets {
			lists[index] = append(lists[index], newToken(secret))
		}
	}
	tokens := &Tokens{}
	tokens.Replace(lists[0], lists[1])
	return tokens
}

// Replace installs new tokens in place of all current ones. A token whose Rate is unchanged keeps its count of requests.
func (t *Tokens) Replace(write, admin []Token) {
	grants, credentials := map[[sha256.Size]byte]Grant{}, map[string]Credential{}
	var previous map[[sha256.Size]byte]Grant
	if current := t.grants.Load(); current != nil {
		previous = *current
	}
	for index, token := range slices.Concat(write, admin) {
		digest := sha256.Sum256([]byte(token.Secret))
		if index >= len(write) {
			token.Scopes |= ScopeAdmin
		}
		if token.Rate == previous[digest].Rate {
			token.limiter = previous[digest].limiter
		} else {
			token.limiter = newLimiter(token.Rate)
		}
		if grants[digest] = token.Grant; index < len(write) {
			credentials[DeriveAccessKey(token.Secret)] = newCredential(token)
		}
	}
	t.credentials.Store(&credentials)
	t.grants.Store(&grants)
}

// GetGrant returns the grant of the token in the value of an Authorization header.
func (t *Tokens) GetGrant(authorization []byte) Grant {
	token := ParseBearerToken(authorization)
	if len(token) == 0 {
		return Grant{}
	}
	return (*t.grants.Load())[sha256.Sum256(token)]
}

// ParseBearerToken returns the token in the value of an Authorization header, or nil.
func ParseBearerToken(authorization []byte) []byte {
	scheme, token, _ := bytes.Cut(authorization, []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return nil
	}
	return bytes.TrimSpace(token)
}

// newLimiter returns nil for no limit.
func newLimiter(requestsPerSecond float64) *rate.Limiter {
	if requestsPerSecond <= 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(requestsPerSecond), int(math.Ceil(requestsPerSecond)))
}

func newCredential(token Token) Credential {
	return Credential{token, cmp.Or(token.TenantName, cluster.DefaultTenantName)}
}
