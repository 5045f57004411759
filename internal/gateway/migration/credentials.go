package migration

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/s3source"
)

// Sealed credentials are the cluster.Incarnation of a MAC key in 4 big-endian bytes, and then their JSON in AES-256-GCM
// with a random nonce, under a key that is derived from that one.
const incarnationBytes = 4

func newCipher(key cluster.Key) (cipher.AEAD, error) {
	derived, err := hkdf.Key(sha256.New, key.Secret[:], nil, "haystore source credentials", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (s *Service) sealCredentials(credentials s3source.Credentials) ([]byte, error) {
	keys := s.Routes.ListKeys()
	if len(keys) == 0 {
		return nil, errcode.Errorf(errcode.Unavailable, "this gateway has no key of a directory yet")
	}
	key := keys[0].GetSource()
	sealer, err := newCipher(key)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(credentials)
	return sealer.Seal(binary.BigEndian.AppendUint32(nil, uint32(key.GetIncarnation())), nil, encoded, nil), err
}

var errUnreadableCredentials = errcode.Errorf(errcode.Unavailable, `this gateway cannot decrypt the credentials of the bucket's source; if that lasts, repeat "haystore admin source set"`)

func (s *Service) openCredentials(sealed []byte) (credentials s3source.Credentials, _ error) {
	if len(sealed) < incarnationBytes {
		return credentials, errUnreadableCredentials
	}
	key, err := s.Routes.FindKey(cluster.NewVolumeID(cluster.Incarnation(binary.BigEndian.Uint32(sealed)), 0))
	if err != nil {
		return credentials, errUnreadableCredentials // not wrapped: an unknown key would count as evidence of absence
	}
	sealer, err := newCipher(key.GetSource())
	if err != nil {
		return credentials, err
	}
	encoded, err := sealer.Open(nil, nil, sealed[incarnationBytes:], nil)
	if err != nil || json.Unmarshal(encoded, &credentials) != nil {
		return credentials, errUnreadableCredentials
	}
	return credentials, nil
}
