package routes

import (
	"cmp"
	"errors"

	"github.com/mipic/haystore/internal/format/objectid"
)

// ErrNeverIssued is evidence that an ID is not the cluster's.
var ErrNeverIssued = errors.New("the ID was never issued")

// VerifyID fails with ErrNeverIssued, or with an error that proves nothing. It stops waiting for an unknown key once
// abort, which may be nil, is closed.
func (m *Map) VerifyID(text []byte, abort <-chan struct{}) (objectid.ID, *Key, error) {
	id, parseErr := objectid.Parse(text)
	if errors.Is(parseErr, objectid.ErrMalformed) {
		return id, nil, ErrNeverIssued
	}
	key, err := m.FindKeyUnless(id.Needle.Volume, abort)
	if err = cmp.Or(err, parseErr); errors.Is(err, ErrUnknownKey) || err == nil && !key.Signer.Verify(id) {
		return id, nil, ErrNeverIssued
	}
	return id, key, err
}
