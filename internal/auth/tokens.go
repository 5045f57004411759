// Package auth checks the bearer tokens of uploads, deletes and administration.
package auth

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
)

// Level is what a token permits. A higher level includes the lower ones.
type Level uint8

// The levels.
const (
	// LevelNone is the level of a missing or unknown token.
	LevelNone Level = iota
	// LevelWrite permits uploads and deletes.
	LevelWrite
	// LevelAdmin also permits administration.
	LevelAdmin
)

const minTokenLength = 16

// GenerateToken returns a new token with 130 random bits.
func GenerateToken() string { return rand.Text() }

// Tokens is the set of accepted tokens. It can be replaced while requests are served.
type Tokens struct {
	// levels is keyed by digest, so that the time of a lookup says nothing about a token.
	levels atomic.Pointer[map[[sha256.Size]byte]Level]
	// URLSecrets sign and verify URLs.
	URLSecrets URLSecrets
}

// NewTokens returns a set of write tokens and admin tokens.
func NewTokens(write, admin []string) *Tokens {
	tokens := &Tokens{}
	tokens.Replace(write, admin)
	return tokens
}

// Replace installs new tokens in place of all current ones.
func (t *Tokens) Replace(write, admin []string) {
	levels := map[[sha256.Size]byte]Level{}
	for _, token := range write {
		levels[sha256.Sum256([]byte(token))] = LevelWrite
	}
	for _, token := range admin {
		levels[sha256.Sum256([]byte(token))] = LevelAdmin
	}
	t.levels.Store(&levels)
}

// GetLevel returns the level of the token in the value of an Authorization header.
func (t *Tokens) GetLevel(authorization []byte) Level {
	scheme, token, _ := bytes.Cut(authorization, []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return LevelNone
	}
	return (*t.levels.Load())[sha256.Sum256(bytes.TrimSpace(token))]
}

// mistypedToken matches a token in quotes or brackets, after a name, before a separator, or in a list on one line.
var mistypedToken = regexp.MustCompile(`^["'` + "`" + `<\[].*["'` + "`" + `>\]]$|^(?i:\w*(token|secret)s?[=:])|[,;]$|^[^,;]{16,}[,;][^,;]{16}`)

// ParseTokenFile returns the tokens in a file with one per line. Blank lines and lines that start with "#" are
// ignored. With an error, which never quotes a token, it still returns the valid lines.
func ParseTokenFile(content []byte) (tokens []string, err error) {
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		switch token := strings.TrimSpace(line); {
		case token == "" || token[0] == '#':
		case mistypedToken.MatchString(token):
			err = cmp.Or(err, fmt.Errorf("line %d: write one token on each line, without a name, quotes, commas or semicolons", index+1))
		case len(token) < minTokenLength || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }):
			err = cmp.Or(err, fmt.Errorf("line %d: a token needs at least %d printable ASCII characters and no spaces", index+1, minTokenLength))
		default:
			tokens = append(tokens, token)
		}
	}
	return tokens, err
}
