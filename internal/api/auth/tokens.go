// Package auth checks the bearer tokens of uploads, deletes and administration.
package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
)

// Scope is a set of permitted operations.
type Scope uint8

// The operations.
const (
	ScopeUpload Scope = 1 << iota
	ScopeDelete
	// ScopeSign permits signed read URLs, and together with ScopeUpload signed upload URLs.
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
}

// Permits reports whether the grant has all of required.
func (g Grant) Permits(required Scope) bool { return g.Scopes&required == required }

// Token is one line of a token file.
type Token struct {
	Secret string
	Grant
}

func newToken(secret string) Token {
	digest := sha256.Sum256([]byte(secret))
	return Token{secret, Grant{fmt.Sprintf("sha256-%x", digest[:4]), DefaultScopes}}
}

// Tokens is the set of accepted tokens. It can be replaced while requests are served.
type Tokens struct {
	// grants is keyed by digest, so that the time of a lookup says nothing about a token.
	grants atomic.Pointer[map[[sha256.Size]byte]Grant]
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

// Replace installs new tokens in place of all current ones.
func (t *Tokens) Replace(write, admin []Token) {
	grants := map[[sha256.Size]byte]Grant{}
	for _, token := range write {
		grants[sha256.Sum256([]byte(token.Secret))] = token.Grant
	}
	for _, token := range admin {
		grants[sha256.Sum256([]byte(token.Secret))] = Grant{token.Name, token.Scopes | ScopeAdmin}
	}
	t.grants.Store(&grants)
}

// GetGrant returns the grant of the token in the value of an Authorization header.
func (t *Tokens) GetGrant(authorization []byte) Grant {
	scheme, token, _ := bytes.Cut(authorization, []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return Grant{}
	}
	return (*t.grants.Load())[sha256.Sum256(bytes.TrimSpace(token))]
}
