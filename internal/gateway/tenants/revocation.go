package tenants

import (
	"cmp"
	"errors"
)

var (
	// ErrRevokedKey ends whatever a key has started.
	ErrRevokedKey = errors.New("the key that started this request, signed its URL or created its upload is revoked")
	// ErrLostKey is retryable, since the other site or a gateway may yet send the record.
	ErrLostKey = errors.New("the directory has no record of the key behind this request")
)

// CheckKey takes the auth.Grant.AccessKey of an earlier authentication, which is empty for a token of a file.
func (r *Registry) CheckKey(accessKey string) error {
	if accessKey == "" {
		return nil
	}
	isFound, err := r.lookUp(func() bool {
		_, exists := r.records.Load().FindCredential(accessKey)
		return exists
	})
	switch {
	case r.isRevoked(accessKey):
		return ErrRevokedKey
	case !isFound:
		return cmp.Or(err, ErrLostKey)
	}
	return nil
}
