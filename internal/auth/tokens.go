// Package auth checks the bearer tokens of uploads, deletes and administration.
package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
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

// ParseTokenFile returns the tokens in a file with one per line. Blank lines and lines that start with "#" are
// ignored. An error never quotes a token.
func ParseTokenFile(content []byte) ([]string, error) {
	var tokens []string
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		token := strings.TrimSpace(line)
		if token == "" || token[0] == '#' {
			continue
		}
		if len(token) < minTokenLength || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
			return nil, fmt.Errorf("line %d: a token needs at least %d printable ASCII characters and no spaces", index+1, minTokenLength)
		}
		tokens = append(tokens, token)
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("file of %d bytes contains no token", len(content))
	}
	return tokens, nil
}
