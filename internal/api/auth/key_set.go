package auth

import (
	"crypto/sha256"
	"sync"
)

// KeySet is Tokens for the keys of tenants, which change one at a time. It is safe for concurrent use.
type KeySet struct {
	// grants is indexed by the SHA-256 of a secret, and credentials by an access key.
	grants, credentials sync.Map
}

// PutKey adds or replaces a key.
func (s *KeySet) PutKey(token Token) {
	token.limiter = newLimiter(token.Rate)
	s.credentials.Store(DeriveAccessKey(token.Secret), newCredential(token))
	s.grants.Store(sha256.Sum256([]byte(token.Secret)), token.Grant)
}

// RemoveKey does nothing if the set lacks the key.
func (s *KeySet) RemoveKey(accessKey string) {
	if credential, exists := s.FindCredential(accessKey); exists {
		s.grants.Delete(sha256.Sum256([]byte(credential.Secret)))
		s.credentials.Delete(accessKey)
	}
}

// GetGrant is that of Tokens.
func (s *KeySet) GetGrant(authorization []byte) Grant {
	token := ParseBearerToken(authorization)
	if len(token) == 0 {
		return Grant{}
	}
	value, _ := s.grants.Load(sha256.Sum256(token))
	grant, _ := value.(Grant)
	return grant
}

// FindCredential is that of Tokens.
func (s *KeySet) FindCredential(accessKey string) (_ Credential, exists bool) {
	value, _ := s.credentials.Load(accessKey)
	credential, exists := value.(Credential)
	return credential, exists
}
