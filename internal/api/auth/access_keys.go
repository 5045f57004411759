package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// accessKeyBytes gives the 20 characters of an AWS access key.
const accessKeyBytes = 10

// Credential is what an S3 access key stands for. Its Secret is the secret key.
type Credential struct {
	Token
	Tenant string
}

// DeriveAccessKey returns the S3 access key whose secret key is token: the start of its SHA-256, in hexadecimal.
func DeriveAccessKey(token string) string {
	digest := sha256.Sum256([]byte(token))
	if strings.HasPrefix(token, KeySecretPrefix) {
		return fmt.Sprintf("%s%X", KeyAccessKeyPrefix, digest[1:accessKeyBytes])
	}
	return hex.EncodeToString(digest[:accessKeyBytes])
}

// FindCredential looks up the access key of a write token.
func (t *Tokens) FindCredential(accessKey string) (credential Credential, isKnown bool) {
	credential, isKnown = (*t.credentials.Load())[accessKey]
	return credential, isKnown
}
