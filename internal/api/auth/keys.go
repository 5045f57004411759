package auth

import (
	"fmt"
	"regexp"
	"strings"
)

// These prefixes mark the keys that the directories hold. Only such a credential makes a gateway ask a directory.
const (
	KeySecretPrefix    = "hsk_"
	KeyAccessKeyPrefix = "HS"
)

const maxKeyNameLength = 64

var keySecretPattern = regexp.MustCompile(`^` + KeySecretPrefix + `[A-Z2-7]{26,60}$`)

// GenerateKeySecret returns the secret of a new key.
func GenerateKeySecret() string { return KeySecretPrefix + GenerateToken() }

// ParseKey returns the token for a secret from GenerateKeySecret, and the attributes of a line of a token file.
func ParseKey(secret string, attributes []string) (Token, error) {
	if !keySecretPattern.MatchString(secret) {
		return Token{}, fmt.Errorf("secret must match %s", keySecretPattern)
	}
	token, err := parseToken(secret, append([]string{"name=" + DeriveAccessKey(secret)}, attributes...))
	if err == nil && (len(token.Name) > maxKeyNameLength || strings.ContainsFunc(token.Name, isOutsideToken)) {
		err = fmt.Errorf("name must have at most %d printable ASCII characters and no spaces", maxKeyNameLength)
	}
	return token, err
}

// ListNames returns the scopes as a token file spells them.
func (s Scope) ListNames() (names []string) {
	for bit, name := range scopeNames {
		if s&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}
